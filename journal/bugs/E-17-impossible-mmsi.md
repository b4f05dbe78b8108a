# E-17 An `mmsi` that could not be true cost the vessel

**How it showed.** A report with an `mmsi` of -1, 9999999999 or 235000001.5 was `invalid`.

**Cause.** Both forms read it strictly.

**Fix.** It is dropped, and the report counts. So are the whole numbers of the particulars in the binary form. A wrong type, or a
number that is not finite, is still invalid.

**Cost.** None.

**Test.** `TestAnMMSIThatCannotBeTrueCostsNoVessel`. Four cases in `api` demanded the refusal, against the guide.
`TestAnMMSIThatCannotBeTrueIsDroppedInEitherForm` has them now, and wrong types take their places.

**Attacked.** In `fuse`, an `mmsi` of 1e308, of -1e-9, or just over 2^32 or 2^64 was dropped and did not wrap round, and its report counted.
