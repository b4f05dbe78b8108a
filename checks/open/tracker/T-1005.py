"""T-1005: the fastest craft never breach a zone's speed limit.

Six craft run through a zone of 10 knots at 25 to 40, for four minutes, beyond radar. Each states its speed to 0.2 knots, every 30 s (class B).
The control's broadcast every 2 s. --variant reckoned: the receiver reckons each fix on every 5 s, with the agent's sigmas, and the craft make 30 to 45 knots.
"""
from lib import *


def case(args, play):
    s, reckoned = Scene(args.seed, 240), args.variant == "reckoned"
    knots = [5 * reckoned + 25 + 3 * k for k in range(6)]
    for k, speed in enumerate(knots):
        s.add(f"craft-{speed}", -3000, 1500 * (k - 3), 90, speed * KNOT, mmsi=235000001 + k)
    s.receiver("ais-1", 0, -3000, every=lambda v, t: 2 if args.control else 30, reckon=5 * reckoned, sigma=10, speed_sigma=0.3 if reckoned else 0.1)
    s.zone("harbour", [(-9000, -9000), (9000, -9000), (9000, 9000), (-9000, 9000)], entry="none", most_knots=10)
    if len(play(s)[230]) != len(knots):
        raise RuntimeError("the craft are not shown")
    alerted = {a["reason"].split()[0] for a in s.raised("zone")}
    missed = [speed for speed in knots if f"CRAFT-{speed}" not in alerted]
    return bool(missed), f"in a zone of 10 knots, {len(missed)} of {len(knots)} craft raised no alert in four minutes; their knots: {missed}"


main(case, __doc__)
