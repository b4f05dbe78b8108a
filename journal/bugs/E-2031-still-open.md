# E-2031 An agent that starts on a hung disk sends nothing, and logs nothing (open)

**Found by** a test of agents and feeds with mock sensors.

- **Steps.** `fsync` hangs, and the agent is restarted. A beacon is heard for 25 s.
- **Expected.** an alert, as when the disk hangs after the start.
- **Got.** no alert, and not one line of log (2 of 2). The site is `silent`.
- **Cause.** `site/spool/files.go:65` syncs outside `disk.do`. By reading, an error of `MkdirAll` or `ReadDir` ends the agent, and `Close` waits for ever.
- **Fix.** open the spool in the background, under the same patience, and send from memory meanwhile.

**Test.** `checks/open/edges/E-2031.py`, marked.
