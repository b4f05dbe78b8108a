"""Vessels sail west over a border, a zone's line and a narrow zone, while the western sector is down for 22 s. The control has no fault."""
from scene import *
def zone(id, west, east, **rules): return dict(id=id, polygon=[lonlat(x, y) for x, y in ((west, 300), (east, 300), (east, 9500), (west, 9500))], **rules)
vessels = [dict(x=30000 + 5 * t, y=1000 + 300 * i, v=-5, mmsi=(235000100 + i) * (i % 2)) for i, t in enumerate(range(40, 60))]
s = Scene(vessels, nodes=6, zones=[zone("line", 29870, 30070, entry="none", line=[lonlat(29960, 310), lonlat(29960, 9490)]), zone("narrow", 29940, 29970)])
s.until(30)
west, east = (x["replicas"] for x in s.c.get("/v1/status")["sectors"])
if len(victims := [s.c.named(n) for n in west if n not in east][:2]) < 2: raise RuntimeError("the sectors share nodes")
s.until(40)
if not CONTROL: s.c.fault("kill", victims, 22)
s.until(120)
alerts = s.alerts("zone")
missed = {z: [i for i, v in enumerate(vessels) if not any(a["zone"] == z and abs((a["lat"] - LAT) * NORTH_M - v["y"]) < 100 for a in alerts)] for z in ("line", "narrow")}
for i in missed["line"][:2]: print(i, "was past the line at second", (vessels[i]["x"] - 29960) // 5, [(t, [(x["region"], x["id"]) for r in s.regions[2:4] for x in [dict(y, region=r) for y in s.ask("GET", f"/v1/regions/{r}/pictures/{s.start + t * 1000}?revision=0")[1].get("tracks", [])] if x["sources"][0]["label"] == f"v{i}"]) for t in range(42, 72, 2)])
verdict(any(missed.values()), f"of {len(vessels)} vessels, {len(missed['line'])} crossed the line and {len(missed['narrow'])} the zone with no alert: {missed}")
