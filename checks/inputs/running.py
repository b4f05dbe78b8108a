"""Runs a cluster and its site agents, and reads what they make of a feed."""

import json
import math
import subprocess
import time
import urllib.error
import urllib.request
from datetime import UTC, datetime
from pathlib import Path

COASTPIC = Path(__file__).resolve().parents[2] / "bin" / "coastpic"
PATIENCE_S = 90
FINAL_REVISION_AFTER_S = 12


def wait_for(what, attempt):
    """Return the first answer of attempt that is not empty."""
    deadline = time.monotonic() + PATIENCE_S
    while not (answer := attempt()):
        assert time.monotonic() < deadline, f"no {what} after {PATIENCE_S} s"
        time.sleep(0.2)
    return answer


def offset_m(origin, place):
    """Return how far east and north one (lat, lon) is of another near it, to a part in a few hundred."""
    metres_per_degree = 111_320
    return ((place[1] - origin[1]) * metres_per_degree * math.cos(math.radians(origin[0])),
            (place[0] - origin[0]) * metres_per_degree)


class Cluster:
    """Three nodes, and the agents started on them, until the with block ends."""

    def __init__(self, folder, coast):
        self.folder, self.coast, self.processes = folder, coast, []

    def __enter__(self):
        self.folder.mkdir()
        (self.folder / "coast.json").write_text(json.dumps(self.coast))
        self.start("up", "up", "--coast", self.folder / "coast.json", "--nodes", 3, "--dir", self.folder)
        wait_for("cluster.json", (self.folder / "cluster.json").exists)
        self.manifest = json.loads((self.folder / "cluster.json").read_text())
        return self

    def __exit__(self, *_):
        for process in reversed(self.processes):
            process.terminate()
            process.wait()

    def start(self, name, *arguments):
        with open(self.folder / f"{name}.log", "w") as log:
            self.processes.append(subprocess.Popen([COASTPIC, *map(str, arguments)], stdout=log, stderr=log))
        return self.processes[-1]

    def agent(self, site, format, feed, *flags):
        return self.start(site, "site", "--site", site, "--format", format, "--from", feed,
                          "--dir", self.folder / site, "--cluster", self.folder, *flags)

    def replay(self, site, format, recording, start_s, *flags):
        return self.agent(site, format, recording, "--start", datetime.fromtimestamp(start_s, UTC).isoformat(), *flags)

    def agent_log(self, site):
        return [json.loads(line) for line in (self.folder / f"{site}.log").read_text().splitlines()]

    def get(self, path):
        request = urllib.request.Request(self.manifest["nodes"][0]["url"] + path,
                                         headers={"Authorization": "Bearer " + self.manifest["console_token"]})
        with urllib.request.urlopen(request, timeout=PATIENCE_S) as answer:
            return answer.read()

    def regions(self):
        return [region["id"] for region in json.loads(self.get("/v1/regions"))["regions"]]

    def final_tracks(self, second):
        """Return the tracks of the whole coast, as they finally stand for one second."""
        def final(region):
            try:
                picture = json.loads(self.get(f"/v1/regions/{region}/pictures/{second * 1000}"))
            except urllib.error.HTTPError:
                return None
            return picture if picture["final"] else None

        time.sleep(max(0, second + FINAL_REVISION_AFTER_S - time.time()))
        return [track for region in self.regions() for track in wait_for("final picture", lambda: final(region))["tracks"]]

    def reports(self, from_s, to_s):
        return [json.loads(line) for region in self.regions() for line in
                self.get(f"/v1/regions/{region}/reports?from_ms={from_s * 1000}&to_ms={to_s * 1000}").splitlines()]
