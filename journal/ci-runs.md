# Runs of the full CI since 18c5b366

| commit | load | what failed | cause |
| --- | --- | --- | --- |
| a434ef1c | busy | `TestTheCoreGivesTheSameBitsOnEveryProcessor` | T-110's fix had a fused multiply-add. Mended |
| | | `TestOverSlowLinksLeadersLastAndANodeThatStartsLearnsTheTime` | a real bug: two nodes' dials of the bus undid each other (P-202). Mended |
| 2d66f941 | 130 | lint; `TestAVagueGroupBesideABetterOneIsLeftOverUnlessAllSeeIt`; `TestEveryIDThatAnOutagePutsOnAnotherVesselIsFlagged` | unfinished fixes of the tracker. Mended |
| | | `TestNoClientGrowsANodeByMoreThanTheAim` | a real bug, [K-70](bugs/K-70-strangers-garbage.md) for a token's holder. Mended |
| 70ca806f | 385; stopped after 14 minutes | "the page's decoder reads the same picture…" | by reading: it took 9 s, and an old view is of rounded tracks. It now asks for the view first, with the same assertions |
| | | "a vessel's card shows no note of another vessel…" | a merge got 503, and that test does not ask again. Why it got that was not traced |
| | | `TestAGatewayLearnsOfRevocationsAfterAnAdmit` | the test gives nodes 3 s to start, and `admit` rightly refused while one still checked its disk |
| 7a05eb4d | 140; stopped after 6 minutes | five tests | the disk was full, mostly of Go's cache for a dozen checkouts |
| e9915401 | 90; stopped after 5 minutes, for a newer commit | nothing by then | |
| 29d6c79e | alone | nothing | |
| 20d1e383 | alone | nothing | |
| abfd160d | 140; only lint and the tests that compute | `TestAVesselThatCrossesInAnOutageIsShownOnceOrFlagged` | a fix at the borders flagged a vessel needlessly. It passes since the next ones; which of them mended it was not traced |
| | | `TestTheRulesHaveNotChangedUnderTheirNumber` | it hashed the addresses of alerts' fields. It now hashes their values |
| e2906743 | 60; only `make test` | two tests of ids after outages | real bugs, [T-360](bugs/T-360-ids-after-an-outage-in-a-harbour.md). Mended |
| | | `TestANodeStartsAgainAsItselfThoughANewProgramIsInPlace` | its copy of the program ran the package's new test too, after its file had been replaced. It now runs only itself |
| f74c4fe4 | alone | nothing, in two runs | |
| 1797e3a2 | up to 310; stopped after 30 minutes, for a newer commit | lint, for one file's format | mended |
| 4e19e535 | only the drill | `TestABayThatNoRuleWasTunedOnRaisesNoMoreNeedlessAlertsThanItDid` | a rule that came with the fixes for close pairs. It was undone |
| 47ede992 | busy; only lint and the tests that compute | lint: `take` had grown too long | split |
| 759cbbfd | busy; only the tests on real time, and stopped after ten minutes | nothing by then | |
| cd309608 | beside three small clusters and another browser | "drafts and settings outlast other tools, a failed save and a reload" | a real bug, [C-401](bugs/C-401-a-reload-reopened-the-vessel-before.md). Mended |
| c6dd09d8 | alone, with 300 simulated runs of seeds 97000 to 97299 | nothing | |
| | a second run | `TestWithoutAKeptProgramAnUpgradeWaitsAndNamesTheOneToStart` | a real bug, [H-510](bugs/H-510-why-an-upgrade-waits-came-and-went.md). Mended |
| f3330567 | up to 500; stopped after 12 minutes | `TestAWriteThatStoppedHalfwayIsFinishedWhenItsSectorReturns` | its port was taken, in a range that other clusters on the machine were using |
| | | `TestADividedSectorKeepsItsPastThroughRestartsNewNodesAndARestore`; `TestCredentials` | starved nodes: one was over 2.5 s behind and answered 503, and one could not be heard |
| | | "a call that has no track is marked on the chart…" | a scan got 503, probably for the same reason. That was not traced |
| 06637c7e | busy; only lint and the tests that compute | nothing | |
| 193f3c8e | up to 265; stopped after 19 minutes, for a newer commit | nothing by then | |
| 7f7373cf | beside a check of clients' records and simulated runs | nothing | |
| b695ca21 | the machine was shut down, and the log lost | nothing in its first 11 minutes; the rest is unknown | |
| 921682c6 | up to 190 | `TestTheReadmeMarksTheBugsThatTestsDo` | W-560 was fixed, and still listed |
| | | `TestHonestLoopsLeaveFewTracksUnchecked` | T-622's fix made too many tracks wait: [T-820](bugs/T-820-a-receiver-that-filters-checked-no-new-track.md). Mended |
| | | `TestTheUnluckiestQuietCoastsAreConsistentTogetherAndEachIsBounded` | T-555's first fix stopped widening tracks that it kept. Mended |
| 92e2f956 | busy; stopped after 20 minutes, for a newer commit | `TestTheReadmeMarksTheBugsThatTestsDo` | W-860 and W-861 were marked, and not yet listed |
| 8bc78c18 | nearly alone | nothing | |

The tree of two earlier sets of changes that CI refused is in the history as 86153a0a. Its fixes have been taken singly. Its features have not.

## Since 4f62cb78

