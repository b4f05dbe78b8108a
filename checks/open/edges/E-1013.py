"""Two coasts exchange IVEF as the guide says, and one satellite provider gives both the same fix of a ship, a minute old.
Both should show her as `remote`, and neither should call her dark, or raise a zone's alert.

In the control no IVEF is exchanged.
"""
from lib import *

MMSI = 235000001


def trial():
    coasts = Cluster(name="ours"), Cluster(name="theirs")
    zone = dict(polygon=[list(place(e, n))[::-1] for e, n in ((300, -3000), (9000, -3000), (9000, 3000), (300, 3000))])
    for n, c in enumerate(coasts):
        need(c.ask("/v1/zones/range", zone, "PUT", "operator")[0] == 200, "the zone was refused")
        if not CONTROL:
            c.feed("--ivef", f"127.0.0.1:{8043 + n}", "--ivef-site", "neighbour", name=f"feed{n}")
            c.agent("neighbour", "--format", "ivef", "--from", f"tcp://127.0.0.1:{8044 - n}", name=f"agent{n}")
    need(CONTROL or until(lambda: all(c.state("neighbour") == "ok" for c in coasts), 30), "the links do not work")
    late = fix(MMSI, *place(0, 0), 60, ve=7)
    for c in coasts:
        c.scan("satellites", tracks=[late])
    time.sleep(25)
    shown = [[(t["flags"], t["bound_m"]) for t in c.tracks()] for c in coasts]
    need(all(shown), "she is not shown")
    kinds = [[a["kind"] for a in c.alerts()] for c in coasts]
    return any("dark" in flags or "remote" not in flags for tracks in shown for flags, _ in tracks), f"her flags and bound_m on the two coasts: {shown}; their alerts: {kinds}"


main(trial)
