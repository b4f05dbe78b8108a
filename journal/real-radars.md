# Real radars and real wiring

Ten small inputs, made after public bug reports, each showed no vessel. Each now shows it within 10 m, on a running cluster. They are in `internal/site/testdata`.

| question | choice | why |
| --- | --- | --- |
| Whose antenna is a category 048 range from? | each radar's own I034/120, or else `--antenna` for one radar alone | A feed often joins several radars. Giving all of them `--antenna` would put vessels kilometres out, with nothing to show it. Two such radars are both refused, since nothing says which is meant |
| Plots | counted if the radar has ever sent a track, and refused until then | A radar with its tracker off would otherwise send empty scans, which say that the sea is empty |
| I010/202 | not read | Its unit is a quarter of a metre a second in the standard, and a sixteenth in libasterix. The velocity comes from I010/200, or from the track's wake |
| A sentence at the end of a datagram, with no line ending | taken at once, unless that sender has cut a sentence before | Many senders write no endings, and a call for help must not wait for the next datagram. But a serial server may cut between the checksum and the time that follows it |
| ASTERIX that is cut across datagrams | not joined | It has no checksum, so a lost datagram could join two halves into a wrong position |
| Tables | rows go through the same register as messages | Shared MMSIs, copies and vessels at rest are then handled once |
| Dates with the day or the month first | refused, with the form to use | They are ambiguous |
| Captures | gopacket | It reads pcap, pcapng, every link layer and IP fragments |

## Checks

- libasterix encodes 300 tracks in each of 048 and 010, among random values of the other items. All are logged within 6 m and 2 m of where geographiclib puts them (`checks/inputs/test_radars.py`).
  The first run failed, and the check was at fault: libasterix takes an extended item's byte without its last bit. tshark gives the same range and bearing for both samples.
- **TTD has met no independent decoder, and no real radar.** Only the lengths of its two structures, 90 and 42 bits, were confirmed elsewhere.
- Two made-up aircraft, at 60 and 130 m/s and turning at 3° a second half the time, each kept one id for 330 s. ANEES was 0.04, so their ellipses are about five times too wide.
- On one core of a busy machine, `BenchmarkDecoding` reads 96,000 to 137,000 messages a second, and 78,000 rows of a table.
