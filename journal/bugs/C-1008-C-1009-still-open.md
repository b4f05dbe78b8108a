# C-1008, C-1009 The console loses or misstates an operator's work (open)

**Found by** using the console in a browser, as an operator would.

## C-1008

- **Steps.** A opens a list, and goes to another tab. B adds a ship. A saves.
- **Expected.** A is told, as for notes and zones.
- **Got.** B's ship is dropped in silence. The write names no version.

**Test.** Marked, in `console/tests/open.spec.ts`.

## C-1009

- **Steps.** Rename a list.
- **Expected.** One list.
- **Got.** Two. A ship that was taken off still alerts from the old one.

**Test.** Marked, in `console/tests/open.spec.ts`.
