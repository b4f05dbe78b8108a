"""T-1002: after one lost broadcast, a ship at anchor is left out of `collision` for three minutes.

A receiver passes on each message as it comes. A tanker at anchor broadcasts every 3 minutes, and its second message is lost.
A ferry runs into it at 16 knots, 80 s later. The control's message is heard.
"""
from lib import *


def case(args, play):
    s, touch = Scene(args.seed, 270), 260
    tanker = s.add("tanker", 0, 0, 0, 0, mmsi=235000001, length=200, status=1)
    ferry = s.add("ferry", -65 - 8 * touch, 0, 90, 8, mmsi=235000002, length=100, status=0)
    s.site("ais-1", 0, -3000)
    for t in range(s.seconds):
        heard = [ferry] * (t % 6 == 0) + [tanker] * (t == 0 or t == 180 and args.control)
        s.send("ais-1", t, [s.fix(v, t, 5, 0.05) for v in heard])
    shown, = [t for t in play(s)[touch - 40] if t["mmsi"] == tanker.mmsi]
    ahead = [round(touch - a["second"]) for a in s.raised("collision")]
    return max(ahead, default=0) < 20, (f"the tanker is shown {s.error(shown, tanker, touch - 40)[0]:.0f} m from its place, sigma {shown['cov'][4] ** 0.5:.0f} m, "
                                        f"flags {shown.get('flags')}; seconds of warning: {ahead or 'no alert'}")


main(case, __doc__)
