# H-15 A damaged file of unsealed tracks crashed its readers, or was believed

**How it showed.** Of 7,181 flipped bits in `unsealed.tracks`, 18 made the reader panic, and 136 gave tracks that were never shown.

**Cause.** It was the only file of history without a checksum.

**Fix.** It ends in a CRC, and a file that fails it is passed over. An earlier program's file has none, and is still read, at the first upgrade only.
Its reader survives a panic, and checks the footer first: one bit there could name another codec, which asked for memory until there was none.

**Cost.** Earlier programs cannot read the new file, which matters only for the last 15 s of tracks before a downgrade. Damage to an earlier program's
file can still go unnoticed.

**Tests.** Those in `archive/rescue_test.go`.
