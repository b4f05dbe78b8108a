"""Eight ships broadcast west of a border. From second 60, a second vessel 10 km east of each uses its MMSI. `spoof` is due in 40 s.

The control has no border.
"""
from lib import *


def case(args, play):
    s = Scene(args.seed, 140)
    s.borders = () if args.control else [(0, 0, "north-south")]
    for k in range(8):
        s.add(f"west{k}", -5000, (k - 4) * 3000, 0, k % 2 * 3, mmsi=235000000 + k)
        s.add(f"east{k}", 5000, (k - 4) * 3000, 0, k % 2 * 3, mmsi=235000000 + k, span=(60, 1e9))
    for side, x in (("west", -9000), ("east", 9000)):
        s.receiver("ais-" + side, x, 0, every=lambda v, t: 6, hears=lambda v, t: v.name[:4] == side, range_m=60000)
    play(s)
    took = [min((a["second"] - 60 for a in s.raised("spoof") if abs(s.xy(a)[1] - v.start[1]) < 1400), default=math.inf) for v in s.vessels[::2]]
    return max(took) > 46, f"spoof came after {took} s, of which up to 6 pass before the first message"


main(case, __doc__)
