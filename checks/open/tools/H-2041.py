"""Usage: H-2041.py PROGRAM [--control]

Five nodes carry two sectors, and each backs up by its own timer. The last runs of the remote site's home are 45 s after the
other sector's. After a restore, every late fix that the cluster exports as accepted must be shown.
In the control all five back up at the later time. It takes two and a half minutes."""
from lib import *


def case(program, control):
    file = coast(2)
    file["sites"].append({"id": "satellites", "kind": "remote"})
    c = Cluster(program, file, nodes=5).begin()
    sites, began, backup = Sites(c, vessels=2), now(), c.home / "backup"
    west, east = (set(r["replicas"]) for r in c.json("/v1/regions")["regions"])  # a remote site's home is the east
    time.sleep(20)
    c.backup(backup)
    for i in range(45):
        sites.send({"site": "satellites", "time_ms": now(), "tracks": [report(f"f{i}", 50.55, -1.65 + .005 * i, sigma=50, mmsi=235900000 + i, fix_ms=now() - 60000)]})
        time.sleep(1)
    shown = lambda: {t["mmsi"] for t in c.tracks() if "remote" in t["flags"]}
    if len(shown()) != 45:
        raise SetUp("not every fix was shown at first")
    if any(code for code, _ in c.backup(backup, *([] if control else east - west)) + [run(program, "verify", "--coast", c.coast, "--dir", backup)] + c.restore(backup)):
        raise SetUp("the backup or the restore failed")
    c.start(*c.names)
    c.ready()
    time.sleep(40)
    lines = [json.loads(line) for r in c.regions() for line in c.insist(f"/v1/regions/{r}/reports?from_ms={began}&to_ms={now()}")[1].splitlines()]
    kept = {line["mmsi"] for line in lines if line.get("site") == "satellites" and line["verdict"] == "accepted"}
    if len(kept) < 20:
        raise SetUp("the backup has too few fixes")
    if lacking := kept - shown():
        return f"of {len(kept)} accepted fixes that the restored cluster exports, {len(lacking)} vessels are in no picture"


main(case)
