# C-1026 The console loses or misstates an operator's work (open)

**Found by** using the console in a browser, as an operator would.

A zone that is given only a speed limit also alerts on every entry. On reopening, its limits are folded away with no sign. A stay of 0.005 is saved as no rule.

**Test.** Marked, in `console/tests/open.spec.ts`.
