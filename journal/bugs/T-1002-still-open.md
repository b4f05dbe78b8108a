# T-1002 One lost broadcast takes an anchored ship out of `collision` (open)

**Found by** scenes played through `coastpic fuse` and a real node.

- **Steps.** a receiver passes on each message, beyond radar. A tanker at anchor sends every 3 minutes, and one message is lost. A ferry runs into it at 16 knots, 80 s later.
- **Expected.** an alert. The tanker is shown within 20 m of its place, with about the sigma that it has in the control (58 m for 53).
- **Got.** none (5 of 5; old too). Control: 45 s of warning.
- **Cause.** a broadcast is `coasting` from 162 s, and `alerts/detect/scene.go:156` takes any such track for "maybe no vessel". No guide lists that exception.
- **Fix.** let a named track count while it is shown. Its ellipse already lowers the chance.
- **Also (read).** zones, `anchor` and `rendezvous` pause likewise. The agent's reckoning should shorten the hole to about 18 s.

**Test.** `checks/open/tracker/T-1002.py`, marked.
