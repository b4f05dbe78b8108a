# Answers about the past did not say what they lacked

**Found by** a scripted trial of the real programs.

**How it showed.** After a restore, passages called the lost time complete (H-1002), and exports and evidence did not say that it was unproven (K-1009). An export of lost or expired reports was 200, and empty (H-1009).

**Cause.** Each route found its own gaps, from breaks in the sequences, and a restore leaves none. An export leapt to the last stretch of an hour, whose ranges lack the lost times.

**Fix.** `Archive.Gaps` gives every route the expired, lost and unproven times of a range. Trails and passages also list an outage, in which the log's clock leapt more than 10 s. An export leaps within its own range only where the catalogue shows no break, and one that is wholly expired is 404.

**Tests.** `gaps_test.go`, and `TestEvidenceSaysThatItsTimeIsUnproven`.

**Cost.** The interface gains the cause `unproven`, the header `Coastpic-Gaps`, and `unproven` in lists. One sector's unproven time is named for all, since their pictures rest on its mail. An outage of under 15 s within one stretch is listed only while it is the replica's last.
