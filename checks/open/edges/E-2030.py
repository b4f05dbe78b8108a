"""Two coasts exchange IVEF over 256 kbit/s, which cannot carry 400 live ships. All must come in turn, or the site not be `ok`. The control has 8 Mbit/s."""
from lib import *

BYTES_A_SECOND = 1_000_000 if CONTROL else 32_000


def trial():
    a, b = Cluster(name="a"), Cluster(name="b")
    a.feed("--ivef", "127.0.0.1:8043")

    def link(reader):
        feed = socket.socket()
        feed.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
        feed.connect(("127.0.0.1", 8043))
        spawn(lambda: [feed.sendall(data) for data in iter(lambda: reader.recv(4096), b"")])
        while data := feed.recv(8192):
            reader.sendall(data)
            time.sleep(len(data) / BYTES_A_SECOND)
        reader.shutdown(socket.SHUT_RDWR)
    serve(8044, link)
    b.agent("neighbour", "--format", "ivef", "--from", "tcp://127.0.0.1:8044")
    ships = [report(f"s{n}", *place(1000 * (n % 25 - 12), 1000 * (n // 25 - 8)), mmsi=235100000 + n) for n in range(400)]
    each_second(60, lambda _: a.scan("ais", tracks=ships))
    here, there, state = len(a.tracks()), len(b.tracks()), b.state("neighbour")
    need(here == len(ships), f"{here} tracks at the sender")
    return there < here and state == "ok", f"{there} of {here} ships are shown next door, and the site is {state}"


main(trial)
