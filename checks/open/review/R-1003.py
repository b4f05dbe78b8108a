"""Usage: R-1003.py PROGRAM [--control]

One node shows four vessels and one remote vessel, to one scoped console. An operator writes 32 lists of 20,000, none of which names any
of them. It judges the node's processor time, which a busy machine does not change much. The control's lists have 20. It takes a minute."""
from lib import *

MOST_CORES = .15


def case(program, control):
    c = Cluster(program, with_remote_site(coast()), nodes=1).begin()
    Sites(c, vessels=2)
    token = c.scoped_token()

    def cores(what):
        used = lambda: sum(map(int, Path(f"/proc/{c.procs['n1'].pid}/stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")
        time.sleep(2)
        before = used()
        time.sleep(10)
        share = (used() - before) / 10
        say(f"{share:.2f} cores {what}")
        return share

    def watch():
        link = c.connect("n1", 30)
        link.request("GET", "/v1/watch", None, {"Authorization": "Bearer " + token})
        for _ in link.getresponse():
            pass

    lists = [threading.Thread(target=c.write, args=("PUT", f"/v1/lists/l{i}", {
        "mmsi": random.sample(range(300000000, 799999999), 20 if control else 20000), "identity": "own" if i % 2 else "friend"})) for i in range(32)]
    for writer in lists:
        writer.start()
        time.sleep(.2)
    for writer in lists:
        writer.join()
    if len(c.json("/v1/lists")["lists"]) != 32:
        raise SetUp("not every list was saved")
    alone = cores("with the lists")
    c.send_fixes([fix(235900001, 50.55, -1.6)])
    remote = cores("and one remote vessel")
    threading.Thread(target=watch, daemon=True).start()
    scoped = cores("and one scoped console")
    say(max(p.stat().st_size for p in c.data("n1").glob("history/s1/*/checkpoints/*")), "bytes in a checkpoint")
    if scoped > MOST_CORES:
        return f"five vessels take {alone:.2f} cores with unchanging lists, {remote:.2f} with a remote vessel, and {scoped:.2f} with a scoped console"


main(case)
