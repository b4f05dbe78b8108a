# T-121 An honest tug alongside was called false

**Found by** an independent test of scenes.

**How it showed.** Its echoes merged with its ship's. It was `disputed`, with a bound of 1,412 m.

**Cause.** The radars' silence counted against it, whatever masked it.

**Fix.** Silence does not count against a craft of under 60 m that radars have seen, while it lies beside a ship that they see.

**What failed.** Without the limit on length, a ship's false broadcast hid beside another. `hull-spoofers` 7001 then had an ANEES of 1.00, with 95.8% of its spoofed vessels inside. With it, those are 0.44 and 97.5%. To ask that it be undisputed as it came alongside changed nothing.

**Test.** `TestATugThatRadarsLoseAlongsideItsShipIsNotDisputed`.
