# C-1021, C-1028 The console refuses or misleads (open)

**Found by** using the console in a browser, as an operator would.

## C-1021

Passages and trails refuse 00:00 to 23:59 as "To is before From". They refuse a plain date, `1605` and `1602Z`.

**Test.** Marked, in `console/tests/open.spec.ts`.

## C-1028

Forms refuse `North`, `090°`, `6 kn`, `6,5`, and a list named "Sanctions (EU)".

**Test.** Marked, in `console/tests/open.spec.ts`.
