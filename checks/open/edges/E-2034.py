"""A feeds B by CAT062, as neighbours.md says. A dark boat that only B's two radars see sinks after 100 s. In the control B has no such neighbour."""
import random

from lib import *


def trial():
    site = lambda name: dict(id=name, kind="radar", lat=LAT, lon=LON, range_m=40000)
    b = Cluster(dict(COAST, sites=[site("radar"), dict(site("second"), lon=place(9000, 0)[1])] + [dict(site("neighbour"), lon=place(-15000, 0)[1])] * (not CONTROL)), "b")
    if not CONTROL:
        a = Cluster(dict(COAST, sites=[site("radar")]), "a")
        a.feed("--cat062-to", "127.0.0.1:8600")
        b.agent("neighbour", "--format", "asterix", "--from", "udp://127.0.0.1:8600")
    noise, last = lambda: random.gauss(0, 8), []

    def work(t):
        boat = lambda east: report(f"boat{east}", *place(east + noise(), 3000 + 5 * t + noise()), 0, 5)
        CONTROL or a.scan("radar", tracks=[boat(-9000)])
        for name in ("radar", "second"):
            b.scan(name, tracks=[boat(-9000)] + [boat(4000)] * (t < 100))
        if round(t) == 98:
            last.extend((round(k["existence"], 2), k.get("flags")) for k in b.tracks() if k["lon"] > LON)
    each_second(160, work)
    return not b.alerts("lost"), f"{len(b.alerts('lost'))} `lost` alerts; before she sank: {last}"


main(trial)
