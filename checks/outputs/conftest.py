import json
import selectors
import socket
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace

import pytest

from running import ROOT, Cluster, eventually, fetch, free_port, started


@pytest.fixture
def quiet(tmp_path):
    """Three nodes for the examples' coast, to which nobody sends."""
    with started("up", "--coast", ROOT / "examples/coast.json", "--nodes", 3, "--dir", tmp_path / "out/cluster"):
        yield Cluster(tmp_path)


@pytest.fixture(scope="session")
def busy(tmp_path_factory):
    """Three nodes under a simulated coast of some 400 vessels."""
    folder = tmp_path_factory.mktemp("busy")
    with started("demo", "--in", folder):
        yield Cluster(folder)


def receiver():
    udp = socket.socket(type=socket.SOCK_DGRAM)
    udp.bind(("127.0.0.1", 0))
    return udp


@pytest.fixture(scope="session")
def pager():
    """The address of a webhook that takes everything."""
    class Taker(BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_response(204)
            self.end_headers()

        def log_message(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Taker) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}/"
        server.shutdown()


@pytest.fixture(scope="session")
def feed(busy, pager, tmp_path_factory):
    """What a feed of the busy coast sends, from its start, and the ten whole seconds to check."""
    sockets = {"cat062": receiver(), "cot_datagrams": receiver()}
    at = {name: f"127.0.0.1:{free_port()}" for name in ("nmea", "cot", "geojson", "metrics")}
    eventually(lambda: len(json.loads(busy.get("/v1/tracks?limit=400"))["tracks"]) >= 300)
    with started("feed", "--cluster", busy.file, "--sac", 52, "--sic", 9, *(f"--{name}={address}" for name, address in at.items()),
                 "--webhook", pager, "--webhook-state", tmp_path_factory.mktemp("webhook"),
                 "--cat062-to=%s:%d" % sockets["cat062"].getsockname(), "--cot-to=%s:%d" % sockets["cot_datagrams"].getsockname()):
        selector, received = selectors.DefaultSelector(), {}
        for name in ("nmea", "cot"):
            sockets[name] = eventually(lambda: socket.create_connection(at[name].split(":")))
        for name, connection in sockets.items():
            selector.register(connection, selectors.EVENT_READ, received.setdefault(name, []))
        first_s = int(time.time()) + 2
        while time.time() < first_s + 10.9:
            for key, _ in selector.select(0.05):
                key.data.append(key.fileobj.recv(1 << 20))
        yield SimpleNamespace(**received, at=at, metrics=fetch(f"http://{at['metrics']}/metrics"),
                              times_ms=range(first_s * 1000, (first_s + 10) * 1000, 1000))
