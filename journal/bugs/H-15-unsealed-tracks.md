# H-15 A damaged file of unsealed tracks crashed its readers, or was believed

**How it showed.** Of 7,181 flipped bits in `unsealed.tracks`, 18 made the reader panic, and 136 gave tracks that were never shown.

**Cause.** It was the only file of history without a checksum.

**Fix.** It ends in a CRC, and a file that fails it is passed over. An earlier program's file has none, and is still read, at the first upgrade only.
Its reader survives a panic, and checks the footer first: one bit there could name another codec, which asked for memory until there was none.

**Cost.** Earlier programs cannot read the new file, which matters only for the last 15 s of tracks before a downgrade.

**Still open** for the file that bd2a8d3 wrote, which is read once, seconds later. A flipped bit can turn it into another sound file, and nothing on that disk says which was written
(`TestADamagedFileOfAnEarlierProgramsUnsealedTracksIsNotBelieved`, marked). To refuse such files would lose 15 s of tracks at every such upgrade.

**Tests.** Those in `archive/rescue_test.go`.
