"""The scenario `borders` (three sectors) runs for 75 s. Its history must take about the 38 bytes a report that the guides say to allow.

The control is the same coast and load on one sector. The bug shows from twice that.
"""
import lib
import re
from lib import *


def trial():
    words = ("--scenario", "borders", "--seconds", 75)
    code, text = run("simulate", *words, "--no-truth", "--out", lib.HOME / "sim")
    reports, coast = int(need(re.search(r"(\d+) reports", text), text)[1]), json.loads((lib.HOME / "sim/coast.json").read_text())
    if CONTROL:
        del coast["borders"]
    c = Cluster(["n1"], coast).up()
    code, text = c.command("status")
    code, text = run("load", "--cluster", c.dir / "cluster.json", *words, "--consoles", "0,0,1", timeout=200)
    time.sleep(50)  # until the last stretch is written
    sizes = {}
    for f in (c.nodes[0].data / "history").rglob("*.parquet"):
        kind = "tracks" if f.parent.name == "tracks" else "records"
        sizes[kind] = sizes.get(kind, 0) + f.stat().st_size
    accepted = sum(s["counts"]["accepted"] for s in c.nodes[0].must("GET", "/v1/sites")["sites"])
    need(accepted > reports * .8, text)
    each = sum(sizes.values()) / reports
    return each > 2 * 38, f"history takes {each:.0f} bytes a report, without its snapshots ({reports} reports; {sizes})"


own_network()
main(trial)
