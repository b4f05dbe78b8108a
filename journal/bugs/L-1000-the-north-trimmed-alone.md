# L-1000 The larger centre trimmed reports that the other had not stored

Found by a fault test of real nodes.

**How it showed.** In 2 + 1, the southern disk was nearly full for two minutes, and the north was then lost. The south could export none of 258 acknowledged reports.

**Cause.** The archive trimmed once most replicas had read a stretch back, and the north is most by itself. The trim drops the records from the south's log too.

**Fix.** The archive asks the roster, through `State.HistoryIsSavedOn`, before it trims and before a move ends early. A move also waits until it hears both centres.

**Test.** `TestTheLargerCentreTrimsNothingThatTheOtherHasNotStored`. The real nodes now export all 259.

**Cost.** While one centre cannot write history, the log grows in both, as beside a witness. A move of a centre's only replica ends only once its history is whole.
