# C-1035 The console loses or misstates an operator's work (open)

**Found by** using the console in a browser, as an operator would.

- **Steps.** Use the ruler on a stale picture, or on a remote vessel.
- **Expected.** A word of that.
- **Got.** A closest approach, "give or take 35 m", as if live.

**Test.** Marked, in `console/tests/open.spec.ts`.
