# W-483 Two safety texts without an MMSI were one alert

**Found by** an independent test of the latest fixes.

**How it showed.** They had the same words, and lay 32 km apart. The second moved the first's alert, and raised nothing.

**Cause.** A text's alert was known by its MMSI and words alone.

**Fix.** Without an MMSI, it is also known by its position, to 0.001°.

**Test.** `TestSafetyTextsWithNoMMSIAreToldApartByTheirPlaces`.

**Cost.** Such a sender raises another caution if it has moved, or if it gives no position and another site hears it.
