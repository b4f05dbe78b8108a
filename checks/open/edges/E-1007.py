"""A cutter sails at 25 knots past a buoy. Her receiver hangs, and the multiplexer repeats its last RMC, with that sentence's time.
Once that is over 10 s old, the radar's targets should be refused.

In the control the receiver works.
"""
from lib import *

SPEED, BUOY, HANGS_S = 25 * KNOT, (600, 1500), 15


def trial():
    c = Cluster()
    say, began = c.piped("cutter", "--format", "radar", "--moving"), time.time()

    def sense(s):
        fixed = s if CONTROL else min(s, HANGS_S)
        east, north = BUOY[0] - SPEED * s, BUOY[1]
        say(sentence("GPRMC", stamp(began + fixed, "%H%M%S.00"), "A", degrees(*place(SPEED * fixed, 0)), "25.0", "90.0", stamp(began, "%d%m%y"), "", "", "A"),
            sentence("RATTM", "01", f"{math.hypot(east, north) / 1852:.3f}", f"{math.degrees(math.atan2(east, north)) % 360:.1f}", "T", "0.0", "0.0", "T", "", "", "N", "", "T", "", stamp(form="%H%M%S.00"), "A"))
    spawn(each_second, 100, sense)
    time.sleep(HANGS_S - 2)
    need(any(metres(t, *place(*BUOY)) < 100 for t in c.tracks()), "the buoy is not shown")
    time.sleep(62)
    shown = [(round(metres(t, *place(*BUOY))), round(sigma(t)), round(t.get("bound_m", 0)), round((t["time_ms"] - t["seen_ms"]) / 1000), t["flags"]) for t in c.tracks()]
    return any(off > 4 * s and age < 10 for off, s, _, age, _ in shown), f"a minute later, (metres off, sigma, bound_m, seconds unseen, flags): {shown}; the site is {c.state('cutter')}"


main(trial)
