# C-1025 The console refuses or misleads (open)

**Found by** using the console in a browser, as an operator would.

A passage's row replays its time, and does not move the chart. Its old answer and "Save as CSV" stay under a changed question. The box is never drawn, and rows have no MMSI.

**Test.** Marked, in `console/tests/open.spec.ts`.
