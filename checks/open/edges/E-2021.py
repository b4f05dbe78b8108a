"""An agent's clock is 3 s fast (with --slow, 12 s slow). It is given a provider's file of 20 sound fixes, 30 minutes old. In the control its clock is right."""
from lib import *


def trial():
    c = Cluster()
    (Lab.home / "t.csv").write_text(rows(*((235100000 + n, 1800, *place(2000 * n, 0), 8, 90, 0) for n in range(20))))
    status = agent_off(c, 0 if CONTROL else -12 if "--slow" in sys.argv else 3, "satellites", "--format", "csv", "--remote", "--from", "t.csv").wait(60)
    time.sleep(4)
    shown, kept = len(c.tracks()), len(list((Lab.home / "spool-satellites").glob("*.scan")))
    return shown < 20 and status == 0 and not kept, f"{shown} of 20 shown, exit {status}, {kept} scans kept, {len(warnings_of('satellites'))} warnings, {figures('satellites')}"


main(trial)
