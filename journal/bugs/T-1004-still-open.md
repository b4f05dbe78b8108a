# T-1004 A slow approach raises no `rendezvous` (open)

**Found by** scenes played through `coastpic fuse` and a real node.

- **Steps.** a craft covers its last 450 m to a lone stopped ship at 2.5 knots, and lies beside it for four minutes.
- **Expected.** an alert after two. The only listed exception is a third vessel.
- **Got.** none (5 of 5; old too). Control (5 knots): raised.
- **Cause.** `alerts/detect/rendezvous.go:93` wants one of them to have made 3 knots in the last five minutes.
- **Fix.** ask whether the two were apart, and not how fast they came.

**Test.** `checks/open/tracker/T-1004.py`, marked.
