"""The ocean on three nodes of 3 cores for five minutes. One is killed at second 150. No timely report may be refused. The control has no kill."""
from lib import *

with Lab("ocean", cores_per_node=3, least_load_cores=3) as lab:
    lab.up(), lab.begin(wait=9, every=10)
    load = lab.load(300, "--consoles", "0,0,0", "--warm-up", 5)
    if not CONTROL:
        lab.at(150), lab.say("n1 is killed"), lab.nodes[0].kill()
    result = lab.result(load)
end(result["timely_refused"] > 0, refused(result))
