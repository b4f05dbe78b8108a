"""A token is issued for a zone by its name, since the console shows no id. The control gives the id."""
from lib import *


def trial():
    c = Cluster()
    c.nodes[0].must("PUT", "/v1/zones/harbour-1a2b", {"name": "harbour", "polygon": square(0, 0, 900, 900)})
    time.sleep(2)
    code, text = c.command("credential", "issue", "console", "--name", "port", "--zone", "harbour-1a2b" if CONTROL else "harbour")
    need(code == 0 or "zone" in text, text)
    return code != 0 and "harbour-1a2b" not in text, text if code else "it is issued"


main(trial)
