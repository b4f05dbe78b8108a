"""T-1007: two ships with one MMSI are never both shown, and raise nothing, if their receiver's label is the MMSI.

They sail 3 km apart. One broadcasts every 6 s, and the other every 30 s from 60 s on. The receiver passes on each message as it comes.
The control's receiver gives the second ship a label of its own, as the agent does. --variant radars: two radars see both.
"""
from lib import *


def case(args, play):
    s = Scene(args.seed, 300)
    ferry, clone = (s.add(name, 0, y, 90, 4, mmsi=235000001, status=0) for name, y in (("ferry", 0), ("clone", 3000)))
    for k in range(2 * (args.variant == "radars")):
        s.radar(f"radar-{k}", 4000 * k, 12000 * k - 6000, sigma=12, q=0.02, period=2)
    s.site("ais-1", 0, -2000)
    for t in range(s.seconds):
        reports = [s.fix(ferry, t)] if t % 6 == 0 else []
        if t >= 60 and t % 30 == 1:
            label, *rest = s.fix(clone, t)
            reports.append((label + "-2" * args.control, *rest))
        s.send("ais-1", t, reports)
    finals, seconds = play(s), range(100, 295)
    both = sum(len(finals[t]) == 2 for t in seconds)
    flagged = sum(any("mmsi_conflict" in x.get("flags", []) for x in finals[t]) for t in seconds)
    spoofs = [round(a["second"]) - 61 for a in s.raised("spoof")]
    return min(spoofs, default=999) > 100, f"of {len(seconds)} finals, {both} show both ships and {flagged} say mmsi_conflict; spoof after: {spoofs or 'no alert in four minutes'}"


main(case, __doc__)
