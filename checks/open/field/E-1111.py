"""A cutter has two satellite receivers on its feed. One has a good fix each second, and the other none. In the control there is only the first."""
from lib import *


def trial():
    c = Cluster()
    say = c.piped("cutter", "--format", "radar", "--moving")

    def second(s):
        now = stamp(form="%H%M%S.00")
        say(sentence("GPGGA", now, degrees(*place(0, 8 * s)), "1,09,0.9,10,M,47,M,,"), *([] if CONTROL else [sentence("GNGGA", now, ",,,,0,00,,,M,,M,,")]),
            sentence("RATTM", "01", f"{(3000 - 8 * s) / 1852:.3f}", "0.0,T,0.0,0.0,T,,,N,,T,", now, "A"))
    each_second(25, second)
    right = [t for t in c.tracks() if metres(t, *place(0, 3000)) < 200]
    return not right, f"{len(right)} of 1 targets, and the site is {c.state('cutter')}: {[json.loads(w).get('error') for w in warnings_of('cutter')[:1]]}"


main(trial)
