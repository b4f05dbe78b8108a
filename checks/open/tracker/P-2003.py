"""Twelve fast craft switch off their transponders far from a border, cross it under two radars, and sink just beyond. Each must raise `lost`.

The control has no border. `--variant SPEED` sets their speed in m/s.
"""
from lib import *


def case(args, play):
    s, speed = Scene(args.seed, 350), float(args.variant or 25)
    s.borders = () if args.control else [(0, 0, "north-south")]
    for k in range(12):
        way = (-1, 1)[k % 2]
        s.add(f"craft{k}", -way * speed * 250, (k - 6) * 2000, 90 * way % 360, speed, mmsi=235000000 + k, span=(0, 252 + 3 * k))
    for k, x in enumerate((-5000, 5000)):
        s.radar(f"radar-{k}", x, 0, sigma=8, range_m=40000)
    s.receiver("ais-1", -9000, 0, every=lambda v, t: 6, hears=lambda v, t: t < 30, range_m=60000)
    play(s)
    raised = [[a["second"] for a in s.raised("lost") if abs(s.xy(a)[1] - v.start[1]) < 500] for v in s.vessels]
    print("they sink 2, 5, ... 35 s after the border; lost alerts at", raised)
    return [] in raised, f"{raised.count([])} of 12 sunken craft raised no lost alert"


main(case, __doc__)
