# E-101 A line's second sentence vanished

**Found by** an independent test of the inputs.

**How it showed.** A DSC call that followed an AIS sentence with no line ending raised nothing.

**Cause.** All after a checksum was taken for a trailer.

**Fix.** A feed is also cut where a sentence or a tag block follows a checksum.

**Test.** `TestNoCallIsLostToItsFramingOrItsWords`.

**Cost.** One regular expression for each line.
