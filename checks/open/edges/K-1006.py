"""A ship says "moored", and sails at once, at 10 knots. An hour later she must still lie in her remote track's 99% ellipse. In the control she says "under way"."""
from lib import *


def trial():
    c = Cluster()
    need(c.scan("satellites", tracks=[fix(235000001, 49.5, -3, 3600, status=0 if CONTROL else 5)])[0] == 200, "no fix")
    track = need(until(lambda: c.ships(235000001), 20), "she is not shown")[0]
    return 3.03 * sigma(track) < 3600 * 10 * KNOT, f"she has sailed 18,520 m, with a sigma of {sigma(track):.0f} m and a bound of {track['bound_m']:.0f} m"


main(trial)
