# C-1023 The console loses or misstates an operator's work (open)

**Found by** using the console in a browser, as an operator would.

The ruler, the key `r` or a reload throws away a half-typed distress. A search overwrites its position.

**Test.** Marked, in `console/tests/open.spec.ts`.
