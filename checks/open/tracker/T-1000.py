"""T-1000: a craft that turns between two broadcasts crosses a zone's line, and raises no alert.

Thirty class B craft (a fix each 30 s, which the receiver reckons on each 5 s, as the agent does) run at 12 knots, 72 m off a line.
Each then turns across it at 6 degrees a second. The control's craft turn 400 m off, and so cross on a straight course.
--variant strip: a zone 40 m wide that nobody may enter, in place of the line.
"""
from lib import *


def case(args, play):
    s, off = Scene(args.seed, 250), 400 if args.control else 72
    craft = [s.add(f"craft-{k}", 1500 * (k - 15) - 6 * (90 + k), -off, 90, 6, [(90 + k, 0, 6)], mmsi=235000001 + k, turn=6) for k in range(30)]
    s.receiver("ais-1", 0, -3000, every=lambda v, t: 30, reckon=5, sigma=10, speed_sigma=0.3, range_m=40000)
    if args.variant == "strip":
        s.zone("cable", [(-30000, 0), (30000, 0), (30000, 40), (-30000, 40)], entry="any")
    else:
        s.zone("border", [(-30000, -900), (30000, -900), (30000, 900), (-30000, 900)], [(2900 * k, 0) for k in range(-10, 11)], entry="none")
    last = play(s)[240]
    beyond = [t for t in last if s.xy(t)[1] > 200]
    if len(beyond) != len(craft):
        raise RuntimeError(f"{len(beyond)} craft are shown beyond the line")
    alerted = {a["reason"].split()[0] for a in s.raised("zone")}
    return len(alerted) < len(craft), f"{len(craft)} craft crossed and are shown beyond; {len(craft) - len(alerted)} raised no zone alert"


main(case, __doc__)
