"""Coast A feeds coast B by IVEF. All of A's sensors then fail, while its cluster and feed go on. In the control its feed is stopped too."""
from lib import *


def trial():
    site = lambda name, kind: dict(id=name, kind=kind, lat=LAT, lon=LON, range_m=40000)
    a, b = Cluster(dict(COAST, sites=[site("ais", "ais")]), "a"), Cluster(dict(COAST, sites=[site("neighbour", "ais")]), "b")
    feed = a.feed("--ivef", "127.0.0.1:8043")
    b.agent("neighbour", "--format", "ivef", "--from", "tcp://127.0.0.1:8043")
    each_second(20, lambda t: a.scan("ais", tracks=[report(f"ship{n}", *place(3000 * n, 5 * t), 0, 5, mmsi=235000001 + n) for n in range(3)]))
    need(len(b.tracks()) == 3, "the ships are not shown")
    if CONTROL:
        feed.terminate()
    until(lambda: b.alerts("blind"), 150)
    kinds = lambda c: [x["kind"] for x in c.get(f"/v1/alerts?from_ms={c.began_ms}")["alerts"]]
    need("blind" in kinds(a), "A is not blind")
    return b.state("neighbour") == "ok", f"A's alerts: {kinds(a)}; B's: {kinds(b)}, its site is {b.state('neighbour')}, with {len(b.tracks())} tracks; warnings: {len(warnings_of('neighbour'))}"


main(trial)
