"""A ship at 16 knots loses her GPS, and runs aground. Her transponder repeats its last position with second 63, now with the status "aground" and a speed of 0.
In the control the GPS works."""
from lib import *


def trial():
    c = Cluster()
    say = c.piped("ais", "--format", "ais")
    stuck = place(0, 16 * KNOT * 12)

    def message(lat, lon, speed, status, second):
        return vdm([(1, 6), (0, 2), (235000001, 30), (status, 4), (-128, 8), (speed, 10), (1, 1), (round(lon * 6e5), 28), (round(lat * 6e5), 27), (0, 12), (511, 9), (second, 6), (0, 6), (4321, 19)])

    def work(t):
        if (n := round(t)) % 3 == 0:
            say(message(*place(0, 16 * KNOT * n), 160, 0, int(time.time()) % 60) if n <= 12 else message(*stuck, 0, 6, int(time.time()) % 60 if CONTROL else 63))
    each_second(120, work)
    ship, alerts = need(c.ships(235000001), "she is not shown")[0], need(c.get("/v1/alerts?kind=distress")["alerts"], "no alert")
    off = [round(metres(a.get("latest") or a, *stuck)) for a in alerts]
    return metres(ship, *stuck) > 400, f"status {ship.get('status')}, {knots(ship):.0f} knots, {metres(ship, *stuck):.0f} m from where she says she is aground, sigma {sigma(ship):.0f}; her alert is {off} m off"


main(trial)
