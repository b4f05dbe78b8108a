# E-162 A null `untimed` spoiled a scan

**Found by** an independent test of the clients and connectors.

**How it showed.** The scan and its call got 400.

**Cause.** The field was read as a required boolean.

**Fix.** Null is false.

**Test.** `TestANullOptionalFieldSpoilsNoScan`.

**Cost.** None.
