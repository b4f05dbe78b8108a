# Versions: making the final a function of a set

**Outcome.** Pictures are cut on a fixed grid of the log's time, and the arithmetic gives the same bits on every processor.
Both were decided by argument before any code, and then held by tests. Nothing here was a measured trade.

## A fixed grid
The digest covers `version` and `revision`. If they counted cuts, a final's digest would depend on how its reports arrived, and "the same
digests under any order" could not hold. So cuts lie on a grid of log time, and both numbers are functions of the place in the grid. Revision 0
is cut at t + 0.1 s, revision k at t + k + 0.5 s if anything new has come, and the final is always revision 10. The price is gaps in both
sequences. (Revision k now comes from the live step at t + k + 0.1 s: see [sectors](sectors.md).) Whether a revision is due is worked out from the last second's records, so a checkpoint needs no flags for it.

## The same bits everywhere
Go fuses a·b + c into one instruction on arm64 and with GOAMD64=v3, and the result differs in the last bit. A compiler flag can forbid it, but
then a plain `go build` would make a node that disagrees. We wrap each such product in `float64()`, and a test reads the compiled code for
both targets and names any line that was missed. It has found several, mostly divisions by 2, which the compiler turns into products.

Fuzzing with accepted but absurd covariances made 20 of the first 40 seeds give a picture that was not positive definite. The fast inverse
squares the condition number, and we had loaded the diagonal before prediction, which makes a matrix far worse. It is now loaded last.
