# L-15 `admit` stayed in force for the next fault

**How it showed.** It was found by reading: on a node that was not ready for some other reason, it acted for ten minutes on any log that lost its leader.

**Cause.** It lapsed only when the whole node was ready.

**Fix.** It is spent for each log once that is current on the node and commits ([L-24](L-24-admit-spent-on-a-dead-leader.md)), and its file goes when it is spent for all.

**Cost.** None.

**Test.** `TestAnOverrideIsSpentOnceItsLogsGoOn`.

**Attacked.** If one log stayed without a leader, so did the word, and only the process knew for which logs it was spent. After a restart it overrode a later fault of a log that had been sound.
That is now kept in `log/admit-spent` (`TestAnOverrideStaysSpentThroughARestart`).
That test fails without the fix. Under `-race` it passed 15 runs of 15 on a core that it shared with other tests. With twenty such nodes and three busy loops on one core, its cluster never started.
