"""Usage: R-1002.py PROGRAM [--control]

Large ships, whose pieces are listed with `part_of`, share a picture with 600 remote vessels. A scoped token that hides none of them
reads it. The control sends no late fix. It takes a minute."""
from lib import *

SCENARIO = ["--scenario", "small+hulls", "--seconds", "70"]


def case(program, control):
    with tempfile.TemporaryDirectory() as folder:
        code, text = run(program, "simulate", *SCENARIO, "--no-truth", "--out", folder)
        if code:
            raise SetUp(text)
        simulated = with_remote_site(json.loads(Path(folder, "coast.json").read_text()))
    c = Cluster(program, simulated, nodes=1).begin()
    token, b = c.scoped_token(), simulated["bounds"]
    c.others.append(subprocess.Popen([program, "load", "--cluster", c.dir / "cluster.json", *SCENARIO, "--consoles", "0"], stdout=subprocess.DEVNULL))
    time.sleep(15)
    if not control:
        c.send_fixes([fix(236000000 + k, random.uniform(b["south"], b["north"]), random.uniform(b["west"], b["east"])) for k in range(600)])
    parts = lost = 0
    for _ in range(6):
        time.sleep(4)
        at = f"{now() // 1000 * 1000 - 2000}?revision=0"
        whole, scoped = ({t["id"]: t for t in c.tracks(at, who)} for who in ("console", token))
        for id, t in whole.items():
            if t.get("part_of") in scoped:
                parts, lost = parts + 1, lost + (scoped.get(id, {}).get("part_of") != t["part_of"])
    if parts < 10:
        raise SetUp(f"only {parts} pieces were listed")
    say(parts, "pieces, of which", lost, "lack part_of")
    if lost:
        return f"{lost} of {parts} pieces of ships reach the scoped token as vessels of their own"


main(case)
