"""Evidence is saved of water in which a remote vessel is shown. It must have her, or say that it leaves remote vessels out. There is no control."""
import io
import zipfile

from lib import *


def trial():
    c = Cluster()
    need(c.scan("satellites", tracks=[fix(235000001, *place(9000, 0), 1800)])[0] == 200, "no fix")
    time.sleep(20)
    need(c.ships(235000001), "she is not shown")
    from_ms = now_ms() // 1000 * 1000
    each_second(55, lambda _: c.scan("ais", tracks=[report("1", LAT, LON, mmsi=235000002)]))
    request = urllib.request.Request(f"{c.said['nodes'][0]['url']}/v1/evidence?bbox=-2,50,0,51&from_ms={from_ms}&to_ms={from_ms + 5000}",
                                     headers={"Authorization": "Bearer " + c.said["admin_token"]})
    evidence = zipfile.ZipFile(io.BytesIO(urllib.request.urlopen(request, timeout=60).read()))
    text = evidence.comment + b"".join(evidence.read(name) for name in evidence.namelist())
    need(b"235000002" in text, "it lacks the live ship too")
    told = b"235000001" in text or b"remote vessels" in text.lower()
    return not told, f"{evidence.namelist()} {'tell' if told else 'say nothing'} of the remote vessel"


main(trial)
