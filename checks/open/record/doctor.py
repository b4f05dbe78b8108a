"""Plants one lie at a time in a clean record of storm.py, with several sectors, and expects audit.py to catch it.   doctor.py DIR/record.pickle"""
import json, multiprocessing, sys, zlib
sys.dont_write_bytecode = True
import audit


def notes(R, kind): return [e for e in R["notes"] if e["kind"] == kind and e.get("status", 200) == 200 and e["at"] > R["start"] + 30000]
def edit(events, change):
    for e in events: e["body"] = change(e["body"])
def without(field): return lambda body: json.dumps(dict(json.loads(body), **{field: []})).encode()
def lines(change): return lambda body: b"\n".join(change(body.splitlines()))

def drop(R, kind, wanted): R["notes"][:] = [e for e in R["notes"] if e["kind"] != kind or not wanted(e)]
def alerts_without(R, wanted): edit(notes(R, "all alerts"), lambda b: json.dumps(dict(alerts=[x for x in json.loads(b)["alerts"] if not wanted(x)])).encode())
def keep(tracks, wanted): tracks[:] = [x for x in tracks if wanted(x)]
def everywhere(R, revision, change, second=60):
    for r in R["layout"]["regions"]: picture(R, revision, change, r["id"], second)

def picture(R, revision, change, region="r03", second=30):
    key = next(k for k in R["bodies"] if k[:3] == (region, R["start"] + second * 1000, revision))
    p = json.loads(zlib.decompress(R["bodies"][key]))
    change(p["tracks"]) if change else p.pop("bearings", None)
    R["bodies"][(*key[:3], 1)] = zlib.compress(json.dumps(p).encode())
    for e in R["sightings"]:
        if e["sum"] == key[3]: e["sum"] = 1

LIES = [
    ("PB2", lambda R: edit(notes(R, "whole export"), lines(lambda l: l[1:]))),
    ("PB3 logged", lambda R: edit(notes(R, "whole export"), lines(lambda l: l[:1] + l))),
    ("PB3 told", lambda R: R["sends"].append(R["sends"][5])),
    ("PB5 the nodes", lambda R: edit(notes(R, "whole export")[-1:], lambda b: b + b"\n")),
    ("PB5 PP6", lambda R: R["sightings"].append(dict(R["sightings"][500], sum=1, who="past"))),
    ("PB6", lambda R: R["sightings"].append(next(e for e in R["sightings"] if e["who"] == "roam"))),
    ("PH2 an export", lambda R: edit(notes(R, "export"), lambda b: b"")),
    ("PH3", lambda R: edit(notes(R, "trail"), without("points"))),
    ("PP3 PF4 a live", lambda R: picture(R, 0, lambda tracks: [x.update(time_ms=x["time_ms"] - 2000) for x in tracks[0]["sources"]])),
    ("PP4", lambda R: picture(R, 10, lambda tracks: tracks[0].update(existence=.5))),
    ("PP5 finals", lambda R: picture(R, 10, lambda tracks: tracks.extend(tracks[:]))),
    ("PP8 PF11 revision", lambda R: picture(R, 0, lambda tracks: tracks.clear())),
    ("PF14 PP15 finals", lambda R: picture(R, 10, lambda tracks: [x.update(id="NO" + x["id"]) for x in tracks])),
    ("PA2", lambda R: edit(notes(R, "all alerts"), without("alerts"))),
    ("PA12 a confirmed act", lambda R: edit(notes(R, "all acts"), without("acts"))),
    ("PA12 a confirmed note", lambda R: edit(notes(R, "last notes"), without("notes"))),
    ("PA13 of two", lambda R: R["notes"].extend(notes(R, "count"))),
    ("PC2 a revoked", lambda R: next(e for e in R["notes"] if e["kind"] == "revoked").update(status=200)),
    ("PM1 finals show a vessel that", lambda R: everywhere(R, 10, lambda tracks: keep(tracks, lambda x: "remote" not in x["flags"]))),
    ("PM1 PM2 revision 0", lambda R: everywhere(R, 0, lambda tracks: [x.update(seen_ms=x["seen_ms"] - 20000) for x in tracks if "remote" in x["flags"]])),
    ("PM11", lambda R: edit(notes(R, "trail"), without("points"))),
    ("PT11 a picture", lambda R: everywhere(R, 10, None)),
    ("PK1", lambda R: everywhere(R, 0, lambda tracks: [x.pop("identity", None) for x in tracks])),
    ("PK3 PK5 finals", lambda R: everywhere(R, 10, lambda tracks: keep(tracks, lambda x: "manual" not in x["flags"]))),
    ("PK3 PK4", lambda R: alerts_without(R, lambda x: "operator" in x["reason"])),
    ("PA16", lambda R: drop(R, "undo", lambda e: e["key"][0] == "merge")),
    ("PZ3", lambda R: alerts_without(R, lambda x: x.get("rule") == "line")),
    ("PZ5 PZ6", lambda R: edit(notes(R, "passages"), without("passages"))),
    ("PA22 PA1", lambda R: edit(notes(R, "then alerts"), without("alerts"))),
    ("PA22 a replay has that moment's notes", lambda R: edit(notes(R, "then notes"), without("notes"))),
    ("PH18", lambda R: edit(notes(R, "stored"), lambda b: b"")),
    ("PX7 the webhook", lambda R: drop(R, "paged", lambda e: e["event"] == "ended")),
]

def broken(record, row): return sum(len(l) for name, (_, l) in record.items() if name.startswith(row))
def tried(i):
    record = audit.load(sys.argv[1])
    if i >= 0: LIES[i][1](record)
    return dict(audit.check(record)[0])

with multiprocessing.Pool(3) as pool: *lied, clean = pool.map(tried, [*range(len(LIES)), -1], 1)
caught = [broken(rows, row) > broken(clean, row) for (row, _), rows in zip(LIES, lied)]
for (row, _), yes in zip(LIES, caught): print(f"{row:40}", "caught" if yes else "MISSED")
sys.exit(not all(caught))
