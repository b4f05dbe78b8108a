# P-2004 With borders, history takes four times the disk that the guides allow (open)

**Found by** a test of borders and centres on the real program.

- **Steps.** Run the scenario `borders` for 75 s, and weigh the Parquet files.
- **Got.** **136 bytes a report** (135 in a second run), without snapshots. A storm with six sectors had about 270.
- **Control.** The same coast and load on one sector: 35.
- **Cause (read, in part).** Mail is kept in history. Letters are 86% of one sector's export of it. `cluster/packed/packed.go:5` takes all records but scans for "few", and `sector/mail.go` (`append`) writes letters row by row, with JSON beside them.
- **Fix.** Store letters' scans in the reports' columns, and say in sizing.md what a border adds.

**Test.** `checks/open/core/P-2004.py`, marked.
