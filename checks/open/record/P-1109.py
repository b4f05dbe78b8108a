"""Three sectors on three nodes. One node at a time is killed, just after a whole second. The control kills it 0.4 s later in the second."""
from scene import *
s = Scene([dict(x=b + (-1)**i * (150 + 75 * i), y=1000 + 150 * i, v=-5 * (-1)**i) for i in range(6) for b in (15000, 30000)], sectors=3)
s.until(20)
for turn in range(10):
    if not s.c.await_ready(60): raise RuntimeError("not ready")
    sectors = [(x["leader"], [h["node"] for h in x["heard"] if h["phase"] == "current"]) for x in s.c.get("/v1/status")["sectors"]]
    victim = next((current[0] for leader, current in sectors if current and leader not in current), sectors[turn % 3][0])
    second = s.s(now()) + 2
    s.until(second + (.4 if CONTROL else .015))
    s.c.fault("kill", [s.c.named(victim)], 3)
    s.until(second + 18)
    finals = [s.must("GET", f"/v1/regions/{r}/pictures/{s.start + (second + 4) * 1000}?revision=10") for r in s.regions]
    if any(p.get("missed_ms") for p in finals):
        s.until(second + 75)
        p = [s.must("GET", f"/v1/regions/{r}/pictures/{s.start + (second + 60) * 1000}?revision=10") for r in s.regions]
        verdict(True, f"kill {turn + 1}, of {victim} alone: a minute later the finals say unheard {[x.get('unheard') for x in p]}, and missed_ms of second {s.s(max(x.get('missed_ms', 0) for x in p))}")
verdict(False, "after 10 kills no final says missed_ms")
