"""Six broadcasting ships sink 150 m before a border, under two radars. Each must keep an open `lost` alert.

The control has no border.
"""
from lib import *


def case(args, play):
    s = Scene(args.seed, 240)
    s.borders = () if args.control else [(0, 0, "north-south")]
    for k in range(6):
        way, speed = (-1, 1)[k % 2], (3, 5, 7)[k % 3]
        s.add(f"ship{k}", -way * (110 * speed + 150), (k - 3) * 2000, 90 * way % 360, speed, mmsi=235000000 + k, length=40, span=(0, 110))
    for k, x in enumerate((-5000, 5000)):
        s.radar(f"radar-{k}", x, 0, sigma=8, range_m=40000)
    s.receiver("ais-1", -9000, 0, every=lambda v, t: 6, range_m=60000)
    play(s)
    forgotten = 0
    for v in s.vessels:
        alerts = [a for a in s.raised("lost") if abs(s.xy(a)[1] - v.start[1]) < 500]
        print(v.name, "sank at 110; lost alerts:", [(a["second"], a.get("ended_ms") and (a["ended_ms"] - s.epoch_ms) / 1000) for a in alerts])
        forgotten += all(a.get("ended_ms") for a in alerts)
    if args.live:
        print("/v1/lost:", json.dumps(s.lost)[:1500])
    return forgotten, f"{forgotten} of 6 sunken ships have no open lost alert, 130 s later"


main(case, __doc__)
