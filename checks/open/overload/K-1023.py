"""The coast on nodes of 1 core is about twice what they can compute, for 330 s. Then three sites in four stop.
Pictures must be on time again within a minute, whatever the finals have put off. The control has only the quarter, from the start."""
from lib import *

with Lab("coast", cores_per_node=1) as lab:
    lab.up(), lab.begin(wait=8, every=10)
    kept = lab.load(450, "--shares", 4, "--share", 0, "--consoles", "0,8,8", "--warm-up", 5)
    for share in [] if CONTROL else (1, 2, 3):
        lab.load(330, "--shares", 4, "--share", share, "--consoles", "0,0,0", name=f"share{share}")
    late = [second for second in late_seconds(lab.result(kept)) if second > 390]
end(len(late) > 8, f"{len(late)} of the seconds 391 to 450 had late pictures")
