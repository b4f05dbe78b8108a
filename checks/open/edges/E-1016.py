"""Two boats lie on a finder's bearing, at 3 and 9 km, so it names neither. The near one is the caller, and sinks 3 s later.
While the line is shown, it should not name the other as the only boat that was on it.

In the control she stays afloat.
"""
from lib import *

CALLS_S = 20


def trial():
    c = Cluster()

    def sense(s):
        caller = [report("caller", *place(3000, 0), sigma_m=10)] if s < CALLS_S + 3 or CONTROL else []
        c.scan("radar", tracks=[report("other", *place(9000, 0), sigma_m=10)] + caller)
    spawn(each_second, 100, sense)
    time.sleep(CALLS_S)
    other = max(c.tracks(), key=lambda t: t["lon"])["id"]
    need(c.scan("df", bearings=[dict(label="ch16", bearing_deg=90, sigma_deg=1)])[0] == 200, "the bearing was refused")
    time.sleep(1.5)
    said = []
    each_second(55, lambda _: said.extend(c.get("/v1/bearings")["bearings"]))
    need(said and len(said[0]["tracks"]) == 2, "both boats should fit at first")
    wrong = [n + 2 for n, line in enumerate(said) if line.get("track") == other]
    return wrong, f"the line named the other boat as its only one in {len(wrong)} of {len(said)} seconds" + (f", from second {wrong[0]}" if wrong else "")


main(trial)
