"""A hidden dark boat is unseen for two minutes, turns meanwhile, and returns under new labels. A scope that hides it must not see it. In the control it stays in sight."""
from lib import *


def trial():
    c = Cluster()
    n, boat = c.nodes[0], [lambda s: vessel("before", 3 * s, 0, 3)]
    for site in ("radar-1", "radar-2"):
        c.report(site, lambda s: [vessel("other", -8000, 0)] + [sail(s) for sail in boat])
    time.sleep(30)
    n.must("PUT", f"/v1/tracks/{need(n.labelled('before'), 'it is not shown')['id']}/class", {"identity": "own"})
    token = c.scoped(hide=["own"])
    need(until(lambda: len(n.tracks(token)) == 1, 20), "the token does not see just the other boat")
    if not CONTROL:
        lost_s = time.time() - BEGAN
        boat.clear()
        time.sleep(120)
        boat.append(lambda s: vessel("after", 3 * lost_s, 12 * (s - lost_s), 0, 12))
    time.sleep(30)
    need(len(n.tracks()) == 2, "it has not returned")
    seen = len(n.tracks(token))
    return seen > 1, f"the token sees {seen} tracks, where one vessel is not hidden"


main(trial)
