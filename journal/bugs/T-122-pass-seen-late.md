# T-122 A close pass that is seen late raises nothing

**Found by** an independent test of scenes.

**How it showed.** A dark craft appeared 18 s before a pass of 38 m.

**Cause.** A pass of over 20 m was dropped if under 15 s away.

**Fix.** That rule is deleted.

**Test.** `TestAClosePassThatIsSeenLateRaisesAnAlert`.
