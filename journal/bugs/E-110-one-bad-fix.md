# E-110 One bad satellite fix silenced a fixed radar

**Found by** an independent test of the inputs.

**How it showed.** After one fix of 2.4 knots and then none, every target was refused.

**Cause.** The receiver's last word stood for ever, and so did its first position.

**Fix.** Under ten such fixes in a row lapse when it has no fix, or after 30 s of silence. The first position must be borne out by the antenna or the next.

**Test.** `TestOnlyLastingMotionSilencesARadarWhoseReceiverThenFails`.

**Cost.** A radar whose receiver fails just as it gets under way is believed.
