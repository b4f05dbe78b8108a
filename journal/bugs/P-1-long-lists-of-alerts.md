# P-1 A busy coast could not list its alerts, and dropped some that nobody had seen

**How it showed.** After ten minutes at full load, `?from_ms=` gave under half of the alerts, and unacknowledged ones left the list without a word.

**Cause.** The book dropped the alerts that were raised first, so one long alert made every book reach back only a second. Each step back then recomputed a picture.

**Fix.** The book drops those that ended first, so each checkpoint covers minutes and none is recomputed. The outstanding list must have a bound, since nobody acknowledges 26 alerts a second.
It now says how many have left it unacknowledged, and the console shows that. They are still in the list by time.
Alerts are not stored apart from the checkpoints. So a range of many hours on a busy coast comes in parts, each with `complete_from_ms`.

**Cost.** A new field, `dropped`.

**Test.** `TestEachBookOfAlertsReachesBackSoThatAllCanBeListed`, `TestALongAlertIsStillListedInTheSecondInWhichItEnds`, `TestTheListSaysHowManyLeftItUnacknowledged`.

**Attacked.** Books took 120 alerts a second of two kinds, bursts of 9,000, and 20,000 that ended in one second. Two steps back at most listed every one, and those kept and those counted as dropped made up the whole.
