"""The IVEF feed sends a named manual track. The schema allows SourceType 1 to 5 only. In the control the vessel is one that broadcasts."""
import re

from lib import *


def trial():
    c, lines = Cluster(), []
    c.feed("--ivef", "127.0.0.1:8043")
    say = c.piped("ais", "--format", "ais")
    if not CONTROL:
        need(c.ask("/v1/tracks", dict(lat=50.7, lon=-1.2, sigma_m=500, name="Raft", distress=True), who="operator")[0] == 200, "the track was refused")
    reader = socket.create_connection(("127.0.0.1", 8043))
    reader.sendall(ivef('<LoginRequest Encryption="1" Name="north" Password="letmein"/>'))
    spawn(lambda: [lines.append(line) for line in reader.makefile()])
    each_second(12, lambda s: say(position(235000001, *place(0, 0), status=5)))
    types = need(re.findall(r'SourceType="(\w*)"', "".join(lines)), "the feed named no vessel")
    bad = [t for t in types if t not in list("12345")]
    return bad, f"{len(bad)} of {len(types)} VesselData have a SourceType that the schema forbids: {set(bad)}"


main(trial)
