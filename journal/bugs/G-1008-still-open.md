# G-1008 An AIS coast needs seven to eight times the disk that the guide gives (open)

**Found by** following the guides as a newcomer would.

- **Steps.** play the recordings, and divide the Parquet files' size by their reports.
- **Expected.** "Cost follows the reports a second", at 38 bytes each (docs/sizing.md).
- **Got.** 272 bytes on `world-ais`, 290 on `amsa-ais` and 307 on `solent`, before snapshots. For `world-ais` that is 39 GB a day, as `status` says too, where the guide gives 5.4.
- **Cause.** the 38 bytes assume ten reports a vessel a second. Tracks are stored twice a second whatever is reported, and are 182 of the 272 bytes. A report takes 90, not 30.
- **Fix.** size by vessels too: about 4 MB a day for each that AIS alone holds. Give the table a column for such a coast.

**Test.** `checks/open/access/G-1008.py`, marked.
