"""Usage: H-2046.py PROGRAM [--control]

docs/upgrading.md: "Restart the second all the same, and the third once those two are ready." With five replicas (or four,
in two centres) they never are. The control has three. The rules change by wider `bounds`. It takes a minute and a half."""
from lib import *


def case(program, control):
    c = (Cluster(program) if control else Cluster(program, nodes=5, flags=["--replicas", "5"])).begin()
    Sites(c, vessels=2)
    time.sleep(5)
    c.edit_coast(lambda file: file["bounds"].update(north=51.1))
    for n in ("n1", "n2"):
        c.stop(n)
        c.start(n)
        time.sleep(4)
    guide = Path("docs/upgrading.md")  # a guide that gives another rule is a fix too
    if not c.ready("n1", "n2", seconds=70, must=False) and (not guide.exists() or "the third once those two are ready" in guide.read_text()):
        return f"70 s after the second restart: {c.readyz('n2')}"


main(case)
