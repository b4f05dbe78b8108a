"""Usage: H-2040.py PROGRAM [--control] [--gateway]

Five nodes carry two sectors. A coast file with a lower `sites_per_region` goes in one node at a time, as docs/upgrading.md says.
After two restarts, one sector has the new regions. The nodes that are still ready are asked for all their regions.
With --gateway it is three nodes of one sector, which are all restarted, and a gateway that has yet to be.
The control restarts the same nodes with the same coast file. It takes a minute or two."""
import io
import zipfile
from lib import *


def look(c, n, past):
    """What a client of one node learns of the whole coast. An answer that fails, or says that it lacks something, is left out."""
    got, labels = {}, lambda tracks: {t["sources"][0]["label"] for t in tracks}
    regions = [r["id"] for r in c.json("/v1/regions", node=n)["regions"]]
    for name, path, read in (("latest", "pictures/latest", lambda x: labels(json.loads(x)["tracks"])),
                             ("export", f"reports?from_ms={past}&to_ms={past + 1000}", lambda x: {json.loads(line)["label"] for line in x.splitlines()})):
        answers = [c.ask(f"/v1/regions/{r}/{path}", node=n, timeout=10) for r in regions]
        if all(status == 200 for status, _ in answers):
            got[name] = set().union(*[read(text) for _, text in answers])
    status, text = c.ask("/v1/tracks?bbox=-1.7,50.5,-0.8,51", node=n)
    if status == 200 and not json.loads(text)["unsearched"]:
        got["search"] = {t.get("id") or t["track"]["id"] for t in json.loads(text)["tracks"]}
    status, content = c.ask(f"/v1/evidence?bbox=-1.7,50.5,-0.8,51&from_ms={past}&to_ms={past + 1000}", node=n, raw=True)
    if status == 200:
        lines = zipfile.ZipFile(io.BytesIO(content)).read("pictures.jsonl").splitlines()
        got["evidence"] = {t["id"] for line in lines for t in json.loads(line)["tracks"]}
    link, seen = c.connect(n, 4), {}
    try:
        link.request("GET", "/v1/watch", None, {"Authorization": "Bearer " + c.token("console")})
        stream, until = link.getresponse(), time.time() + 4
        while stream.status == 200 and not stream.getheader("Missing-Regions") and time.time() < until:
            line = stream.readline()
            if line.startswith(b"data:"):
                p = json.loads(line[5:])
                seen[p["region"]] = labels(p["tracks"])
    except (OSError, http.client.HTTPException):
        pass
    if set(seen) >= set(regions):
        got["stream"] = set().union(*seen.values())
    return {name: len(found) for name, found in got.items()}


def case(program, control):
    gateway = "--gateway" in sys.argv
    c = Cluster(program, coast(1 if gateway else 2, sites_per_region=4 if gateway else 2), nodes=3 if gateway else 5).begin()
    if gateway:
        c.add("g", "--gateway")
        c.ready()
    sites = Sites(c)
    sites.vessels = {side: [(f"{side}{i}", 50.70 + .02 * (i % 2), lon + .08 * (i // 2), base + i) for i in range(6)]
                     for side, lon, base in (("w", -1.52, 235000100), ("e", -1.12, 235000200))}
    time.sleep(20)
    past = second(6)
    holders = [set(r["replicas"]) for r in c.json("/v1/regions")["regions"]]
    first = ["n1", "n2", "n3"] if gateway else sorted(holders[0] - holders[-1])[:2]
    rest = [n for n in c.names if n not in first]
    before = look(c, rest[0], past)
    say("before", before)
    if len(first) < 2 or set(before.values()) != {12}:
        raise SetUp(f"{holders} {before}")
    if not control:
        c.edit_coast(lambda file: file.update(sites_per_region=2 if gateway else 1))
    for n in first:
        if n == "n3" and gateway:
            c.ready("n1", "n2")
        c.stop(n)
        c.start(n)
        time.sleep(4)
    time.sleep(30)
    wrong = []
    for n in c.names:
        ready, got = c.readyz(n), look(c, n, past)
        say(n, ready, got)
        if (ready[0] == 200 or gateway) and any(count != 12 for count in got.values()):
            wrong.append(f"{n} (/readyz {ready[0]}) gives, with 200 and no warning, these counts of 12 vessels: {got}")
    return "; ".join(wrong)


main(case)
