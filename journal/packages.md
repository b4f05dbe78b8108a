# Packages: a stage each

## The problem

`internal/tracking` was one package of 19,834 lines in 115 files, and `internal/alerts` one of 8,974 lines in 61, without their tests.
Any file could use any name, and most did: an earlier review found 80 of the tracker's 87 files in one cycle. Only a table in a README said which file was of which stage,
and nothing kept an early stage from calling a late one.

The cycle was of files, and not of logic. A file such as `leap.go` had a type that every local track holds, a method that stitching calls, a rule of doubt, and a question that drawing asks.
So files could not move, but declarations could.

## The design

Data comes first, in layers, and then the stages in the order of flow. Each package imports only those before it, and `internal/architecture` holds that.
The rest of the program imports only `tracking` and `alerts`, whose `exports.go` gives the public names as aliases. So `sector` changed in two names only.

| package | lines | files |
| --- | --- | --- |
| `tracking/scratch` | 58 | 3 |
| `tracking/codec` | 326 | 2 |
| `tracking/trackid` | 58 | 2 |
| `tracking/scan` | 580 | 8 |
| `tracking/local` | 3,361 | 28 |
| `tracking/state` | 2,360 | 27 |
| `tracking/rest` | 1,420 | 11 |
| `tracking/stitch` | 1,141 | 10 |
| `tracking/predict` | 546 | 5 |
| `tracking/follow` | 438 | 6 |
| `tracking/extent` | 297 | 2 |
| `tracking/tether` | 715 | 5 |
| `tracking/judge` | 819 | 7 |
| `tracking/doubt` | 1,764 | 16 |
| `tracking/learn` | 779 | 8 |
| `tracking/show` | 753 | 7 |
| `tracking/naming` | 2,367 | 14 |
| `tracking/draw` | 2,408 | 19 |
| **`tracking`** itself | 713 | 6 |
| `alerts/plane` | 214 | 4 |
| `alerts/calls` | 945 | 9 |
| `alerts/fleet` | 2,649 | 23 |
| `alerts/book` | 1,328 | 11 |
| `alerts/conditions` | 656 | 5 |
| `alerts/detect` | 2,987 | 25 |
| **`alerts`** itself | 698 | 7 |

Go keeps a method in its type's package, and every stage had methods on the vessel. So:

- A method that one stage uses became a function of that stage. There are about 300 of those.
- A short question that several stages ask stayed a method, in `state`.
- The checks of a local track against its own past stayed methods in `local`, which can so keep much of their figures to itself.
- A name is exported only if another package uses it.

The alerts needed no shared state. Each of their large types is of one stage, so all but six methods stayed methods.

The words changed with the move: *strand* is `local.Track`, *painter* is `fuser`, `Directory` is `ParticularsPool`, and `watch.go` is `coverage.go`. Earlier pages of this journal use the old words and files.

## How it was moved

By a program on `go/types`, which was run on the newest commit each time, since others were changing both packages. It is not kept: it has no second use.
It took a table of the stage that each file was meant for, and some 300 declarations placed by hand. Each other declaration went to its file's stage if its users and its own needs allowed that,
else to its only user, and else down to the data. It then exported what had to be, and checked that no selector or local name had come to mean something else.

Five changes were made by hand first, each to give a stage one way in: `naming.Name`, `draw.NewStep`, `naming.Events`, `fleet.Last` and `detect.Run`.

## What was tried

| design | shared lines | outcome |
| --- | --- | --- |
| one `state` below six stages (the earlier review, on 15,500 lines) | 3,700 | 346 methods became functions, and 860 names were exported |
| `scan` and `local` below `state`, and each declaration placed by the rule alone | 2,857 in `state` | the step's first and last stages were pulled into it, since they were in the file of the `Memory` |
| the same, with `follow` as a stage, and the outcome in `rest` | **2,077** | chosen |
| the alerts with a `state`, and `distress` apart from `detect` | 695 | 138 methods became functions |
| the alerts with `fleet` and `conditions` as stages that own their types | **none** | chosen |

These count declarations and their comments, without imports.

**It exports no less than the first design:** about 550 names and 500 fields in the tracker. The stages have 1 to 13 names each, and `local` and `state` have nearly all the rest.
Every stage can write to any field of a vessel, as before. Only a state that each stage owns a part of would end that, and that would be a rewrite.

## What nearly went wrong

- **Gob stores every exported field.** Exporting `Distrust.told`, or a standing call's `renewal`, would have added it to every snapshot, and changed what a restored replica does. Both stay unexported, behind methods.
  `TestEveryFieldThatAReleaseStoredIsStillRead` only logged a new field, and its list was 1,150 fields behind. It now fails on one.
- **An exported field can hide another.** `moment.known` would have become `Known`, and hidden the function of that name in the `Second` that it embeds. It is `Knowledge`.
- **A method's argument can be two values.** `d.wayTo(now.place(p))` cannot take its receiver as a further argument. Two methods stayed in `state` for that.

## The checks

Each compares the commit before the split with the one after it.

| | result |
| --- | --- |
| `coastpic fuse` on six recordings: `strait+hulls+spoofed+late`, `wrong-all`, `harbour-drill`, `borders`, `loop-many` and `fleet` | the same pictures and alerts, byte for byte |
| a final memory's saved bytes, in each of 49 seconds of `wrong-all+hulls+spoofed` | the same |
| the fields that a snapshot stores | the same. Gob's own names for some lists now have another package, which no reader looks at |
| tests and benchmarks under both packages | 697 before and after |

`BenchmarkCoast -cpu 1` ran three times for each, side by side, with the tracker of a0219bc3. The machine was busy, so the times show only that nothing large was lost.

| | ms before | ms after | allocations before | after |
| --- | --- | --- | --- | --- |
| a live step | 228; 281; 254 | 227; 188; 218 | 97,985 to 98,020 | 97,982 to 97,985 |
| a final step | 486; 634; 479 | 465; 476; 420 | 148,550 to 148,623 | 148,519 to 148,592 |
| drawing | 134; 116; 129 | 135; 156; 100 | 20,627 to 20,637 | 20,619 to 20,656 |

The compiler moves the same variables to the heap as before (`-gcflags=-m`).
