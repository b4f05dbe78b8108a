# E-7 An ASTERIX stream that was joined within a block was not picked up again

**How it showed.** Of 40 places to join a stream, 34 lost over two minutes, and 19 lost all ten.

**Cause.** Any three bytes were taken for a header, and up to 64 kB passed over as another category.

**Fix.** Whatever is not a sound block of tracks is searched for one from which the lengths lead on to another, through other
categories if need be. What lies before is counted as a bad block.

**Cost.** A block is taken apart twice.

**Test.** `TestAStreamThatIsJoinedWithinABlockIsPickedUpAgain` and `TestAStreamOfSeveralCategoriesThatLosesAByteLosesFewBlocks`.

**Attacked.** 600 streams of 1 to 300 tracks, among blocks of random bytes of another category, were joined anywhere, lost up to 30 bytes, or gained up to 3,000 of noise. None lost over 3 s, or gave a position outside its waters.
