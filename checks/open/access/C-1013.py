"""Passages are asked for a day before history began. The answer must not pass for an empty sea. The control asks for a time that is stored."""
from lib import *


def trial():
    c = Cluster()
    n = c.nodes[0]
    c.report("ais-1", lambda _: [vessel("f", 0, 0, mmsi=235000009)])
    time.sleep(5)
    from_ms = now_ms() - (0 if CONTROL else 2 * 86_400_000)
    time.sleep(55)
    status, answer = n.get(f"/v1/passages?bbox={BOX}&from_ms={from_ms}&to_ms={from_ms + 5000}")
    need(status in (200, 400, 404), f"{status} {answer}")
    return status == 200 and answer["complete"] and not answer["passages"], f"{status} {answer}"


main(trial)
