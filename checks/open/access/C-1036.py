"""A ship is searched for as an operator would type her name, and by the IMO number on her card. The control types the name exactly."""
from lib import *


def trial():
    c = Cluster()
    n = c.nodes[0]
    c.report("ais-1", lambda _: [vessel("f", 0, 0, mmsi=235000009, particulars={"name": "ST. MARY'S II", "imo": 9074729})])

    def finds(words):
        return n.must("GET", "/v1/tracks?q=" + words.replace(" ", "%20"))["tracks"]
    need(until(lambda: finds("ST. MARY"), 40), "she is not shown")
    missed = [words for words in (["ST. MARY'S II"] if CONTROL else ["st marys", "9074729"]) if not finds(words)]
    return missed, f"these find nothing: {missed}"


main(trial)
