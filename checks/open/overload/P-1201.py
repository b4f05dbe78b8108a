"""The coast on nodes of 4 cores, from sites that are plain JSON clients. No picture may be late. The control has the usual sites."""
from lib import *

with Lab("coast", cores_per_node=4, least_load_cores=4) as lab:
    lab.up(), lab.begin(wait=8, every=10)
    late = late_seconds(lab.result(lab.load(90, "--warm-up", 5, *([] if CONTROL else ["--plain-sites", "2s"]))))
end(len(late) > 0, f"{len(late)} seconds had late pictures")
