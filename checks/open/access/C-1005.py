"""A vessel makes 12 knots where 6 are allowed, and slows to 5. Its alert must not say that 5 are over the limit. In the control it keeps its speed."""
from lib import *


def reason(alert):
    return (alert.get("latest") or {}).get("reason") or alert["reason"]


def trial():
    c = Cluster()
    n, began, fast, slow = c.nodes[0], time.time() - BEGAN, 6.2, 6.2 if CONTROL else 2.6
    n.must("PUT", "/v1/zones/slow", {"polygon": square(-4000, -4000, 4000, 4000), "entry": "none", "most_knots": 6})

    def sail(s):
        s -= began
        return [vessel("f", fast * min(s, 40) + slow * max(s - 40, 0), 0, fast if s < 40 else slow)]
    c.report("radar-1", sail), c.report("radar-2", sail)
    need(until(lambda: n.alerts("?kind=zone"), 38), "the speeding raised no alert")
    untrue = until(lambda: any(f" {knots} knots, over" in reason(a) for a in n.alerts("?kind=zone") for knots in range(7)), 120, 1)
    return untrue, str([reason(a) for a in n.alerts("?kind=zone")])


main(trial)
