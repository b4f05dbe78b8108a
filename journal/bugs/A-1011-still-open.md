# A-1011 An undo, or writes at one moment, pass the limits on marks (open)

**Found by** a test of access, scopes and marks on real nodes.

- **Steps.** Make 32 lists, delete one, add another, and undo the deletion.
- **Expected.** 400, as for zones and notes.
- **Got.** 200, and 33 lists (2 of 2; control 32).
- **Cause.** `cluster/desk/write.go:300` counts only notes and zones.
- **Fix.** Check `marks.Most` in the directory, as it takes an entry.
- **Also.** 45 lists that were written at once were all saved, as were 1,027 manual tracks (ran once; `cluster/desk/write_marks.go:16`).

**Test.** `checks/open/access/A-1011.py`, marked.
