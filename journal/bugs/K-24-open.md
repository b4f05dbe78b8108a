# K-24 An outage takes a node's memory (open)

**Found by** `make outages`, and profiled by an independent audit: 5.1 GiB, for a limit of 4.

**Cause.** Up to 90 s of overtaken finals are queued. Each kept its reports and the watch's memory, and each fifth a live memory.

**Tried.** Those that end no round now keep only what their notices need of the watch. The others keep the live memory encoded.
On `fifty`, with 60 finals queued, the heap grew from 164 to 520 MiB before, and to 418 after. That costs one encoding of the live memory every 5 s while finals are overtaken.

The reports are 188 MiB of the rest. To leave those in the log, and read them again for each final, was not built.
`make outages` was begun and given up, since the machine's load was over 700. So the limit may still be broken.

**Tests.** `TestOnlyTheOvertakenFinalsThatEndRoundsKeepTheWatchsMemory` passes. `TestOvertakenFinalsDoNotDoubleASectorsMemory` is marked.
