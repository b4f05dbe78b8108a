"""Reports one vessel as the site radar-017, and watches until it has been in five pictures.

    bin/coastpic up --coast examples/coast.json --nodes 3 --dir out/cluster &
    python3 examples/python/round_trip.py out/cluster/cluster.json

It needs only the standard library, and carries on if a node fails.
"""

import itertools
import json
import math
import ssl
import sys
import threading
import time
from http.client import HTTPException
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import Request, urlopen

SITE, LABEL = "radar-017", "python-example"
CLUSTER = json.loads(Path(sys.argv[1]).read_text())
TLS = ssl.create_default_context(cafile=CLUSTER["ca_file"])


def lines(path, token, headers, body=None):
    """Yield the lines of an answer. Whenever a node fails or falls silent, ask the next."""
    for node in itertools.cycle(CLUSTER["nodes"]):
        request = Request(node["url"] + path, body, {"Authorization": f"Bearer {token}", **headers})
        try:
            with urlopen(request, timeout=2, context=TLS) as answer:
                yield from (line for line in answer if line.endswith(b"\n"))  # never one cut short
        except HTTPError as refusal:
            if refusal.code < 500 and refusal.code != 429:  # every node would say the same
                raise RuntimeError(refusal.read().decode()) from None
        except (OSError, HTTPException) as failure:
            print(f"{node['name']}: {failure}", file=sys.stderr)
        time.sleep(0.1)


def post(scan):
    """Send a scan until every report has a verdict. Sending it twice never counts it twice."""
    answer = lines("/v1/scans", CLUSTER["site_tokens"][SITE], {"Content-Type": "application/json"}, json.dumps(scan).encode())
    for refusal in json.loads(next(answer))["refused"]:
        print(f"{refusal['label']} is {refusal['verdict']}: {refusal['reason']}", file=sys.stderr)


def pictures():
    """Yield each new picture. Last-Event-ID keeps the versions from going back on another node."""
    headers = {}
    for line in lines("/v1/watch", CLUSTER["console_token"], headers):
        field, _, value = line.decode().partition(":")
        if field == "id":
            event_id = value.strip()
        elif field == "data":
            headers["Last-Event-ID"] = event_id
            yield json.loads(value)


def sail():
    start = time.time()
    while True:
        now = time.time()
        report = {"label": LABEL, "lat": 50.70 + 5 * (now - start) / 111_245, "lon": -1.0, "ve": 0, "vn": 5,
                  "cov": [400, 0, 0, 0, 400, 0, 0, 1, 0, 1], "existence": 0.99}  # one sigma is 20 m, and 1 m/s
        scan = {"site": SITE, "time_ms": round(now * 1000), "tracks": [report]}
        threading.Thread(target=post, args=[scan], daemon=True).start()  # a slow answer must not hold up the next
        time.sleep(1)


threading.Thread(target=sail, daemon=True).start()
ours = ((picture["time_ms"], track) for picture in pictures() for track in picture["tracks"]
        if any((source["site"], source["label"]) == (SITE, LABEL) for source in track["sources"]))
for time_ms, track in itertools.islice(ours, 5):
    print(f"{time_ms}: {track['id']} is at {track['lat']:.5f}, {track['lon']:.5f},"
          f" give or take {math.ceil(math.sqrt(track['cov'][0]))} m east", flush=True)
