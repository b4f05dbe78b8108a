# C-1024 The console refuses or misleads (open)

**Found by** using the console in a browser, as an operator would.

Errors speak the API's words (`time_ms`, `sigma_m`, `longest_stay_s`). One tells the operator to write longitude first, where the form wants latitude. A refusal's red notice stays after the corrected entry is saved.

**Test.** Marked, in `console/tests/open.spec.ts`.
