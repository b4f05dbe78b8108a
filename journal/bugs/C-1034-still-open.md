# C-1034 The console loses or misstates an operator's work (open)

**Found by** using the console in a browser, as an operator would.

- **Steps.** Post two bearings 8 s late. Replay "as shown then", just before they came.
- **Expected.** None.
- **Got.** Both, and their crossing. `questionOfBearings` sends no revision. Cameras' bearings never show in a replay on a coast with no finder.

**Test.** None yet.
