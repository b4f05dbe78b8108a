"""An agent has joined a multicast group, and a feed sends to one, each on --interface. That interface is removed and made again, as when a VLAN, a tunnel or a USB adapter restarts.
In the control it only goes down and up."""
from lib import *


def trial():
    a, b = Cluster(name="a"), Cluster(name="b")
    pid = start("holder", "unshare", "--net", "sleep", "300").pid

    def make():
        sh(f"ip link add lan up type veth peer name eth0 netns {pid}")
        sh(f"nsenter --target {pid} --net ip link set eth0 up")
        sh("ip address add 10.98.0.1/24 dev lan")
    need(until(lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"), 10), "no namespace")
    make()
    a.feed("--cat062-to", "239.192.0.9:8600", "--interface", "lan")
    b.agent("radar", "--format", "asterix", "--from", "udp://239.192.0.9:8600", "--interface", "lan")
    spawn(each_second, 200, lambda t: a.scan("radar", tracks=[report("boat", *place(0, 5 * t), 0, 5)]))
    fresh = lambda: [t for t in b.tracks() if t["time_ms"] - t["seen_ms"] < 5000]
    need(until(fresh, 30), "nothing came by multicast: " + log_of("feed") + log_of("radar"))
    sh("ip link set lan down" if CONTROL else "ip link delete lan")
    time.sleep(2)
    sh("ip link set lan up") if CONTROL else make()
    time.sleep(10)
    if until(fresh, 30):
        return False, "the track came back"
    warned = warnings_of("feed") + warnings_of("radar")
    a.feed("--cat062-to", "239.192.0.9:8600", "--interface", "lan", name="second")
    deaf = not until(fresh, 15)
    listener = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    listener.bind(("239.192.0.9", 8600))
    listener.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, socket.inet_aton("239.192.0.9") + socket.inet_aton("10.98.0.1"))
    listener.settimeout(5)
    senders = {listener.recvfrom(2000)[1] for _ in range(6)}
    return True, f"no track for 40 s; the agent is deaf to a new feed too: {deaf}; of two feeds {len(senders)} sends; warnings: {warned}"


main(trial)
