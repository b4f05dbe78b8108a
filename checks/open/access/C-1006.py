"""A stay of over a minute raises its alert. The zone then allows two hours, so the alert must end. In the control the zone is removed."""
from lib import *


def trial():
    c = Cluster()
    n, zone = c.nodes[0], {"polygon": square(-4000, -4000, 4000, 4000), "entry": "none"}
    n.must("PUT", "/v1/zones/roads", zone | {"longest_stay_s": 60})
    for site in ("radar-1", "radar-2"):
        c.report(site, lambda _: [vessel("f", 0, 0)])
    need(until(lambda: n.alerts("?kind=zone"), 120), "the stay raised no alert")
    n.must("DELETE", "/v1/zones/roads") if CONTROL else n.must("PUT", "/v1/zones/roads", zone | {"longest_stay_s": 7200})
    ended = until(lambda: all(a.get("ended_ms") for a in n.alerts("?kind=zone")), 90, 1)
    return not ended, f"the alert has {'' if ended else 'not '}ended: {[a['reason'] for a in n.alerts('?kind=zone')]}"


main(trial)
