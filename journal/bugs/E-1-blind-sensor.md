# E-1 An agent that could use nothing of its sensor reported an empty sea

**How it showed.** A radar's clock was wrong, or its port's speed, or it gave relative bearings. The agent refused every target and
still sent an empty scan each second. An agent with the wrong `--format` did the same, and counted no error.

**Cause.** Any frame counted as a sign of life.

**Fix.** `site/vigil.go` decides. Only a sound frame of the sensor's own kind is a sign of life. Each refusal since the last usable
target withholds empty scans for 5 s more, up to a minute, so heartbeats between refusals change nothing, and one spoiled line makes no
site silent. Another kind of sensor's targets are refusals until the feed has given a target in the right format. A replay withholds
empty scans in a stretch of refusals, and after a minute with no frame.

**Cost.** A radar that also passes on AIS, and has had no target of its own since the agent started, is `silent` until it has one.

**Test.** `TestASensorThatCannotBeUnderstoodIsNotPassedOffAsAnEmptySea`, now with heartbeats too, and
`TestWhichFeedsShowThatTheSeaIsEmpty`.

**Attacked.** Targets that came only every few minutes, and were always refused, still passed for an empty sea (E-21).
