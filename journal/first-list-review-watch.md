# A review of calls, identity, replays and wakes

A second reading of [cancellations](cancellations.md), [statuses](statuses.md), [guesses about identity](guessed-identity.md), [replays and the feeds' blind water](answering-the-past.md) and [wakes](telling-what-was-lost.md), by a model that wrote none of them.

## Faults found, and mended

Each has a test that failed before its fix.

| what went wrong | why | now |
| --- | --- | --- |
| Two dark boats left one track, and their notes stayed confirmed | The watch doubted a note only when `reacquired` came up. Boats that were flagged already, as for ten minutes after any gap, showed no change | The watch reads when the tracker last doubted a track (`Step.UnsureMs`) |
| The same, with boats that were not flagged | A boat that was hidden in the second in which it left was never looked at | It is looked at once it is shown with a missing id |
| A zone that was crossed in a gap raised nothing, if the sector divided meanwhile | Each half dropped the vessels lost in the other, whose wakes had been told before it was a neighbour | Each half keeps their wakes |
| The feeds did not name a region whose sites were all silent | Any working site whose range touched it vouched for it, as a neighbour's usually does. So did a hung radar, and a site far from `--bbox` | A region's own sites count, if it has any; not a hung one; and with a box, only those that reach it |

**Cost.** In the 202 random close passes, 110 of the 350 boats that keep their ids are flagged, for 70. The 3 that exchange ids are flagged as before.

**What failed.** To doubt every hidden leaver flagged 138, which is over that test's limit of a third. To doubt only those whose id is older than their leaving flagged 109, and missed the scene: an id that is given back is dated anew.

## The restated tests

| test | verdict |
| --- | --- |
| `TestTwoSectorsHideNoneOfTheRandomCalls…` | Looser than it had to be: it allowed any number of extra alerts, for any caller. Now a caller that has never cancelled is listed alike, and any other has one more open alert at most |
| `TestTwoSectorsHideNoneOfTheCallsThatCarryOutOfEarshot` | Left as it is. At least three of its six seeds fail that stricter check, and none hides anything. On seed 47 one caller has three open alerts for one: one for a call from out of earshot, and one for a cancellation |
| `TestAnotherSitesCopyOfACancellation…` | It did not say which sector raises the extra alert, and had dropped the last repeat. It checks both now |
| `TestABoatThatLeavesAClosePassWithAnotherID…` | It passed over a boat with no track or a third id, and would have passed with no exchange at all. It checks all three now |
| `TestANewIDWithMoreCandidatesThanItListsIsReacquired` | As strict. It fails if a list that is cut short raises no flag |
| the others of calls, statuses and replays | As strict, by reading. Most demand an exact count of alerts |

Each of these was taken out in turn, and a test failed: wakes; wakes in a snapshot; silences; the doubt of leavers; that of newcomers; the rule that labels prove nothing after a shared echo; `wouldRejoin`; `seekAbsent`; a replay's second with no step; the renewal of a call after a cancellation.
The random tests of wakes and silences now also restart sectors from their snapshots in the gap.

**No test fails without `ShownID`** (W-893). In 30 scenes of a noted ship at a border, some with a sector down or its mail stopped, the note was on the shown id with it and without it. That fix is still only reasoned.

## On real programs

`up`, two agents on UDP, two sites that post scans, and `feed`, for 175 s. There were one sector on one node, and two sectors on one node or three. The nodes were stopped or killed for 6 or 22 s, while one ship was unseen on its way through a zone at the border, and another was silent before a leap over it.

| what | result |
| --- | --- |
| "aground" or "not under command" with no position, as an agent's first sentence (E-761) | an emergency and a warning, in the next second |
| the same from a ship that has lost its fix | one alert, on its track |
| "aground" with no position while the cluster is down, and the agent is then killed and started | raised as the cluster returns |
| a DSC call two hours old, its cancellation, and repeats through the other site, one of them in the outage | each raises the alert anew, and the first gives the age |
| a beacon's "MAYDAY NOT A TEST DO NOT CANCEL"; "SINKING" in message 8 | emergencies |
| the zone and the leap | `zone` and `spoof` in every run. Two sectors list the zone's alert twice |
| notes | none lost. Every replay equals the live list, where there was one |
| the eastern sites fall silent | `unwatched_regions` was empty, which is the fault above. It now names the region |

**Bad runs.** In the first three, the agent did not start again, since `up` removes `cluster.json` while it is stopped. So its stored call was never sent. In two later ones an agent could not listen, because another program held its UDP port. One of those was run again, and the other had already sent its stored call.

## Limits that remain

- A wake is told for 5 s. With the mail stopped for 105 s over that time, a zone that one sector alerts on raised nothing. A sector that was down for as long lost nothing.
- A region counts as watched while one of its own sites works, even if that is a receiver and its radars are all out.
- Two dark boats that were never shown apart for 30 s are not flagged when they part.
