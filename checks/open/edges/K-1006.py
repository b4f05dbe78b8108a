"""A ship says "moored", and sails at once, at 10 knots. An hour later she must be in her remote track's 99% ellipse. In the control her fix has that speed."""
from lib import *


def trial():
    c, speed = Cluster(), 10 * KNOT
    need(c.scan("satellites", tracks=[fix(235000001, *place(0, 0), 3600, **(dict(status=0, ve=speed) if CONTROL else dict(status=5)))])[0] == 200, "no fix")
    track = need(until(lambda: c.ships(235000001), 20), "she is not shown")[0]
    off_m = metres(track, *place(3600 * speed, 0))
    return off_m > 3.03 * sigma(track), f"she is {off_m:.0f} m off, with a sigma of {sigma(track):.0f} m and a bound of {track['bound_m']:.0f} m"


main(trial)
