# Moving logs while live

**Outcome.** Raft's membership is the only record of where a log is. Logs move by the bytes that they take, and a move waits until the history has followed.

*Written for [the first version](README.md#the-first-version). What moves now is a sector, and [our own Raft](raft.md) moves its log. The rest still stands.*

**Who decides.** An automatic balancer would move a month of history because of a busy afternoon, or a node that is
only rebooting. So moves are an administrator's commands, and only leadership, which costs nothing to move, is spread
by itself. (That was later [qualified](superseded/hot-regions.md): a node that is both heavily loaded and well above the rest was relieved unasked. [The planner](planner.md) has replaced that.)

**Where the truth is.** A table of placements in a log of its own could disagree with what Raft does. Each group's
membership is the truth instead, and beats carry it to every node. JetStream's tags can only demand what all replicas
share, so we choose three nodes by banning the rest.

**By what load.** Bytes logged a second, which every node already knows, and which grow with reports as the work of
fusion does. We have not measured how well they predict CPU. Each move is the one that most lowers the sum of squared
loads. On 40 regions, one eight times the rest, growing from 3 nodes to 8 and draining one leaves the busiest within
10% of the mean (`placement_test.go`).

**History is the hard part.** JetStream moves a log in about a second, and the log holds a minute. Three drains in a row
would leave a month of reports only on machines that are about to be wiped. So before and after each move, every
remaining replica must show as many stretches as any node has. A count needs no state, so an interrupted command can
simply run again.

`TestEveryNodeIsReplacedWhileSitesReport` replaces all three founders, one of them dead, while sites report and after
the log has been trimmed. It kills them, and finds each acknowledged report once on the new nodes. It uses two small
regions: a move at the full coast's load has not been measured.
