# C-1011 A scoped token sees a hidden vessel (open)

**Found by** using the console in a browser, as an operator would.

- **Steps.** Under a scoped token, select a ship and draw its trail. An operator classes it `own`.
- **Expected.** It is hidden "with its past".
- **Got.** Its name, MMSI, position and trail stay until a reload.

**Test.** Marked, in `console/tests/open.spec.ts`.
