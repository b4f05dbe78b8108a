# C-1015 The console loses or misstates an operator's work (open)

**Found by** using the console in a browser, as an operator would.

- **Steps.** Draw a zone. Click into "A line not to be crossed", and click two points.
- **Expected.** A line.
- **Got.** Two more corners. It saves a notched zone with no rule.

**Test.** Marked, in `console/tests/open.spec.ts`.
