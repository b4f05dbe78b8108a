# G-1009 `make test` takes 14 minutes on four cores (open)

**Found by** following the guides as a newcomer would.

- **Steps.** `make test` on four cores, with the tools and caches warm.
- **Expected.** under ten minutes (journal/test-time.md).
- **Got.** it passes, in 14 min 19 s and 37 core-minutes. The machine's other cores were busy, so a quiet one may do better. The first run took 19 minutes beside other work, after 3 for its tools.
- **Cause.** `internal/sector` takes 398 s and `internal/tracking` 214 s. The tests on real time, and 2.2 minutes of browser, follow one after another.
- **Fix.** move those two packages' longest tests to `make/long-sweeps.txt`, and run the three parts side by side.

**Test.** None yet.
