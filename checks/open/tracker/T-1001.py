"""T-1001: two ships that each make under 3 knots never raise `collision`, however they meet.

Two ships of 200 m meet head on at 2.5 knots each, seen by two radars and a receiver.
The control's close as fast, at 3.5 and 1.5 knots. --variant drift: one drifts at 2.5 knots onto one at anchor (control: 3.5).
"""
from lib import *


def case(args, play):
    s, touch = Scene(args.seed, 170), 150
    first, second = (1.8, 0.8) if args.control else (1.3, 1.3)
    if args.variant == "drift":
        second = 0
    s.add("bulker", -200 - (first + second) * touch, 0, 90, first, mmsi=235000001, length=200, status=0)
    s.add("tanker", 0, 0, 270, second, mmsi=235000002, length=200, status=0 if second else 1)
    s.receiver("ais-1", 0, -3000)
    s.radar("radar-1", -3000, -3000, sigma=10, q=0.005)
    s.radar("radar-2", 3000, -3000, sigma=10, q=0.005)
    if len(play(s)[touch - 30]) != 2:
        raise RuntimeError("the two ships are not shown")
    ahead = [round(touch - a["second"]) for a in s.raised("collision")]
    return max(ahead, default=0) < 20, f"closing at {(first + second) / KNOT:.1f} knots, the hulls touch; seconds of warning: {ahead or 'no alert'}"


main(case, __doc__)
