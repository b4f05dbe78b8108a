# Leads: clients and connectors, at 18c5b366

## Held
- Random packet loss (`clients_loss.py`): 17 links of 1 to 20% loss, round trips of 0.05 to 4 s, 10 to 500 targets. Each had 120 of 120 scans accepted. One run each; only one was thin (256 kbit/s).
- Three sectors on six nodes, with two sectors' replicas killed or frozen four times: the third's site lost no scan, and the feed's longest gap was 2.7 s.
- A quiet site leaves a node that is cut off from all the others.

## Seen, not traced
- Once, after three replicas were killed for 30 s and restarted, both feeds sent one second of their sectors and then none for 8 or 9 s.
- After those outages a site at a round trip of 0.6 s lost up to three more scans than local ones. Probably E-156.

## Read only
- A slow NMEA reader that skips a batch loses its one-off `L`, and can always miss a ship's message 5.
- Feeds carry neither `unheard` nor silent sites: a blind coast is 200 with no features.

## Not tried
Loss on feeds' and consoles' links; bursts of loss; loss with a failover; feeds through `divide`, `move` and border crossings; multicast; a sign-in's expiry; sign-in under node faults.

## At 2d66f941

Old and new agents lost none of 200 calls through kills, a full outage and a rolling upgrade, in one run each. Read, and not tried:

- CAT062 without I062/185 is reported at rest, with a wide error of speed.
- A call without a position is said to be in range of its site, though a radar's range says nothing of its radio's.

Nobody has yet tried the console on several sectors or across midnight, feeds on several sectors, or a full disk under the spool.

## At 4eb16de0

- A ferry that moors and falls quiet during a 40 s break of all sites raises `lost`. That is a price of W-224's fix.
- By reading: the further words for distress match ships' names, such as SOCORRO, in any safety text.
- By reading: a reader may switch every 3 s between two nodes that each lack another region.
- No independent test has tried the client's new window on long or thin links.

## At 42373a56

Two leads became E-330 and E-331. This one was read and left: our own NMEA feed, if it is returned to an agent, repeats a beacon's call after its cancellation. A repeater or another coast's feed looks the same, and may be all that hears a real one.

## At 42373a56

An independent test found C-310 to C-312, E-310 to E-314, and W-310 to W-314. Full spool disks, feeds through a division, and 409 calls through a division and kills held, in one run each.

No independent test has yet tried the fixes of those. Their authors suggest:

- The console: an emergency that lingers or doubles across a partition; a division during a replay; signing out with two tabs.
- The agent: many callers as a long link starts; a call to a hung sector on a jammed link, which may hold reports for 60 s; mixed line endings over UDP.
- Calls: repeats under floods and divisions; namesakes in three sectors; keys while the directory is slow.
- Late replicas: disk faults while one keeps its backlog on disk, and overload for over five minutes.

## At c398e67f

An independent test found C-420 to C-424 and E-420 to E-425. Twenty calls reached two consoles through ten rounds of kills and pauses, and consoles failed over at round trips of 3 s, in one run each. Seen once:

- On a jammed link of 4 s and 32 kbit/s, a call took 27 to 51 s after a node fell silent or the agent restarted.

By reading: a dead sector's emergency outlasts a change of waters. That became [C-522](bugs/C-522.md).

## At 1c4f0105

A test of those fixes, and of K-18 and K-22, found E-452, E-457, E-458, S-459, T-453 to T-455, W-450 and W-451. All but E-458 had come with a fix. It did not try the console, E-204, E-420, E-422, P-410, W-411, K-4, K-40 or large floods.

- By reading: the fix of K-40 holds scans for a second or more, which may make late those of a site with 8 s of delay.

## At 4b81efff

A test of later fixes found W-470 and C-474. Seen once: a console whose link slows from 0 to 0.7 s never sets its clock again, since `quickestMs` never rises ([C-521](bugs/C-521.md)). Nobody has tested the fixes of C-421 to C-424, K-59, E-204 or E-480 to W-485.

## At b695ca21

An independent test found C-710, C-718, E-711 to E-717, E-719 and P-710. All 61 calls reached three browsers through 41 faults of nodes and 22 kills of agents. Tests of the fixes found E-790 to E-793, E-795, E-796 and W-800 to W-806. Not followed:

- A ship that is aground with a stuck or missing position is reckoned on at its old speed, with its alert: 1.4 km in 170 s, inside its ellipse.
- A table's rounded positions get a sigma of 15 m.
- "Not under command" outside a console's waters gets no notice.
- Exempt MMSIs that are typed with spaces are split.

Not tried: the console across midnight, UTC; partitions; mail that is lost during a quarantine; and real networks that re-encode AIS with no state of a radio.

A beacon's "MAYDAY NOT A TEST DO NOT CANCEL" is shown as a cancellation, and "MOB MOB MOB OFF DOVER" only as a caution. b695ca21 dropped both.

## At a5351438

- **Seen, in both runs with one.** A dark boat that one radar alone holds raises no `lost`, even where no other radar exists (`loss.go:119` asks for two). The guide says only "few".
- **Seen once.** With CAT062 both ways, a ship that radar and AIS hold has 1 witness and is `unchecked`, where she had 2.
- **Read.** CAT062 has no heartbeat, so a neighbour with an empty box becomes `silent`, and raises `blind`.
- **Read.** Remote vessels use up CAT062's 65,535 numbers, after which new live vessels are left out, with only a gauge to say so.
- **Read.** On a disk that is merely slow, answered scans are still written and removed in turn. At 128 jobs, removals are refused and files leak, and a call for help is not stored for as long as the disk lags.
- **Read.** A feed whose `--webhook-state` is on a full disk does not start, with any of its outputs.
- **Read.** Two untagged receivers on one UDP port can have the parts of their long messages mixed.
- **Not tried:** feeds of over 4,000 vessels, IPv6 multicast, readers' certificates, the Go client by itself, and the console with a sector down, its sound, or a trail across days.

## After the fixes of calls, scopes and tables

Each was only read, unless it says otherwise.

- A call's repeats in a scan use up the ration that a DSC call needs.
- While a sector is silent, `AlertsRaised` with a token that hides a class may list older calls twice.
- A scope's guess is ended only by the sector that made it, so a track that crosses a border in company may stay hidden for good.
- Seen: `IMO9074729` in a table is dropped. An MMSI saved as `2.3599E+08` is taken for 235990000, and `Longitude (-W)` for positive west.
- Not tried: a scoped stream's first second, and scopes through a division or a flood of calls.
