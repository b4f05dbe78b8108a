"""36 dark boats each come alongside a stopped ship that lies within 25 m of a border, stay for 160 s, and leave. Each must raise `rendezvous`.

The control has no border.
"""
from lib import *

PAIRS = 36


def case(args, play):
    s = Scene(args.seed, 290)
    s.borders = () if args.control else [(0, 0, "north-south")]
    for k in range(PAIRS):
        x, y = 2 + k % 12 * 2, (k - PAIRS // 2) * 1300
        s.add(f"mother{k}", x, y, 270, 0, mmsi=235000000 + k, length=30)
        s.add(f"boat{k}", x + 5 * 60 + 102, y, 270, 5, orders=[(60, 270, 0), (245, 30, 6)], turn=6)
    for k, x in enumerate((-5000, 5000)):
        s.radar(f"radar-{k}", x, 0, range_m=40000)
    s.receiver("ais-1", -9000, 0, every=lambda v, t: 6, range_m=60000)
    play(s)
    raised = [[a["second"] for a in s.raised("rendezvous") if abs(s.xy(a)[1] - v.start[1]) < 500] for v in s.vessels[::2]]
    print("they are together from second 85 to 245; alerts at", raised)
    return [] in raised, f"{raised.count([])} of {PAIRS} meetings of 160 s raised no rendezvous alert"


main(case, __doc__)
