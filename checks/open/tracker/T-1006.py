"""T-1006: a ship's broadcast "stops" under four radars while its hull sails on, and often nothing is raised or disputed.

A ship of 40 m makes 10 knots. From 100 s its broadcast slows to a halt in 25 s, and stays there. The radars go on following the hull.
Eight such scenes are played. The control's ship makes 4 knots, and tells the same lie.
"""
from lib import *


def scene(seed, mps, seconds):
    s = Scene(seed, seconds)
    hull = s.add("runner", 0, 0, 90, mps, length=40)
    for k in range(4):
        s.add(f"other {k}", 1500 * (k - 2), 1500 * (k % 2 * 2 - 1), 90, 2, mmsi=235000010 + k, status=0)
    for k in range(4):
        s.radar(f"radar-{k}", 4000 * (k - 1), 6000 * (k % 2 * 2 - 1), sigma=12, q=0.02, period=2)
    s.add("runner", 0, 0, 90, mps, [(100, 90, 0)], mmsi=235000001, length=40, antenna=0, accel=mps / 25, status=0)
    s.receiver("ais-1", 0, -2000)
    return s, hull


def case(args, play):
    count, missed, example = 1 if args.live else 8, 0, ""
    for k in range(count):
        s, hull = scene(10 * args.seed + k, 2 if args.control else 5, args.seconds or 600)
        end = s.seconds - 10
        named = [t for t in play(s)[end] if t.get("mmsi") == 235000001]
        if not s.raised("spoof") + s.raised("ais_off"):
            missed += 1
            example = "".join(f"; in scene {k} its MMSI is shown {s.error(t, hull, end)[0]:.0f} m from the hull, bound {t['bound_m']} m, flags {t.get('flags')}" for t in named)
    return missed > 0, f"{missed} of {count} lies had raised nothing after {end - 100} s{example}"


main(case, __doc__)
