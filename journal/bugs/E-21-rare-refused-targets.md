# E-21 A sensor whose only targets were rare, and always refused, passed for an empty sea

**How it showed.** A radar sent heartbeats, and every three minutes a target with a relative bearing. The agent sent empty scans for all but 5 s of that time. A receiver with a wrong clock and one ship at anchor would do the same.

**Cause.** The fix of E-1 took any lone refusal for noise, and forgot it after a minute.

**Fix.** A sound frame of a target that cannot be reported is no noise, and nor are two damaged ones with no good target between them. Either withholds empty scans for ten minutes, or until a target is understood (`site/vigil.go`).

**Cost.** In an otherwise empty sea, one such frame makes the site `silent` for ten minutes. A replay still overlooks a single refusal between two fixes.

**Test.** Five more cases in `TestWhichFeedsShowThatTheSeaIsEmpty`.

**Attacked.** Four things that sound sensors send made a site in an empty sea `silent` for ten minutes: the last part of a long AIS message whose first was lost, an AIS sentence with no payload,
a radar's word that it has lost a target, with the time of its last echo, and one stray datagram on a tracker's port. None stands for a target that is missed, so each now counts as noise. The same test has them.
