# A-1005 While one sector is down, a hidden vessel's past shows in the others (open)

**Found by** a test of access, scopes and marks on real nodes.

- **Steps.** A listed boat is dark in one sector, crosses with its id, and broadcasts in the next. Kill that one's node.
- **Expected.** Still hidden, or 503.
- **Got.** 200, with its picture, passage and trail in the first sector (2 of 2; control none).
- **Cause.** `cluster/desk/facts.go:111` and `Trusts` distrust only the silent sector's own answers, though it alone knows the id.
- **Fix.** As A-1006, kept in the directory. Until then, keep a silent sector's last facts, or refuse the past.

**Test.** `checks/open/access/A-1005.py`, marked.
