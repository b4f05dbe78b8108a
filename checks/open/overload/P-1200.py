"""The coast on nodes of 4 cores. Each node in turn is killed for 8 s. No picture may be late. The control has no fault."""
from lib import *

with Lab("coast", cores_per_node=4) as lab:
    lab.up(), lab.begin(wait=8, every=10)
    load = lab.load(150, "--warm-up", 5)
    for k, node in enumerate([] if CONTROL else lab.nodes):
        lab.at(20 + 40 * k), node.kill(), lab.at(28 + 40 * k), node.start()
    late = late_seconds(lab.result(load))
end(len(late) > 0, f"{len(late)} seconds had late pictures")
