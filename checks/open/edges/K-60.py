"""A feed is told to listen on every address, with no --reader-ca. It must refuse, or not serve a reader who has no credential. There is no control."""
from lib import *


def trial():
    c = Cluster()
    feed = c.feed("--geojson", "0.0.0.0:8410")
    each_second(15, lambda _: c.scan("ais", tracks=[report("1", LAT, LON, mmsi=235000001)]))
    if feed.poll() is not None:
        need("reader-ca" in log_of("feed"), log_of("feed"))
        return False, "it refuses to start"
    said = urllib.request.urlopen("http://127.0.0.1:8410/").read().decode()
    return "235000001" in said, "a reader with no credential got: " + said[:200]


main(trial)
