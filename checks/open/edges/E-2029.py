"""The only mast that reaches a feed's box stands in the next region, and is dead. A satellite has fixed one ship, 200 km away, ten minutes ago. In the control it has not."""
from lib import *


def trial():
    coast = two_sectors()
    coast["sites"][0]["lon"] = -3.1
    c = Cluster(coast)
    c.feed("--geojson", "127.0.0.1:8410", "--bbox", "-2.9,50.4,-2.7,50.6")
    if not CONTROL:
        need(c.scan("satellites", tracks=[fix(235000001, 49.5, 0, 600)])[0] == 200, "no fix")
    each_second(25, lambda _: c.scan("east"))
    need(c.state("west") == "silent", "the mast is " + c.state("west"))
    said = json.load(urllib.request.urlopen("http://127.0.0.1:8410/"))
    return not said.get("unwatched_regions"), f"{said}"


main(trial)
