"""A provider's file has a ship's position, and a minute later her name and size (message 5). In the control the name comes first.
With --old, the name comes two hours before her position, among other ships' messages."""
from lib import *


def named(mmsi, name, at):
    text = lambda words, length: [(ord(c) & 63, 6) for c in words.ljust(length, "@")]
    return vdm([(5, 6), (0, 2), (mmsi, 30), (0, 2), (9074729, 30), *text("GBXX", 7), *text(name, 20), (80, 8), (200, 9), (50, 9), (20, 6), (20, 6), (1, 4), (0, 4), (0, 5),
                (24, 5), (60, 6), (120, 8), *text("FAWLEY", 20), (0, 2)], at)


def trial():
    c, now = Cluster(), time.time()
    lines = [position(235000001, *place(0, 0), 8, 90, at=now - 900), named(235000001, "GREY HERON", now - 840)]
    if CONTROL:
        lines = [named(235000001, "GREY HERON", now - 960), lines[0]]
    elif "--old" in sys.argv:
        lines = [named(235000001, "GREY HERON", now - 8100), *(position(235000002, *place(9000, 0), at=now - age) for age in (8000, 1000, 950)), lines[0]]
    (Lab.home / "t.nmea").write_text("".join(line + "\r\n" for line in lines))
    need(c.agent("satellites", "--format", "ais", "--remote", "--from", "t.nmea").wait(30) == 0, log_of("satellites"))
    time.sleep(4)
    ship = need(c.ships(235000001), "she is not shown")[0]
    return not ship.get("particulars"), f"particulars: {ship.get('particulars')}; {figures('satellites')}"


main(trial)
