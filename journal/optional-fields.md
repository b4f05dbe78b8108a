# A report whose optional field is wrong

**Outcome.** A number that cannot be true is dropped, and the report counts without it. The decoders do this (`api/tidy.go`), so
nothing behind them meets a heading of 511.

The contract says that heading, status, `seen_ms` and the particulars may all be wrong. There were three choices.

| | what goes wrong |
| --- | --- |
| call the report `invalid` | A site that passes on AIS as it comes sends 511 for every vessel without a compass. Those vessels would vanish. |
| keep whatever was sent | The tracker, the alerts, four feeds and the console would each need the same checks, and one would forget. |
| **drop the field (kept)** | An export does not show the value that was sent, and two reports that differ only in it are duplicates. |

A wrong type, a number that is not finite and a text of over 256 bytes are still `invalid`, as the contract says. They are the
sender's own bugs, and it should be told. A `seen_ms` over a day old is dropped because the likely cause is seconds for milliseconds.

Heading and status are `optional` in Protocol Buffers, since 0 means north and "under way". Their numbers are new, so older
recordings still read. So do older log records, in which one flag became a word of flags, and Parquet files without the new columns.
