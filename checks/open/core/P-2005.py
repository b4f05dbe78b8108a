"""Three nodes in each of two centres. The south is lost, and the north takes over. Half a minute later one of its three nodes dies.

The other two must go on, or `admit` must let them. In the control the south is not lost.
"""
from lib import *


def trial():
    c = Cluster([f"n{k}@{'north' if k < 4 else 'south'}" for k in range(1, 7)]).up()
    north = c.nodes[:3]
    Sender(north)
    time.sleep(5)
    if not CONTROL:
        for n in c.nodes[3:]:
            n.kill()
        time.sleep(3)
        code, text = north[0].admit("--take-over")
        need(code == 0, text)
    c.await_ready(north)
    time.sleep(30)
    replicas = north[0].must("GET", "/v1/status")["sectors"][0]["replicas"]
    say("replicas:", replicas, "\n" + c.command("status")[1])
    dead = next(n for n in north if n.name in replicas)
    dead.kill()
    left = [n for n in north if n != dead]

    def saves():
        return any(n.scan("radar-1", [track(9)], timeout=3)[0] == 200 for n in left)
    if until(saves, 20):
        return False, f"reports are saved without {dead}"
    say("--accept-loss:", *left[0].admit("--accept-loss"))
    return not until(saves, 5), f"with {dead} dead, two sound nodes of the centre save nothing, and admit --accept-loss does not help"


own_network()
main(trial)
