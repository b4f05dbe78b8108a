"""Usage: H-2042.py PROGRAM [--control]

History leaves for a store, which then stops answering (SIGSTOP). Four consoles ask a node for old trails, and ask again after
each 503. Meanwhile another asks it about the last two minutes, which are on its own disk.
In the control the store is killed, and so refuses at once. S3_SERVER may name the server. It takes five and a half minutes."""
from lib import *


def case(program, control):
    store = Store()
    c = Cluster(program, settings=store.setting()).begin()
    Sites(c, vessels=2)
    began, region = second(), c.regions()[0]
    wait(lambda: len(c.files(c.data("n1"), (c.stretches(c.data("n1")) + [0] * 4)[3])) == 1, 500, "history to leave for the store")
    store.proc.send_signal(signal.SIGKILL if control else signal.SIGSTOP)

    def look_back(who, mmsi):
        while not c.ended:
            c.ask(f"/v1/trail?mmsi={mmsi}&from_ms={began + 10000}&to_ms={began + 20000}", who=who, node="n1", timeout=60)
            time.sleep(.3)
    for who, mmsi in (("console", 235000100), ("console", 235000200), ("operator", 235000100), ("operator", 235000200)):
        threading.Thread(target=look_back, args=(who, mmsi), daemon=True).start()
    time.sleep(3)
    answers = []
    for _ in range(3):
        span = f"from_ms={second(100)}&to_ms={second(90)}"
        for path in (f"/v1/trail?mmsi=235000100&{span}", f"/v1/passages?bbox=-1.7,50.5,-0.8,51&{span}", f"/v1/regions/{region}/pictures?{span}"):
            answers.append(c.ask(path, node="n1"))
            say(path.split("?")[0], answers[-1][0], answers[-1][1][-130:] if answers[-1][0] != 200 else "")
    if (refused := sum(status != 200 for status, _ in answers)) >= 3:
        return f"{refused} of {len(answers)} questions about history on the node's own disk were refused"


main(case)
