# P-7 In three fault runs on a busy machine, the nodes did not find each other again (open)

**How it showed.** TLS handshakes between the nodes kept timing out until the load ended, and pictures stopped for up to 151 s. No acknowledged report was lost.
[The list of promises](../../docs/promise-list.md#three-runs-did-not-recover) has the runs. The same seeds had recovered at bd2a8d3.

**Cause.** Not proved. The machine's load was 60 to 220, and stalls of separate clusters began and ended together. That points at the fault runs' own proxy, which reads the whole machine's list of sockets
for each connection. But nodes that are short of cores may do the same by themselves.

**What was tried.** No fix. At aa52a34, on a quieter machine, the runs of seeds 2951 and 2971 recovered from all of their 12 and 25 faults. That does not undo the failures.

**Test.** None, since it cannot yet be brought about at will.
