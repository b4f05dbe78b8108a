"""A watch list is given a ship's IMO number, as published lists of sanctioned ships have them. In the control it is given her MMSI.

It is right to raise the alert, to refuse the list, or to say "IMO" in the answer.
"""
from lib import *

MMSI, IMO = 235000001, 9000015


def trial():
    c = Cluster()
    status, answer = c.ask("/v1/lists/sanctions", dict(mmsi=[MMSI if CONTROL else IMO], alert=True), "PUT", "operator")
    if status == 400 and not CONTROL or "IMO" in str(answer.get("error", answer.get("warning", answer.get("warnings", "")))):
        return False, f"the answer is {status} {answer}"
    need(status == 200, f"the list got {status}")
    say = c.piped("ais", "--format", "csv")
    say("MMSI,Time,Latitude,Longitude,SOG,COG,IMO,Name")
    each_second(15, lambda s: say(f"{MMSI},{stamp()},50.5,-1.2,0.0,0,{IMO},GREY HERON"))
    need(any(t.get("particulars", {}).get("imo") == IMO for t in c.tracks()), "the ship is not shown with her IMO number")
    return not c.alerts("listed"), f"the list was saved without a word, and the ship raised {len(c.alerts('listed'))} alerts"


main(trial)
