# A-8 Idle strangers used up a node's open files

**How it showed.** With a limit of 1,024 files, connections that sent nothing kept a site out, and the store failed.

**Cause.** A node allowed 49,152 connections, whatever its process could open.

**Fix.** It lowers that limit at the start, to leave 8,192 files or half of them for its own use, and logs that it has. At most 4,096 connections may be strangers'.

**Cost.** None.

**Test.** `TestIdleStrangersCannotUseUpANodesOpenFiles`.

**Attacked.** A viewer could still use up files with no connection of its own for each: every reader of the chart had it open, and every request that was passed to another node took a connection. Both are bounded now (A-22).
