"""Usage: H-2043.py PROGRAM [--control]

A rolling change of rules (wider `bounds`) while one remote vessel is shown. Consoles poll `latest` at every node.
No live picture may be a stored one, or lack the remote vessel. The control restarts the nodes under the same rules.
It is a race, so a pass proves little. It changes the rules up to six times, in about two minutes."""
from lib import *


def case(program, control):
    file = coast()
    file["sites"].append({"id": "satellites", "kind": "remote"})
    c = Cluster(program, file).begin()
    sites, region, wrong = Sites(c, vessels=2), c.regions()[0], []
    sites.send({"site": "satellites", "time_ms": now(), "tracks": [report("far", 50.52, -0.9, sigma=50, mmsi=235990001, fix_ms=now() - 60000)]})
    time.sleep(12)

    def poll(n):
        while not c.ended:
            status, text = c.ask(f"/v1/regions/{region}/pictures/latest", who="console", node=n, timeout=3)
            if status == 200 and "235990001" not in text:
                wrong.append((n, {k: v for k, v in json.loads(text).items() if k != "tracks"}))
            time.sleep(.04)
    for n in c.names:
        threading.Thread(target=poll, args=(n,), daemon=True).start()
    for i in range(6):
        if not control:
            c.edit_coast(lambda file: file["bounds"].update(north=51.1 + i / 10))
        for n in c.names:
            if n == "n3":
                c.ready("n1", "n2")
            c.stop(n)
            c.start(n)
            time.sleep(3)
        c.ready()
        if wrong:
            return f"at change {i + 1}, {len(wrong)} live pictures lacked the remote vessel: {wrong[0]}"


main(case)
