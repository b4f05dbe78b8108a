# E-2363 The checker believed any newer `seen_ms` once it had missed a final

**Found by** reading the checker after it had learned of live fixes (E-1009).

**How it showed.** A final that was not seen may have had a live track. So a remote vessel's `seen_ms` could be any time between its newest fix and that second, even if nothing but late fixes had told of it. A picture that gave a fix's arrival for its time would have passed every run with a fault.

**Fix.** That holds only for an MMSI that some site has reported live.

**Test.** `TestOnlyAVesselThatWasReportedLiveMayBeNewerThanItsFix`.

**Cost.** The checker keeps a set of MMSIs.
