# A-110, A-102 Merges could stop a sector, and their texts had no bound

**Found by** an independent test of limits and roles.

**How it showed.** 48 merges of 64 and 64 labels stopped verdicts and pictures. 96 merges with long labels made `/v1/acts` 75 MB.

**Cause.** Each report of a ruled label copied all the other side's reports. Nothing checked that the named reports were the track's.

**Fix.** A step reads each label once, and gathers the other side's reports only after a gap. Its results are the same. The desk refuses a side with over 8 reports that are not the track's sources, or with a text of over 256 bytes. Rulings are still followed inside `Apply`.

**Test.** `TestARulingNamesOnlyWhatCanHaveBeenSources`.
