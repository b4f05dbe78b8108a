"""Usage: K-1005.py PROGRAM [--control]

The nodes' disks are copied, and the cluster goes on. A trial is then started from the copies, with a short retention.
It must leave the cluster's history in the store alone. In the control the trial keeps the usual retention."""
from lib import *


def case(program, control):
    store = Store()
    c = Cluster(program, settings=store.setting()).begin()
    Sites(c, vessels=2)
    kept = wait(lambda: list(store.dir.rglob("*.parquet")), 400, "history to reach the store")
    c.stop(*c.names)
    for n in c.names:
        shutil.copytree(c.data(n), c.home / f"image-{n}", ignore=shutil.ignore_patterns("*.sock"))
    c.start(*c.names), c.ready()
    time.sleep(90)
    c.stop(*c.names)  # only so that the trial can have its ports
    for n in c.names:
        shutil.rmtree(c.data(n))
        (c.home / f"image-{n}").rename(c.data(n))
    if not control:
        c.setting("retention_days: 0.001\n")
    c.start(*c.names), c.ready()
    if gone := wait(lambda: [path.name for path in kept if not path.exists()], 300):
        return f"the trial has deleted the cluster's {gone}"


main(case)
