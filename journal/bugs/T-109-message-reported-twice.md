# T-109 Two quick reports of a broadcast made its vessel vanish

**Found by** an independent test of the fusion.

**How it showed.** A receiver reported each message again 0.3 s later. A moored yacht was missing for 169 s at a time.

**Cause.** The short gap made the receiver seem to report every second.

**Fix.** A local track is steady only after 4 s without a longer gap.

**Test.** `TestAMessageThatIsReportedTwiceKeepsItsVesselUntilTheNext`.
