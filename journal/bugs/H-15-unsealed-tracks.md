# H-15 A damaged file of unsealed tracks crashed its readers, or was believed

**How it showed.** Of 7,181 flipped bits in `unsealed.tracks`, 18 made the reader panic, and 136 gave tracks that were never shown.

**Cause.** It was the only file of history without a checksum.

**Fix.** It ends in a CRC, and a file that fails it is passed over. An earlier program's file has none, and is still read, at the first upgrade only.
Its reader survives a panic, and checks the footer first: one bit there could name another codec, which asked for memory until there was none.
It then writes the pictures again, and believes the file only if that gives the same bytes. The pages have checksums of their own, and all else in the file follows from them.

**Cost.** Earlier programs could not read the new file, until its checksum was moved into the footer ([H-36](H-36-last-old-replica-away.md)).
The check of an earlier file needs the Parquet writer to give the bytes that it gave in bd2a8d3. If a new library does not, such a file is passed over with a warning.

**Tests.** Those in `archive/rescue_test.go`. Files that bd2a8d3 itself had left were also read, and believed.

**Attacked.** Runs of up to 512 bytes were zeroed, filled, cut out or copied over, in files with and without a CRC. Without one, a list in the footer or the header of a page could still claim gigabytes, and the process died.
Both are now checked before the library reads the file (`columnar/check.go`, and the tests `TestAnEarlierProgramsFileWhose…`). After that, none of 570,235 damaged files was believed, and the test took at most 81 MB.

**Attacked.** Without the check of sizes, one of those tests fails, and the other dies asking for 206 GB. A sound file of 12,000 vessels is still believed.
