"""T-1004: a vessel that makes its last five minutes at under 3 knots raises no `rendezvous`.

A craft slows from 10 knots to 2.5, covers the last 450 m to a lone stopped ship, and lies beside it for four minutes.
The control's craft covers them at 5 knots. Two radars and a receiver see both.
"""
from lib import *


def case(args, play):
    s, mps = Scene(args.seed, 680), 2.6 if args.control else 1.3
    runner = s.add("runner", 0, 0, 90, 5, [(60, 90, mps), (80 + round(450 / mps), 90, 0)], mmsi=235000002, length=20, status=0)
    s.add("mother", runner.rows[-1, 0], 25, 90, 0, mmsi=235000001, length=60, status=0)
    s.receiver("ais-1", 0, -3000)
    s.radar("radar-1", -3000, -3000, sigma=8, q=0.02)
    s.radar("radar-2", 3000, -3000, sigma=8, q=0.02)
    if len(play(s)[660]) != 2:
        raise RuntimeError("the two are not shown")
    return not s.raised("rendezvous"), f"after an approach at {mps / KNOT:.1f} knots, they lay together for minutes; rendezvous alerts: {len(s.raised('rendezvous'))}"


main(case, __doc__)
