# Leads on the administrator's tools

At 2d66f941, an independent test made nine lightly loaded runs with upgrades, full disks, `skip`, `divide`, `move`, `drain`, new certificates, restores and `admit`. None lost a confirmed report, call, alert, acknowledgement or note.
It did not try `skip` on a real panic, gateways, cut links, pauses, expiry or a heavy load. Seen once or twice, and not traced:

- After a restore, five nodes backed up at once into the old place. One was told that it "is of another cluster".
- Genuine evidence fails `verify --cluster` after an upgrade and then new certificates, or a `drain`.
- Going back to 18c5b366 with every node killed misses mail.
- One restore of seven was not ready in 50 s, under a load near 600: "only [n3] can say whether the cluster is new".
- By reading: a gateway keeps its revocations across a restore, but not newer tokens. An administrator's token that was replaced after the backup then leaves none that works there.

## At 42373a56

An independent test found H-320 to H-323 and A-320. Nothing else was lost in chained upgrades with a gateway, in `divide`, `drain` and `admit` under cuts and pauses, in the expiry of history and tokens, or in power cuts after `init`, `backup` and `restore`. Each had one or two light runs. Seen once:

- Zeros that are appended to a backup's logbook file are not mended, so `verify` goes on failing.
- A backup that paused for longer than the retention, across a division, exits 0. `verify` then cannot recompute 18 stretches of 44.
- After a restore from the second of a division, `/v1/lost` lists vessels that are shown, with their own ids as `returned_as`. Since b1a0fb3d it leaves out any such vessel. Five simulated restores from around a division then listed none.

By reading:

- `add` and `init` replace expired tokens of set-up in the cluster's folder, which running nodes do not know.

Not tried: heavy load, expiry of certificates, sign-ins, `move` alone, delayed links and `skip`.

## At c398e67f

An independent test found H-430, H-431, A-432 and H-433 to H-436. Nothing else was lost or wrong in four random runs of 12 minutes, with upgrades, restores, moves, drains, divisions and expiry. Certificates' expiry and K-24's backlog on disk held too.

- By reading: a backup from before a leap of the clocks cannot be had from one that has gone on, since `restore` takes no time.

Not tried: `--new-admin-token` after a restore, a kill as a restored cluster forms, and `skip` of a real panic.

## At 4e3e0665

A test of those fixes found H-460, H-461, H-467 and A-468.

## At b695ca21

An independent test found H-720, H-721, W-722 and S-723, in 27 light runs with about 230,000 reports. Outside a restore's stated window none was lost. A test of the fixes found H-770 and H-771. Not followed:

- An empty node among restored ones briefly gave `/v1/coast` without a site, in 1 restore of 12. That was before the fix of H-632.
- After a drain, restored nodes wait for good if one is left empty, since it still lists the drained node.
- Once, in an upgrade with a paused node, a border vessel's overwritten note came back joined to the new one for a second.
- Finals say `missed_ms` after a restore under newer rules, or from sectors that were backed up at different times.
- Pictures and replays of a restore's first seconds lack the backup's last acts.
- By reading: a node that hangs and is then killed passes `backup` far more than 30 s behind. A waiting entry that is logged late can lower `kept_from_ms` below a trimmed logbook's start.

## At a5351438

- Genuine evidence exits 1 after an upgrade and the drain of its signer (once). The guide admits "revoked keys", but that is an ordinary year's work.
- With 32 full lists, each written twice, a stretch took 16 MB, for about 0.05 without. That would be 95 GB a day in a backup, for each sector, which `sizing.md` does not mention.
- A restore forgets which stretches were `unverified` (once).
- `drain` onto a node with the new program waits, saying only "not current" (100 s, once).
- `apply-sites` brings back a removed site that the file still lists, and says only "is changed".
- Not tried: `skip` of a real panic, many remote vessels through an upgrade, narrower `bounds`, the full coast's load, four replicas in two centres, renewal of certificates.

## After the fixes of history

Each was seen once, or only read.

- In one of three rolling upgrades from 0.9.0, a vessel crossed a zone's line on a border in the two seconds in which revision 0 said `unheard`, and neither sector raised an alert. In that run one search of passages lacked 7 ids.
- In a change of regions over five nodes, two nodes were ready and could give no answer for the whole coast.
- A backup has no mark of its format, so 0.9.0 starts on a restored one of format 10 without a word.
- A node that lacks the kept program passes over untried rules after 30 s, though its peers' copies are only slow.
- A list of alerts over a stretch that stored none can be empty, with `complete_from_ms` after its end, though stored stretches lie in the range.
- A roll leaves 15 s `unverified` in each sector.
- A search of trails or passages lists no gap if a later stretch, in which its late fixes came, is missing. A trail of over six hours may pass over a batch of fixes.
