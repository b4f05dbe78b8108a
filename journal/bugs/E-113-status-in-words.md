# E-113 A table's status was misread

**Found by** an independent test of the inputs.

**How it showed.** A status in words refused its row, and the heading Navigational status was ignored.

**Cause.** Only numbers and a few headings were known.

**Fix.** Statuses in words and the long headings are read. Words in a column of particulars leave only that cell out. Unused headings are still not logged.

**Test.** `TestATablesWordsAndNegativeCoursesAreRead`.

**Cost.** None.
