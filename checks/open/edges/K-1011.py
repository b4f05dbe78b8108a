"""A coast's only radar is silent while its receiver works. A feed must not give that water as watched. In the control the receiver is silent too."""
from lib import *


def trial():
    c = Cluster(COAST | dict(sites=COAST["sites"][:2]))
    c.feed("--geojson", "127.0.0.1:8410")
    each_second(5, lambda _: (c.scan("radar"), c.scan("ais")))
    each_second(40, lambda _: CONTROL or c.scan("ais"))
    need(c.state("radar") == "silent", "the radar is " + c.state("radar"))
    said = json.load(urllib.request.urlopen("http://127.0.0.1:8410/"))
    return not any(value for key, value in said.items() if "unwatched" in key), f"{said}"


main(trial)
