# E-901 An old DSC position passed for new

**How it showed.** A tracked ship called "sinking", with a position that it dated three hours back. The alert lay 26 km away, and named neither track nor age.

**Cause.** The time in a DSC sentence was never read. Radios keep a position for up to 23.5 hours.

**Fix.** A call has a `position_age_ms`, which its alert states. It goes to the one track with its MMSI that can have sailed there since, within the site's reach. An older position displaces no newer one.
To drop an old position was simpler, but without a track it is all that a search has.

**Tests.** `TestADSCCallSaysHowOldItsPositionIs`, `TestACallWithAnOldPositionLiesAtItsShipAndGivesTheAge`.
