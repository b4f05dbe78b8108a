"""A provider's batch has twelve fixes of a drifting beacon, ten minutes apart, oldest first. The control has only the newest."""
from lib import *


def trial():
    c = Cluster()
    fixes = [(970123456, 120 + 600 * (11 - n), *place(600 * n, 0), 2, 90, 14) for n in range(12)]
    need(c.table(rows(*(fixes[-1:] if CONTROL else fixes))) == 0, log_of("table"))
    time.sleep(3)
    alerts = need(c.alerts("distress"), "no alert")
    if "-v" in sys.argv:
        print(json.dumps(alerts))
    off = [round(metres(a.get("latest") or a, *fixes[-1][2:4])) for a in alerts]
    return len(alerts) > 1 or off[0] > 1000, f"{len(alerts)} emergencies, {off} m from her newest fix"


main(trial)
