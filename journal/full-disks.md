# How a full disk frees itself

**The problem.** Each step that frees room first wrote something: a seal, a reduced checkpoint, or a vote in the log. The log takes the last byte, so none of them could run ([H-1007, H-1010](bugs/H-1007-H-1010-a-full-disk-freed-nothing.md)).

| option | for | against |
| --- | --- | --- |
| A file in reserve, deleted when a step finds no room | the order of the steps stays | The log retries its write, and can take the room first. A disk that 0.9.0 has filled has no reserve. Each node loses that room. |
| A floor below which the log does not write | no race | Any other writer to the disk can take it. It does not help a disk that is full already. |
| **Delete first, when there is no room** | The reserve is the files that are due to go, which the log cannot take until they are gone. It works on any full disk. | Until its seal is written, the stretch counts as damaged. |

Only the third was built; the others were rejected by reasoning, and have no numbers.

**The rule** (`archive/full_disk.go`).
- A step runs in the usual order. Only after ENOSPC does `Strip` delete what the next seal will not name, and the step run again. By then the store has given back every byte, or the files have expired, so a crash loses nothing.
- If the log takes that room too, the pass goes on to the next stretch, and comes back. For the full coast each frees about 60 MB, and a seal takes some kilobytes.
- In place of votes, every node is asked for its retention of reports, of tracks and of whole stretches, and the longest counts. Stretches are counted on the disk, so a clock that leaps ages nothing.
- A log that cannot open cannot name its cluster, and so the store's folder. The spare snapshot beside it does.
