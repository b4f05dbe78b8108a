# Leads on the fusion and the borders

An independent test at 137ba65c compared about 240 small scenes with 18c5b366, through `fuse`. It did not try divisions, corners of three sectors, loops, tight fleets or cut links. Each of these was seen on one seed.

- A radar that slips off its only vessel gives a dark double in 99% of finals. It was 2%. This is [T-246](bugs/T-246-slipping-radar-gives-a-double.md).
- Three boats that leave three ships together are outside `bound_m` for 40% of the time. It was 100%.
- At a border, finals showed a returning boat 12 s later than revision 0 did.

At 4cc9a410:

- A vessel that crosses unseen for 100 to 170 s is shown twice for up to 13 s, with `border`. 18c5b366 did not show it for that time.
- A dark boat at a lost ferry's reckoned place becomes that ferry after 178 s, and `/v1/lost` is empty. The guide says that it stays listed, with `returned_as`.

At ca4da2b3 and abfd160d, on real nodes. None of these has been traced, or checked on later code:

- With one side's sites 5 s late, one or two dark boats of 64 vessels came out of a gap of 19 or 31 s at a border without their notes, and stayed lost. 20d1e383 and one sector did not show it, nor did a run of 48 such boats. It may be a regression of 0c1681d9.
- Once, when the true boat returned after [W-334](bugs/W-334-lost-boat-erased-over-a-border.md), the stranger had two tracks 40 s later. 20d1e383 had one.
- Once, a dark boat beyond a border ended a ferry's `lost` alert after 310 s. `returned_as` named an id that was not shown, and the boat had no note. On one sector, and on 20d1e383, it gets both.
- Once, a merged dark boat returned under a new label after 35 s, and got a new id. The undo then listed it as lost while it was shown.
- Once, a merge's first track had no MMSI when an undo listed it as lost.
- By reading: `heirsOf` bounds a match by motion to five minutes, but not one by a reused label. An outage or upgrade may skip the 30 s in which an undo gives ids back. `backup` checks whose the place is before it takes the lock.

From the test that found T-343 to T-345, each on one seed through `fuse`. None has been checked on later code. The first three are new since 20d1e383:

- A radar that states an existence of 0.85 gets a ship 7 s before its AIS goes off. The ship is doubled for 6 s, and shown under three ids. The cause seems to be that `ShedClutter` drops a new source under 0.9.
- `livesOn` is never taken back while a site is frozen. A fix that sticks 15 s after its radar hung stays for two minutes more, widened.
- Under two radars, a lie that creeps 100 m and stops doubles its ship for 145 s. Before the fix of [T-242](bugs/T-242-overtaking-yacht.md) it was 1 or 2 s.
- A broadcast that draws 300 m off its echo, at a stated 3 m/s, raises no `spoof` in 240 s (PA7).
- A moored ship of 200 m with no particulars is doubled for the whole run.
- By reading: `alerts.IsCall` leaves out loss of command, so a full receiver refuses that report (PA4). No call has room beyond `reports` or `crowd`. With `vessels` under 333, the 1,000 extra callers exceed the tracker's bound of four times `vessels`.

It did not try kills, pauses or partitions under load, K-24's spill under disk faults, the heap's ceiling, A-25, random loops, or `FormerLimitsUntilMs` across a real upgrade.

## At ad30e5bb

A test of the fixes of T-343 to T-345, T-282 and undone merges found T-440, T-441, T-445, T-446 and W-442 to W-444. It did not try loops, limits, divisions or cuts. Seen, and not isolated:

- In one rolling upgrade, an undo 20 s after it left a sunk ship's note on its partner. An undo 2 s before it gave one ship two `lost` alerts.
- A merged dark pair that vanished 2 s after crossing had only one `lost` alert after the undo.
- T-344 remains if the receiver repeats its last fix each second without `seen_ms`. This is [T-531](bugs/T-531-creep-from-a-repeated-fix.md).
- A boat that creeps from its fix past dark moored boats 20 to 30 m off is doubled for 100 s, and outside `bound_m` for over 80. So it is at f74c4fe4.
- A radar that coasts a slow track with an MMSI, without `seen_ms`, puts off `lost` by seven minutes. So it does at f74c4fe4.

## At 4e3e0665 and 4b81efff

Two tests of later fixes found T-464, T-465, W-466, W-469 and T-471 to T-473. Nobody has tested the fixes of T-111, T-130, T-240, T-340, S-25, S-410, W-410 or W-412. Seen, and not followed:

- Boats that stop or turn at a border have up to five more ids than at f74c4fe4.
- A doubted ship that had switched off and changed label raised a false `lost` in 2 scenes of 200, where f74c4fe4 raised `ais_off`.
- If a third sharp radar begins a track 35 m off a vessel that two others hold, it is doubled for 134 to 158 s of 175. Before the fix of K-57 that was 0 to 56 s. This is [T-530](bugs/T-530-third-radar-doubles-a-vessel.md).
- A radar's display that hangs while it lists only AIS targets stays `ok`.
- Missed seconds of vessels on `small+real`, seeds 21 to 23, rose from 1,266 to 1,334 over these fixes. That was not traced.

## At aab19cc7

A test of the fixes of T-622, T-240, T-555, T-613 and W-469 found T-780 to T-783, through `fuse`. In 300 scenes of relays, vessel-seconds outside `bound_m` fell from 10,565 to 281. Not followed:

- A hung receiver that repeats unreckoned fixes raises a false `spoof`, where it raised a false `lost`.
- Two scenes of relays double more vessels.
- On 20 short honest coasts, `unchecked` rose from 43.3 to 48.1%. That was before T-820's fix.
- T-220's 3 scenes of 100 may be far too few if the receiver passes on a fix only every 10 s: 179 sunk ships of 211 were then seen over 15 s after they sank, in the tracker's own tests.

A test of the later fixes found T-840 and W-841. Not followed: T-745's fix adds brief doubles in 4 hangs of 900, and a hung receiver gave more `spoof` alerts in 2 scenes of 700.

## At a5351438

- On one sector: after a gap of 100 s, an honest ship with a dark consort 900 m abeam raised `spoof` a minute after radars had it again (3 of 30).
- A lie of about 3 km makes its vessel flicker between one track and two, every few seconds.
- Where a sector sees few of a receiver's ships, ellipses were two to five times wider than on one sector, and some marginal `collision` alerts were not raised.
- Not tried: splits across a border.

## After the fixes of remote vessels and of the alerts' rules

- `TestABorderChangesNoVesselLinkNoteOrAlert` fails on 11 of 210 fresh seeds, as it does at ce7b650d: 20001, 20002, 20006, 20009, 20024, 20033, 20066, 20131, 20152, 20201 and 20237.
- One stray message within an old fix's reach moves a remote vessel there, with a small ellipse, until its next fix (simulated).
- A fix that moves a vessel to another sector had one id in both for one revision 0 (simulated).
- A receiver that reckons a wrong speed on may pass for a second broadcast of it (read).
- While a manual track's host is afloat in a sector that is down, its distress is shown nowhere, ends after a minute, and is raised again later (simulated).
- Not tried: cautions of `lost` after operators' merges.
