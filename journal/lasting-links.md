# A lasting record of which ids may be a hidden vessel

**The problem.** A scope's hidden ids came from what the watches remembered at the moment. Pictures also hid by `was`, `maybe_was` and `part_of`, which no other route could test. Five [leaks](bugs/A-1000-A-1005-A-1006-A-1010-K-1003-a-scope-saw-hidden-vessels.md) followed.

**The design.** The watch writes down each link as it first sees it (`internal/kin`), and snapshots keep the record. It holds links and not verdicts, so a class that is removed or undone shows its vessel again.
A link that proves false gets an end, and still hides the time before that. Alerts and lost vessels bring their own links, since they may be a second newer than the scope's facts.

| where to keep it | outcome |
| --- | --- |
| With the marks' holders | Not built. A holder goes with its act, and a list has none |
| In the directory | Not built. It would outlast a silent sector, but every new piece of a ship would be a write for the whole coast. The past is refused during a silence instead |
| For every vessel, classed or not | Not built. It would also serve a vessel that is listed weeks later, but each snapshot would hold a month of ids |
| In the watch, for classed vessels | Chosen. It has the ids that alerts name, and the lost vessels |

## How far a guess reaches

Every eighth vessel was classed, on three seeds of four minutes each. Pictures were narrowed by the facts of the second before, as a stream's are. The figures are shares of tracks in pictures, by the truth.

| rule | `small+hulls+dark+shadows+incidents`: hidden vessels shown, others hidden | `harbour` | alerts that gave a track away |
| --- | --- | --- | --- |
| no record | 0.78%, 8.3% | 1.22%, 11.2% | 19 sightings |
| two guesses in a row, and pictures follow links to guesses | 0.10%, 20.6% | 0.87%, 22.5% | 0 |
| one guess, and pictures follow links to it | 0.14%, 16.8% | 0.88%, 19.2% | 0 |
| one guess, which hides only itself | 0.22%, 11.1% | 0.90%, 14.2% | 0 |
| the same, ended as soon as the vessel is shown with no link | 0.35%, 9.7% | 1.00%, 12.6% | 0 |
| one guess, and new dark tracks within reach of a lost one | 0.22%, 11.2% | 0.90%, 14.2% | 0 |
| **one guess, and new dark tracks near a lost or a shown one** | **0.22%, 12.7%** | **0.33%, 14.7%** | 0 |

I had expected returns after a gap to be most of the leak. In these scenes it was second tracks beside a vessel that was still shown.
Ten fresh seeds of the first scenario gave 0.44% and 15.4%. To repeat them:

```sh
go test ./internal/cluster/desk -v -run WhatAScopes -scope-seed 100 -scope-seeds 10
```

## What is left

- K-1003: a track that nothing links, and that begins neither near the vessel nor within 5 minutes of its loss. A stream may also show a guessed track for its first second.
- [A-2385](bugs/A-2385-A-2386-what-a-scope-cannot-know.md): a vessel that is listed only after the watch has forgotten it keeps its dark past in view.
- A-2386: a node that starts while a sector is silent lacks that sector's last word, so the present may show an id that only it knew.
- The record is bounded by count, at 16,384 links for each class, and not by the retention, which the core does not know. The time before its oldest link is refused.
