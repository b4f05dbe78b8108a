"""An agent starts on a disk whose fsync hangs. A beacon is then heard. In the control the disk hangs only after the start. It needs strace."""
from lib import *


def trial():
    c = Cluster()
    hang = ["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=fsync", "-e", "inject=fsync:delay_enter=600s"]
    agent = start("ais", *hang * (not CONTROL), Lab.program, "site", "--cluster", c.dir, "--site", "ais", "--dir", "spool", "--format", "ais", "--from", "udp://127.0.0.1:10110")
    time.sleep(3)
    if CONTROL:
        start("strace", *hang, "-p", agent.pid)
    time.sleep(2)
    radio = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    each_second(25, lambda _: radio.sendto(position(970123456, LAT, LON, status=14).encode() + b"\r\n", ("127.0.0.1", 10110)))
    need(not CONTROL or "hangs" in log_of("ais"), "the disk did not hang")
    return not c.alerts("distress"), f"{len(c.alerts('distress'))} alerts in 25 s; the site is {c.state('ais')}; the agent logged {len(log_of('ais').splitlines())} lines"


main(trial)
