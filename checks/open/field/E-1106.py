"""An IVEF server sends its whole picture every 30 s, whatever it is asked for. Its radar track was measured up to 8 s before. The control's period is 5 s."""
from lib import *


def trial():
    c = Cluster()
    neighbour(c, lambda s: objects(track_data(1, *place(0, 4 * (s - 8)), 4, 0, at=time.time() - 8)), 5 if CONTROL else 30)
    need(until(c.tracks, 45), "the track is never shown")
    seen = []
    each_second(75, lambda s: seen.append(bool(c.tracks())))
    warned = warnings_of("neighbour")
    return seen.count(False) > 3 and not warned, f"the vessel is missing from {seen.count(False)} of 75 pictures; the site is {c.state('neighbour')}, with {len(warned)} warnings"


main(trial)
