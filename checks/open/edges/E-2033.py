"""Two coasts feed each other by CAT062. A has one dark boat. An operator enters a manual track 3 km from it, and a satellite fixes a ship 20 s ago. In the control B does not feed A."""
import random

from lib import *


def trial():
    site = lambda name: dict(id=name, kind="radar", lat=LAT, lon=LON, range_m=40000)
    a = Cluster(dict(COAST, sites=[site("radar"), dict(id="satellites", kind="remote")] + [site("neighbour")] * (not CONTROL)), "a")
    b = Cluster(dict(COAST, sites=[site("neighbour")]), "b")
    for sender, reader, port in [(a, b, 8600)] + [(b, a, 8601)] * (not CONTROL):
        sender.feed("--cat062-to", f"127.0.0.1:{port}", name=f"feed{port}")
        reader.agent("neighbour", "--format", "asterix", "--from", f"udp://127.0.0.1:{port}", name=f"agent{port}")
    noise, ghosts, boat, heirs = lambda: random.gauss(0, 8), dict(manual=0, remote=0), set(), set()

    def work(t):
        a.scan("radar", tracks=[report("boat", *place(2000 + noise(), 5 * t + noise()), 0, 5)])
        if round(t) == 15:
            boat.update(k["id"] for k in a.tracks())
            need(a.ask("/v1/tracks", dict(zip(("lat", "lon"), place(5000, 0)), sigma_m=500))[0] < 300, "no manual track")
            need(a.scan("satellites", tracks=[fix(235000009, *place(20000, 0), 20, ve=5)])[0] == 200, "no fix")
        for k in a.tracks() if t > 15 else []:
            if not {"manual", "remote"} & set(k.get("flags", [])) and metres(k, *place(2000, 5 * t)) > 1000:
                ghosts["remote" if metres(k, *place(20000, 0)) < 5000 else "manual"] += 1
                heirs.update(boat & {k["id"], *k.get("was", [])})
    each_second(60, work)
    return any(ghosts.values()), f"seconds of 45 in which A shows a second, live track for them: {ghosts}; one has the real boat's id, or has it in `was`: {bool(heirs)}"


main(trial)
