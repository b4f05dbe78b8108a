# C-1020 The console refuses or misleads (open)

**Found by** using the console in a browser, as an operator would.

On an upright tablet (768 by 1024), the list of alerts is 34 px high once the "ended" button shows. "Enter it" is below the fold.

**Test.** Marked, in `console/tests/open.spec.ts`.
