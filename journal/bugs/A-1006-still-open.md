# A-1006 A listed vessel's past is given out once the watch forgets it (open)

**Found by** a test of access, scopes and marks on real nodes.

- **Steps.** A listed patrol boat sails dark, then broadcasts under the same id, and leaves. 8,400 other ships come and go. Wait ten minutes.
- **Expected.** Its dark stage stays hidden for the 30 days of history.
- **Got.** The token gets its picture, passage and trail, which were hidden before (2 of 2; control none).
- **Cause.** `cluster/desk/facts.go:178` finds an MMSI's ids only among the shown and the last 8,192 lost.
- **Fix.** Keep each id's links and MMSIs for as long as history, and judge a past time by those.
- **Also.** Read only: a classed vessel's earlier ids, and any beyond 16.

**Test.** `checks/open/access/A-1006.py`, marked.
