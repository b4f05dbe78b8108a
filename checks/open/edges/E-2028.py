"""Two coasts feed each other by CAT062. Two dark boats sail 2 km apart under four of A's radars, and one sinks after 100 s. In the control B does not feed A.
With --ivef they use IVEF, with --ivef-site. With --apart the other boat is 24 km away."""
import random

from lib import *

IVEF = "--ivef" in sys.argv


def trial():
    site = lambda name, east=0: dict(id=name, kind="ais" if IVEF and name == "neighbour" else "radar", lat=LAT, lon=place(east, 0)[1], range_m=40000)
    a = Cluster(dict(COAST, sites=[site("one"), site("two", 9000), site("three", -7000), site("four", 15000)] + [site("neighbour", -15000)] * (not CONTROL)), "a")
    b = Cluster(dict(COAST, sites=[site("neighbour", -15000)]), "b")
    for sender, reader, port in [(a, b, 8600)] + [(b, a, 8601)] * (not CONTROL):
        if IVEF:
            sender.feed("--ivef", f"127.0.0.1:{port}", *["--ivef-site", "neighbour"] * (not CONTROL), name=f"feed{port}")
            reader.agent("neighbour", "--format", "ivef", "--from", f"tcp://127.0.0.1:{port}", name=f"agent{port}")
            continue
        sender.feed("--cat062-to", f"127.0.0.1:{port}", name=f"feed{port}")
        reader.agent("neighbour", "--format", "asterix", "--from", f"udp://127.0.0.1:{port}", name=f"agent{port}")
    noise, seen = lambda: random.gauss(0, 8), []

    def work(t):
        for name in ("one", "two", "three", "four"):
            a.scan(name, tracks=[report(label, *place(east + noise(), 3000 + 5 * t + noise()), 0, 5) for label, east in [("afloat", -20000 if "--apart" in sys.argv else 2000), ("sinks", 4000)][:1 + (t < 100)]])
        if t > 100:
            seen.append((a.tracks(), b.tracks()))
            if "-v" in sys.argv and round(t) % 3 == 0 and t < 150:
                for tracks in seen[-1]:
                    print(round(t), [(k.get("id"), round((k["lon"] - LON) * 70950), round(sigma(k)), (k["time_ms"] - k["seen_ms"]) // 1000, k.get("was"), k.get("flags"), len(k.get("sources", []))) for k in tracks])
    each_second(180, work)
    lost = [len(c.alerts("lost")) for c in (a, b)]
    widest = [round(max(sigma(t) for both in seen for t in both[n])) for n in (0, 1)]
    return not lost[0] or widest[0] > 1000, f"`lost` alerts on A and B: {lost}; merged into the survivor: {any(t.get('was') for both in seen for t in both[0])}; widest sigmas {widest}; other alerts {[x['kind'] for x in a.alerts()]}, {[x['kind'] for x in b.alerts()]}"


main(trial)
