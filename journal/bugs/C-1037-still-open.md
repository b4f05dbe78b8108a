# C-1037 The console refuses or misleads (open)

**Found by** using the console in a browser, as an operator would.

Opened on 128 kbit/s, the console stays Stale. `/v1/land` (261 kB, uncompressed) is asked for again and again.

**Test.** Marked, in `console/tests/open.spec.ts`.
