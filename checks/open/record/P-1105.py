"""Recomputes a sector's finals from its exports, after a ship has called for help by DSC. The control has no call."""
from scene import *
s = Scene([dict(x=20000, y=3000, v=5, mmsi=235000100)], sectors=1)
s.until(10)
if not CONTROL: s.send("ais-04", calls=[dict(kind="dsc", mmsi=235000100, text="sinking")])
s.until(42)
c, d = s.c, s.c.dir
def lines(path):
    status, data = c.ask(c.nodes[0], path, within=20)
    if status != 200: raise RuntimeError(data)
    return data
scans, mail = {}, lines(f"/v1/regions/{s.regions[0]}/mail")
for l in (json.loads(l) for r in s.regions for l in lines(f"/v1/regions/{r}/reports").splitlines()):
    if l.pop("verdict") == "accepted": scans.setdefault((l.pop("logged_ms"), l.pop("site"), l.pop("time_ms")), []).append(l)
open(f"{d}/in.jsonl", "w").write("".join(json.dumps(dict(received_ms=k[0], scan=dict(site=k[1], time_ms=k[2], tracks=t))) + "\n" for k, t in sorted(scans.items())))
open(f"{d}/mail.jsonl", "wb").write(mail)
sh(c.program, "fuse", "--coast", f"{d}/coast.json", "--in", f"{d}/in.jsonl", "--out", f"{d}/out.jsonl", f"--mail={s.regions[0]}={d}/mail.jsonl", capture_output=True)
finals = [p for p in map(json.loads, open(f"{d}/out.jsonl")) if p["final"] and p["tracks"] and 15 <= s.s(p["time_ms"]) < 28]
if not finals: raise RuntimeError("fuse gave no finals")
differ = [p for p in finals if s.must("GET", f"/v1/regions/{p['region']}/pictures/{p['time_ms']}?revision=10")["digest"] != p["digest"]]
verdict(differ, f"{len(differ)} of {len(finals)} finals differ from fuse --mail; the export of mail has {len(mail.splitlines())} lines")
