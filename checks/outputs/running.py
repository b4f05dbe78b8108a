"""Starts the built coastpic, and asks it questions through its public interface."""

import contextlib
import functools
import json
import math
import signal
import socket
import ssl
import subprocess
import time
from pathlib import Path
from urllib.request import Request, urlopen

from geographiclib.geodesic import Geodesic

ROOT = Path(__file__).resolve().parents[2]
COASTPIC = ROOT / "bin" / "coastpic"


def run(*command, **options):
    return subprocess.run(list(map(str, command)), check=True, stdout=subprocess.PIPE, text=True, timeout=180, **options).stdout


@contextlib.contextmanager
def started(*arguments):
    process = subprocess.Popen([COASTPIC, *map(str, arguments)])
    try:
        yield
    finally:
        process.send_signal(signal.SIGINT)
        assert process.wait(60) == 0


def eventually(attempt):
    deadline = time.monotonic() + 90
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            if result := attempt():
                return result
        time.sleep(0.2)
    raise TimeoutError(attempt)


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as server:
        return server.getsockname()[1]


def free_ports(count):
    """Return so many in a row."""
    def attempt():
        ports = range(first := free_port(), first + count)
        for port in ports:
            socket.create_server(("127.0.0.1", port)).close()
        return ports

    return eventually(attempt)


def fetch(url, token="", ca_file=None):
    trust = ssl.create_default_context(cafile=ca_file) if ca_file else None
    with urlopen(Request(url, headers={"Authorization": f"Bearer {token}"}), timeout=30, context=trust) as answer:
        return answer.read().decode()


class Cluster:
    """The cluster that writes its cluster.json somewhere under a folder."""

    def __init__(self, folder):
        self.file = eventually(lambda: next(folder.rglob("cluster.json"), None))
        self.manifest = json.loads(self.file.read_text())

    def get(self, path):
        return fetch(self.manifest["nodes"][-1]["url"] + path, self.manifest["console_token"], self.manifest.get("ca_file"))

    def metrics(self):
        """Return every node's, since a replica that only records has no pictures to measure."""
        return "".join(fetch(node["url"] + "/metrics", self.manifest["console_token"]) for node in self.manifest["nodes"])

    @functools.cache
    def tracks(self, time_ms):
        """Return revision 0 of every region, by id."""
        regions = json.loads(self.get("/v1/regions"))["regions"]
        pictures = [json.loads(self.get(f"/v1/regions/{r['id']}/pictures/{time_ms}?revision=0")) for r in regions]
        return {track["id"]: track for picture in pictures for track in picture["tracks"]}


def offset_m(track, lat, lon):
    """Return how far east and north of a track a position is."""
    line = Geodesic.WGS84.Inverse(track["lat"], track["lon"], lat, lon)
    return line["s12"] * math.sin(math.radians(line["azi1"])), line["s12"] * math.cos(math.radians(line["azi1"]))


def holds(stated, exact, offset):
    """Say whether one covariance (ee, en, nn) holds another about a point that is offset from its mean."""
    (east, north), slack = offset, 1 + 1e-6
    ee, en, nn = stated[0] * slack - exact[0] - east * east, stated[1] - exact[1] - east * north, stated[2] * slack - exact[2] - north * north
    return ee >= 0 and nn >= 0 and ee * nn >= en * en


def position_cov(track):
    return track["cov"][0], track["cov"][1], track["cov"][4]


def velocity_error(track, speed, course_deg):
    course = math.radians(course_deg)
    return math.hypot(speed * math.sin(course) - track["ve"], speed * math.cos(course) - track["vn"])


def turn(from_deg, to_deg):
    return (to_deg - from_deg + 180) % 360 - 180
