# S-104 After an outage that spanned a division, the new half stayed down

**Found by** an independent test of pictures and sectors.

**How it showed.** Its first verdict took 24 s, and 14 timely scans were refused.

**Cause.** The new half waited for the whole's last stretch. The writer closed that only after the next record's finals, which waited for the new half's mail.

**Fix.** The writer closes a stretch before it awaits the finals of the record that follows.

**Test.** `TestANewHalfStartsSoonAfterAnOutageThatSpansItsDivision`. On real nodes the verdict now takes 2 s, and no scan is refused.

**Cost.** None. Such an outage also missed mail: [S-332](S-332-outage-across-a-division-misses-mail.md).
