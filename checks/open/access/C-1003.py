"""Two boats are lost, and one returns. Its alert must stop saying that it has not been found. There is no control."""
from lib import *


def reason(alert):
    return (alert.get("latest") or {}).get("reason") or alert["reason"]


def trial():
    c = Cluster()
    n, gone = c.nodes[0], set()
    boats = {"returns": 0, "sinks": 3000, "stays": -3000}
    for site in ("radar-1", "radar-2"):
        c.report(site, lambda _: [vessel(label, east_m, 0) for label, east_m in boats.items() if label not in gone])
    time.sleep(100)
    gone |= {"returns", "sinks"}
    need(until(lambda: len(n.alerts("?kind=lost")) == 2, 70), "they raised no alerts")

    def hers():
        return min(n.alerts("?kind=lost"), key=lambda a: off_m(a, 0, 0))
    time.sleep(25)
    gone.remove("returns")
    need(until(lambda: hers().get("ended_ms"), 120, 1), "her alert does not end")
    return "not been found" in reason(hers()), "the boat is back, and her alert says: " + reason(hers())


main(trial)
