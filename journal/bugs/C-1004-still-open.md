# C-1004 The console loses or misstates an operator's work (open)

**Found by** using the console in a browser, as an operator would.

- **Steps.** Cut the answer to "Enter it". Press "Send it again", and then "Enter it", since the form still asks for that.
- **Expected.** One track.
- **Got.** Two tracks and two emergencies. "Save" after an outage logs a note twice.

**Test.** Marked, in `console/tests/open.spec.ts`.
