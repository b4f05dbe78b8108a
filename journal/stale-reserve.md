# How long live steps may rest on one final

**Problem.** While they overtake, the live steps rest on the reserve: the last final before that. They waited for all the finals after 180 s, for fear of what they had not learned, and pictures then stopped ([P-1002](bugs/P-1002-pictures-stop-after-overload.md)). That fear had not been measured.

**Method.** A build whose sectors overtake from second 40 to the end, scored by `coastpic score --terse` beside one that never does. The figures are of revision 0, for seed 1. Finals do not depend on this.

| scenario | seconds | ANEES: fresh, stale | inside: fresh, stale | what else moved |
| --- | --- | --- | --- | --- |
| `small` | 600 | 0.275, 0.282 | 100%, 100% | |
| `small+traffic` | 1,860 | 0.184, 0.184 | 99.95%, 99.95% | fewer changes of id |
| `few-loop` | 1,860 | 0.226, 0.228 | 100%, 100% | |
| `few-understated`, from second 100 | 600 | 0.213, 0.213 | 100%, 100% | the greatest inflation is 2, for 5.7 |
| `wrong-relay`, from second 100 | 600 | 0.269, 0.277 | 99.99%, 100% | |
| `wrong-bearing` | 600 | 0.276, 0.282 | 100%, 100% | |
| `wrong-frozen` | 400 | 0.308, 0.308 | 100%, 100% | |
| `patchy-jumps` | 400 | 0.510, 0.523 | 99.85%, 99.84% | |
| `small+attacked` | 600 | 0.280, 0.286 | 99.90%, 99.91% | the gap of existence is 43%, for 36% |
| `quiet-drift` | 1,860 | 0.090, 0.090 | 100%, 100% | the error is 2.5 times the oracle's, for 1.0 |
| `borders` | 400 | 0.311, 0.312 | 100%, 100% | 0.41% doubled, for 0.04%; 0.69 late changes of id an hour, for 0.44 |

**Decision.** No picture became overconfident or missed more vessels, so the limit is half an hour: as long as the longest runs. Doubles at borders are the price, and `borders` was scored for under seven minutes. Alerts were not scored.

**Not taken.** An hour with a queue of 3,700 finals. That could put 70 GB of reports on disk. The queue stays at 240, and when it is full each live step waits for one final.
