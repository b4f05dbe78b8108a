# A second newcomer: the halved manual, IVEF, patrols and bearings

**The problem.** The manual had lost half its words, and three features had been tried only by their authors. Somebody who wrote none of it began from a fresh clone of 24c23555.

## The manual

| tried | result |
| --- | --- |
| `make install`, and the tutorial's blocks as pasted | the beacon's alert came |
| `make release`, and the tutorial from the archive for amd64 | the same. Of the archive's links outside the journal, six in `internal/trial/score/README.md` lead to files that it lacks |
| the Solent's table through the agent, and the console in Chromium | 42 vessels after half a minute |
| four nodes in two centres; one centre killed; `admit --take-over` | it took 2 s. A past picture and its bearings were unchanged, also after all four had been killed and started again |

No step was missing. `status` exits with "not every node is ready" if it is run at once after `found`.

## The new features

Two clusters fed each other IVEF. One also had a made-up server of another maker, a patrol's radar, and two direction finders.

| found | cause | now |
| --- | --- | --- |
| **One bearing stopped the feed,** and the neighbour's picture was empty while any was shown | the Go client takes all before the first `"tracks"` for a picture's header, and a bearing has that key | bearings follow the tracks, so clients that are already built work too |
| A ship that another system times by its last broadcast was shown for 15 s of each 180, or each 30 | every track was held for 15 s | a named one is held for 60 s, or 200 s if it is slow. Its ellipse grows meanwhile, to about 600 m |
| `IMO="IMO9234567"` or `Name="R & R"` cost a vessel, and its call | the whole object was refused | both are read |
| A ship in distress with `SOG="102.3"` was left out | it was taken for an aircraft | a caller is kept, with no velocity |
| `SOG=""` was read as stopped, to 2 m/s | `encoding/xml` reads nothing as 0 | it is unknown |
| After an outage, a ship aground reached the neighbour without its status | a coasting track has no sources, so it was marked as returned for ten minutes | that mark lasts only while it has none |
| `ch10;44,5` was a bearing of 5°, and `ch11,45,` was refused | | the first is refused, and the second read |
| **A stopped boat vanishes while a patrol draws away** | [E-980](bugs/E-980.md) | open |
| With a scoped token that lacks `--sources`, every track is marked as returned | the feed cannot tell whose they are | the guide says so |
| A call with no MMSI raises `distress`, but not at the next coast | its track has no status | the guide says so |

The first was found only because a feed and a finder ran on one cluster. Each feature's own tests passed.

**What held.** A scoped token got no bearing and no site's name from a picture or a stream. Calls counted under a missing or bad origin. A recorded IVEF feed was played whole. Nothing crashed.

**Not tried.** Several sectors, IVEF over TLS, a real system of another maker, and two coasts whose radars hold the same vessels, beyond the offline test of that.
