# Vessels and acknowledgements cross borders while finals are behind

**Outcome.** Live steps that rest on an old final now take the vessels that neighbours give them, and the answer to a call travels by mail.

## The problem

Eight storms of 40 ended with a note, a split, an undo or an acknowledged alert missing ([S-80](bugs/S-80-skips-while-finals-wait.md)), and 33 of the next 158.
**We guessed that skips, upgrades and restores lost acts. None did.** The failures came together: no note, no split, and a merge that held, all in one convoy. That is what the test says when a label has no track at all.

A print of each sector's title for one vessel, each second, showed it. The west's final gave the vessel away. The east's live steps [rested on an older final](present-first.md), in which it was the west's. Nobody showed it, for up to three minutes.

## Who shows a crossing vessel

| option | why not |
| --- | --- |
| The giver keeps it while the taker rests | It sees only 2 km past the border, and needs the taker's mail. Not built |
| A resting sector shows whatever lies in its waters | One id would be shown twice. Not built |
| **The old final's titles heed the notices that have come since. One whose holder cannot be showing it lapses, and the vessel gets a new id** | chosen. No final changes, and with mail the id stays |

The storm had looked only once a squall was over, and few vessels crossed. So we added a second, with 18 ferries and a new skiff every 4 s on the borders, which checks every revision 0. It found the rest:

| what it found | fix |
| --- | --- |
| A skip behind a waiting final made a live step wait for itself, for ever | the held steps overtake before the skip |
| One half of a divided neighbour rested, and the other half's gifts were withheld too | watermarks give each neighbour's own regions |
| One id was shown twice once a resting neighbour fell silent | the id lapses |
| A vessel that only the live memory showed had no title at a division, and so one id in both halves | the new half renames it |
| After a division with finals put off, each half left a just-crossed vessel to the other | the id lapses in the half that has caught up |
| A vessel that two sectors showed had its note on only one track | only a note that was found by its MMSI can be on a namesake |

For the fifth we first let the id lapse at once. That renamed two vessels of nine when both halves caught up together. To keep the id instead showed it twice for a second, when the other half caught up. So it lapses after 2 s.

| seeds 1 to 40 of the second storm, before it had skiffs | fail |
| --- | --- |
| at first | 28: 17 acknowledgements, 9 missing vessels, an id twice, a hang |
| with heeding, answers by mail and the skip | 5 |

## A double without its flag

Runs 162 and 179 had a label in two sectors' revision 0 with no `border`. With 55 vessels the simulated cluster did so in one run of 18, for 3 s, and with the skiffs the storm did in 3 of 24.
A live memory that has missed the neighbour's name for a vessel holds its own for some seconds after its finals have caught up. All the mail has then come, so nothing was flagged.

Each earlier rule for the flag described one way for two ids to arise. The new one looks at the result: a neighbour claims one of the track's labels under another id.

| `borders+real`, seed 77, 150 s, no faults | without | with |
| --- | --- | --- |
| unflagged tracks that share a label with another region's, in revision 0 and in finals | 6, 14 | 2, 1 |
| tracks flagged `border`, likewise | 1.13%, 0.48% | 1.48%, 0.61% |
| core-seconds, side by side on one core | 32.2 | 32.4 |

The three that are left are no doubles. Each is of two tracks over 100 m apart, with 9 to 15 labels each, that share one.

## An acknowledgement belongs to the call

It was logged in the sectors that had the call's alerts at that moment. One that was down, or that raised its own a second later, lacked it. The list hid that while the first alert was open, and then the call sounded again.

| option | why not |
| --- | --- |
| Fold ended alerts into each poll | Every console's poll would carry up to 8,192 more for each sector. Not built |
| Save it in the directory | An alarm could not be silenced while that has no majority. Not built |
| **Every fifth notice tells of the answered calls, until ten minutes after they end** | chosen. A sector that is down for longer sounds the call once more, which is the safe way to fail |

## What was wrong with the test

- It took an id that the list gave in `folded` for gone, and refused `via`. It now judges by the call, and holds the outstanding list to that too.
- Its mail had no watermarks, so no sector could learn that another rested. Two seeds of 200 failed for that alone. It now uses a replica's outbox.

On the code from before these fixes, the test as it is now fails 25 of seeds 3 to 42, where it had failed 8.

At b07ca5cf, 300 fresh seeds of it pass (1001 to 1300), and 60 of the second storm (201 to 260).
