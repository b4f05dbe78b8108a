"""The spool's disk is read-only (with --full, full), and the link is down for 25 s, while a provider streams a late fix a second. In the control the disk works."""
from lib import *


def trial():
    c = Cluster()
    (Lab.home / "disk").mkdir()
    fault = "true" if CONTROL else "dd if=/dev/zero of=disk/other 2>/dev/null" if "--full" in sys.argv else "mount -o remount,ro disk"
    port = c.said["nodes"][0]["url"].rsplit(":", 1)[1]

    def carry(source, sink):
        try:
            while data := source.recv(65536):
                sink.sendall(data)
        except OSError:
            pass

    def link(connection):
        node = socket.create_connection(("127.0.0.1", int(port)))
        spawn(carry, node, connection)
        carry(connection, node)
    agent = start("satellites", "unshare", "--mount", "sh", "-c", f'mount -t tmpfs -o size=1m none disk && mkdir disk/spool || exit 9; {fault}; exec "$@"', "sh",
                  Lab.program, "site", "--url", "http://127.0.0.1:9100", "--site", "satellites", "--dir", "disk/spool", "--format", "csv", "--remote", "--from", "-", stdin=subprocess.PIPE,
                  env={"COASTPIC_TOKEN": c.said["site_tokens"]["satellites"]})
    time.sleep(1.5)
    for line in rows(*((235100000 + n, 1800, *place(1000 * n, 0), 8, 90, 0) for n in range(25))).splitlines(True):
        agent.stdin.write(line.encode())
        agent.stdin.flush()
        time.sleep(1)
    serve(9100, link)
    time.sleep(5)
    agent.stdin.close()
    until(lambda: agent.poll() is not None, 40)
    need(agent.poll() != 9, "no mount")
    time.sleep(4)
    shown = len(c.tracks())
    return shown < 25 and agent.poll() == 0, f"{shown} of 25 shown, exit {agent.poll()}, {figures('satellites')}"


main(trial)
