"""Two radars, 15 km apart, each on its own network, send to the standard group of IEC 61162-450. One machine has an agent for each, with --interface.
Each radar has one boat. In the control the second radar uses another group."""
from lib import *

MASTS = [place(0, 0), place(15000, 0)]
GROUPS = ["239.192.0.2", "239.192.0.3" if CONTROL else "239.192.0.2"]
RADAR = """
import socket, sys, time, functools
s = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
while True:
    text = f"RATTM,{sys.argv[2]},{sys.argv[3]},T,0.0,0.0,T,,,N,,T,,{time.strftime('%H%M%S', time.gmtime())}.00,A"
    s.sendto(b"UdPbC\\0" + f"${text}*{functools.reduce(int.__xor__, text.encode()):02X}\\r\\n".encode(), (sys.argv[1], 60002))
    time.sleep(1)
"""


def trial():
    c = Cluster(dict(COAST, sites=[dict(id=f"radar{n}", kind="radar", lat=lat, lon=lon, range_m=6000) for n, (lat, lon) in enumerate(MASTS)]))
    for n, target in enumerate((("01", "1.0,0.0"), ("02", "2.0,180.0"))):
        pid = start("holder", "unshare", "--net", "sleep", "300").pid
        need(until(lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"), 10), "no namespace")
        there = f"nsenter --target {pid} --net"
        sh(f"ip link add lan{n} up type veth peer name eth0 netns {pid}")
        sh(f"ip address add 10.98.{n}.1/24 dev lan{n}")
        for command in ("link set eth0 up", f"address add 10.98.{n}.2/24 dev eth0", "route add 239.0.0.0/8 dev eth0"):
            sh(f"{there} ip {command}")
        c.agent(f"radar{n}", "--format", "radar", "--antenna", "%f,%f" % MASTS[n], "--from", f"udp://{GROUPS[n]}:60002", "--interface", f"lan{n}")
        start(f"sensor{n}", *there.split(), sys.executable, "-c", RADAR, GROUPS[n], *target)
    time.sleep(20)
    boats, tracks = [place(0, 1852), place(15000, -3704)], c.tracks()
    need(all(any(metres(t, *b) < 200 for t in tracks) for b in boats), f"the real boats are not shown: {warnings_of('radar0')}")
    false = [(round(min(metres(t, *b) for b in boats)), round(t["existence"], 2)) for t in tracks if all(metres(t, *b) > 500 for b in boats)]
    return false, f"{len(tracks)} tracks for 2 boats; false ones (metres from any boat, existence): {false}; warnings: {warnings_of('radar0') + warnings_of('radar1')}"


main(trial)
