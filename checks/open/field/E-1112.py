"""A direction finder gives its bearings in its maker's own NMEA sentence, which is made up here. In the control it sends LABEL,DEGREES.

It is right to show the bearing, to warn, or not to call the site ok.
"""
from lib import *


def trial():
    c = Cluster()
    say = c.piped("df", "--format", "df")
    each_second(75, lambda s: say("ch16,123" if CONTROL else sentence("PXDF", "BRG", "156.800", "45", "123", "T")))
    bearings, warned = sum(len(p.get("bearings", ())) for p in c.pictures()), warnings_of("df")
    return not bearings and not warned and c.state("df") == "ok", f"after 75 s: {bearings} bearings, {len(warned)} warnings, and the site is {c.state('df')}"


main(trial)
