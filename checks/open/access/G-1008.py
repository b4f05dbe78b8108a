"""Each of 300 ships broadcasts every 10 s. History must take about the 38 bytes a report that docs/sizing.md allows: the bug shows from twice that. There is no control."""
from lib import *


def trial():
    c = Cluster()
    n = c.nodes[0]
    over = c.report("ais-1", lambda s: [vessel(k, 1000 * (k % 20 - 10) + 4 * s, 1000 * (k // 20 - 7), 4, mmsi=235000001 + k) for k in range(int(s) % 10, 300, 10)])
    time.sleep(90)
    over.set()
    time.sleep(40)
    reports = sum(s["counts"]["accepted"] for s in n.must("GET", "/v1/sites")["sites"])
    need(reports > 2000, "too few reports were accepted")
    each = sum(f.stat().st_size for f in (n.folder / "data/history").rglob("*.parquet")) / reports
    need(each, "no history was written")
    return each > 2 * 38, f"history takes {each:.0f} bytes a report, without its snapshots"


main(trial)
