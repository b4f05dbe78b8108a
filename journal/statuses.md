# A status is one site's word about one MMSI

**The problem.** The watch read "not under command" from fused tracks, which do not say whose word a status is. A quarantined site's status stayed on a track that radars held, and hid a sound site's true one ([W-806](bugs/W-806.md), [W-870](bugs/W-870.md)).
On a new track it raised nothing ([E-792](bugs/E-792.md)). With no position, no status was sent at all ([E-761](bugs/E-761.md)).

| option | result |
| --- | --- |
| guess the sites behind a track's status from its sources | two fixes, each undone by a radar's gap or a site with no status |
| **read statuses from reports,** and keep what a transponder has said with its MMSI | chosen. The track also remembers the site of its status, and drops it when that is barred |
| send a status with no position as a `text` call | it overruled the crew's own messages ([W-800](bugs/W-800.md)) |
| send it only if the agent has no fix to reckon on | not built: the agent's two readers would have to agree on that, or the status is lost |
| **always send it, as a call of its own kind** | chosen, with vocabulary 2. It stands for ten minutes, flags no track, and no cancellation makes it news |

**The test.** `TestASoundSitesNewStatusRaisesAnAlertWithinTwoSeconds` draws 120 stories of sites, gaps, new labels, missing positions and quarantines, on one sector and on two. 4f62cb78 misses 50 of their 240 statuses, 47 of them with no position.

**The cost.** In 138,000 lines of three real recordings, three transponders gave such a status with no position: two "aground" and one "not under command". Each now raises an alert.

**What stays.** A ship with no position that refloats and grounds again within ten minutes keeps its one alert, since "under way" with no position is not sent.