| commit | load | what failed | cause |
| --- | --- | --- | --- |
| 69eb26d2 | 90; only the browser | "the page's decoder reads the same picture…" | the cost of [P-710's fix](bugs/P-710.md). The test was restated, found weaker by another, and tightened |
| 5deff199, with the branch `node-lulls` | up to 500; 48 minutes | `TestOnlyALivelySiteThatDoesNotSlipAndIsUnlikeALoopEscapesItsLag` | it built a painter by hand, without the sites' traits that a step now works out. Its set-up is mended |
| | | `TestAnOutageIsReplayedWithNoPictureAndNoSite` | a real bug, new: the sites of an outage were sought in a snapshot of that outage. Mended |
| | | `TestEveryLinkInTheDocumentsLeadsSomewhere` | a link to the scoreboard, which came later |
| | | `TestOneSitesLongTextsDoNotStopItsSectorsMail` | its posts timed out, at a load of several hundred. It passes alone; we did not trace it further |
| | | `TestNoClientGrowsANodeByMoreThanTheAim` | 284 MiB for 256. It passes without that branch, whose collector allows more room, and which [was not taken](speed-same-bytes.md) |
| bdc2ce84 | beside the scoreboard and some scripts, for seven minutes; 34 minutes | nothing | |
| 4a2c8a76 | up to 130; 31 minutes | the linter, on `wakeNamesakes` | too deeply nested. Split |
| | | `TestTranscripts` | averaging changed weights and sigmas. They were read, and renewed |
| | | `TestTextbookSites`, `TestShortTrial` | averaging cost 1.215 and 1.223 times the least area, where 1.2 is allowed. It now [goes less far](averaging.md#how-far-to-go) |
| | | `TestABayThatNoRuleWasTunedOnRaisesNoMoreNeedlessAlertsThanItDid` | 5 for 4, with rest. Ships that radars see among hulls no longer rest |
| e1519a59 | stopped after 6 minutes, for the fix of H-963 | nothing so far | |
| 7def9814 | alone; 25 minutes | nothing | |

a353c7cc failed on another machine, after a green run here. `TestWhileTwoReplicasDifferNeitherServes…` met a real hole about once in forty runs: a recorder voted with the error in its snapshot ([recorder](recorder.md#when-two-differ)).
It is mended, with a test that failed every time before. The 48 newest simulated tests were then run 13 times each, with no failure.

| commit | load | what failed | cause |
| --- | --- | --- | --- |
| 6f10ffb5 | up to 256; stopped in the floods | `TestAnOceanSleepsAndIsDrawnAsIfItWereAwake` | two changes of the tracker met. Mended by c76b7f01 |
| f109ccfe | busy | `TestACollectionComesInTheLastLull…` | a real bug, in [how a collection begins](heap-room.md#a-collection-that-did-not-begin). Mended |
| 5f4a11e7 | beside 300 simulated runs, the scoreboard and an outage of the coast | nothing | |
| 1c41a23a | beside the repeats below | nothing | |

At 1c41a23a, the newest simulated tests passed 25 times each, and all 197 were run six times. **`TestAnOverloadedSectorDividesAndRefusesNothing` fails about once in 25 runs** (1 of 6, and then 4 of about 100). It is not mended, and is unchanged.
The new half is on time at once, but has moved only one of its three replicas when the test looks. In the trace that was read, the move waited 50 s for a node whose "history of s2 ends before the log begins".
That node was short of cores, and the whole's finals had been put off. Probably the move now waits for history that the present has overtaken.

**It is mended now, and still unchanged.** It failed 1 run of 60 before, and none of 100 after. The node that gave up had nothing to do with it: [the whole's finals had the lowest rank](dividing-in-place.md#the-finals-that-the-whole-had-put-off).

| commit | load | what failed | cause |
| --- | --- | --- | --- |
| ee400199 | 100 to 200; stopped in the floods | the linter, four times | new code for bearings. Mended |
| | | `TestEveryReleasesFoldersOpenWhole`, for format 8 | it expects a change of rules, and `algorithm` had not been raised yet |
| | | `TestEveryFinalOfABlackoutIsGivenAmongFarSectors` | a real bug, [S-981](bugs/S-981-a-silence-kept-a-lack.md), about once in a hundred runs. Mended |
| f4414eb1 | up to 426, beside the last check, the scoreboard and 600 simulated runs; 29 minutes | nothing | |

Plain `make test` had been failing in its browser tests, which CI did not show since it runs them all: Playwright took the names of the chosen files for more projects. It is mended.

## After 0.9.0

| run | load | what failed | cause |
| --- | --- | --- | --- |
| the first | up to 400; stopped before the floods | `TestTheCoreKeepsItsGains` | the search for copies woke too many vessels, which is mended, and [histories cost garbage](bugs/T-1008-T-1009-rest-hid-copies-and-slips.md) |
| | | `TestWhatAHeadingLeavesInDoubtIsRefusedByName`, `TestEveryFieldThatAReleaseStoredIsStillRead` | changes that had landed without their tests' halves |
| | | `TestABorderChangesNothingForAVesselThatIsLostTwice` | a real bug, T-2420. Mended |
| | | `TestNodesThatAreShortOfCoresComputeEachSectorOnceAndStayOnTime` | a real bug, [P-2401](bugs/P-2401-starved-finals-made-no-replica-give-up.md), in 9 runs of 24. Mended |
| | | `TestEachKindOfRunHasItsOwnLimits` | its planted ellipses lay between the old limit on area and the new |
| | | `TestAnUpgradeGoesThroughWhateverTheWatchHolds` | at a load of 380 the kept program took 64 s to finish its records, and the wait ran out. It passed alone at a load of 130. Nothing was changed |
| | | some thirty tests of `archive` | the machine's disk was full |
| fc3ac777 | stopped after five minutes | many | the same full disk |
| the third | 80 to 130 | `TestARollingUpgradeLosesNoMail` | a real bug, [P-1109](bugs/P-1109-the-next-courier-was-late.md): 2 runs of 100 fail at ce7b650d, and 2 of 26 did here. None of 400 since the next courier starts sooner |
