# T-17 A misaligned radar on a quiet coast doubled vessels with sharp ellipses

**How it showed.** Seeds 11, 131 and 1002 of `random` read an ANEES of 3, 132 and 71. Each has a radar with an offset, which shares under ten vessels with other feeds.
Those vessels were shown twice, and all that only the radar saw were far outside their ellipses.

**Cause.** An offset was looked for only on a dozen shared vessels, since with fewer one odd object would shift a sound radar. The audit could shift a site or believe it, and had nothing in between.
Of two sites with no third, it shifted either. It knew nothing of a picture that is shifted as a whole, or stretched.

**Fix.** A site can now be *in doubt* (`audit/doubt.go`). Its tracks are held against all that move alike nearby, and seven shapes of distortion are weighed by their likelihood (`counterparts.go`, `distortion.go`).
One vessel can be enough. All the site's reports are then widened along the likely ones. Once the evidence is plain they are also moved, and stay wide enough to cover where they were.
Peers vote on whose fault it is (`charge.go`). If nothing says, both sites are widened and moved half way, and what they share is `disputed`. The doubt outlasts the shared vessels, the fault and an upgrade.
The three seeds now meet promise 5, as does seed 503 of `patchy+mixed`.

**Tried, and dropped.**
- Widening only the doubled groups towards each other left the radar's other vessels wrong. It remains for the seconds before there is a doubt (`unaudited.go`).
- Joining the doubles by widening in association also joined a lone radar's neighbouring ships: on seed 17, 5.4% were missed, against 0.8%.
- A conviction that stood once it was made chose the wrong radar of two when a drift began, and shifted it further and further.

**Cost.** `patchy` is unchanged in area, error and processor time. On small honest coasts with hulls, one long ship that two radars see apart can put both in doubt for some minutes.
Two radars that contest a vessel may have twice the area that they had (`attack-pair`). A radar that is shifted against broadcasts alone is not moved, since they may all be false: both are widened, and up to a tenth of the vessels stay doubled.
A lesson has two new fields, which older programs ignore.

**Tests.** `misaligned_test.go` tries each distortion on few and many vessels, against one radar, two, or a receiver. `TestAMisalignedRadarIsCorrectedOnAQuietCoast` and `TestAMisalignedRadarIsCorrectedAmongWrongSites` are the cases that showed it.

**Attacked.** These broke, and are mended.
- Two radars that each saw one file of a convoy, of as few as two pairs, were moved to meet, and half the vessels vanished. So they were even if other vessels showed that they agree.
  A site is now moved only on two unrelated vessels, or four in formation, beyond those that contradict it (`isGeneral`). `TestTwoFilesOfAConvoyThatDifferentRadarsSeeStayApart`.
- A pulling radar that was realigned then nearly met its peer, and only 60% of the pulled vessels were disputed on seed 7 of `attack-pair`. `TestVesselsThatOneOfTwoRadarsPullsAreDisputedThoughItIsRealigned`.
- A hostile radar could have its peer moved: [T-29](T-29-hostile-radar-frames-its-peer.md).

Finals stayed the same when arrivals were shuffled, on any number of cores, and after checkpoints (`TestADoubtIsTheSameAfterEveryCheckpoint`).
One pair of vessels that keep station, each seen by one radar only, stays two tracks in their places. But it gives the reports of a misaligned radar, so all of both radars' tracks get a sigma of
up to one and a half times the gap, for up to 50 minutes if no shared vessel speaks against it, and [the two are not seen to part](T-33-false-doubt-outlasts-its-cause.md). Four such pairs with one gap are taken for a distortion.

With the other changes to the tracker since `f295aa3`, fusing a minute of `coast` took 14% more processor time, mostly in cache misses. It now takes 5% more (110 s against 104 s, sharing one core), and 2 to 10% more memory.
With 240 sites and 520 vessels it takes 9 s against 7 s, and with `bay+heap` no more than it did.
