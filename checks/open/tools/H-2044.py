"""Usage: H-2044.py PROGRAM [--control]

A site is added by `apply-sites` after the last backup. After a restore, `apply-sites` adds it again, and must keep its
new token in tokens.json. In the control the backup follows the first `apply-sites`. It takes a minute."""
from lib import *


def case(program, control):
    c, file = Cluster(program).begin(), coast()
    file["sites"].append({"id": "new", "kind": "radar", "lat": 50.6, "lon": -1.3, "range_m": 20000})
    (c.home / "more.json").write_text(json.dumps(file))
    time.sleep(20)
    c.backup(c.home / "backup", "n1")
    say(c.tool("apply-sites", c.home / "more.json")[0])
    if control:
        time.sleep(2)
        c.backup(c.home / "backup", "n1")
    c.restore(c.home / "backup")
    c.start(*c.names)
    c.ready()
    code, text = c.tool("apply-sites", c.home / "more.json")
    if code:
        raise SetUp(text)
    token = json.loads((c.dir / "tokens.json").read_text())["site_tokens"]["new"]
    status, _ = c.insist("/v1/scans", who=token, body={"site": "new", "time_ms": now(), "tracks": []})
    if status != 200:
        return f"apply-sites exits 0 with no warning, and the site's token in tokens.json gets {status}"


main(case)
