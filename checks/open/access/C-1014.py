"""A listed ship is given the class "none", which overrides any list, says docs/sharing.md. The control gives it the class friend."""
from lib import *


def trial():
    c = Cluster()
    n = c.nodes[0]
    c.report("ais-1", lambda _: [vessel("f", 0, 0, mmsi=235000009)])
    n.must("PUT", "/v1/lists/wanted", {"mmsi": [235000009], "identity": "suspect"})

    def identity():
        return (n.labelled("f") or {}).get("identity")
    need(until(lambda: identity() == "suspect", 40), "the list gave no class")
    status = n.ask("PUT", f"/v1/tracks/{n.labelled('f')['id']}/class", {"identity": "friend" if CONTROL else ""})[0]
    need(0 < status < 500, f"the class got {status}")
    time.sleep(5)
    return status == 200 and identity() == "suspect", f"the act got {status}, and the ship is {identity()}"


main(trial)
