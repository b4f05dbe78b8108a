"""Holds a record of storm.py against the promises.   audit.py DIR/record.pickle [--doctor]"""
import bisect, collections, json, math, pickle, subprocess, sys, tempfile, zlib
sys.dont_write_bytecode = True
from lib import LAT, LON, EAST_M, NORTH_M
import audit_more


def check(R):
    rows, T0, world = collections.defaultdict(lambda: [0, []]), R["start"], R["world"]
    def hold(name, good, *where, n=1):
        rows[name][0] += n
        if not good: rows[name][1].append(where)
    def s(ms): return round((ms - T0) / 1000, 2)
    N = collections.defaultdict(list)
    for e in R["notes"]: N[e["kind"]].append(e)
    sector = {r["id"]: r["sector"] for r in R["layout"]["regions"]}
    home = {x["id"]: next(r["sector"] for r in R["layout"]["regions"] if r["bounds"]["west"] <= x["lon"] < r["bounds"]["east"] and r["bounds"]["south"] <= x["lat"] < r["bounds"]["north"]) for x in world.coast["sites"][:len(world.sites)]}
    REMOTE, twins = ("sat", "vms"), {f"v{i}" for i in world.of("twin")}
    pictures = {}
    barred = {"radar-05"} if R["args"]["quarantine"] else set()
    # Exports and verdicts.
    first, logged, accepted, where = {}, collections.defaultdict(list), {}, {}
    for e in N["whole export"]:
        hold("PH1 every node exports afterwards", e["status"] == 200, e["node"], e["region"], e["status"], e["body"][:200])
        if e["status"] == 200:
            hold("PB5 the nodes' exports agree", first.setdefault(e["region"], e["body"]) == e["body"], e["node"], e["region"])
    for region, body in first.items():
        for line in body.splitlines():
            l = json.loads(line)
            key, verdict, at = (l.pop("site"), l.pop("time_ms"), l["label"]), l.pop("verdict"), l.pop("logged_ms")
            logged[key].append(verdict)
            if verdict == "accepted":
                hold("PB3 logged as accepted once", key not in accepted, key)
                hold("PH2 exported as sent", l in R["scans"].get(key[:2], {}).get("tracks", []), key)
                accepted[key], where[key] = at, region
            if verdict in ("accepted", "late"): hold("PV4 the verdict fits logged_ms", (at - key[1] > 10000) == (verdict == "late"), key, verdict, at - key[1])
    acked, told, done = {}, collections.Counter(), {}
    for e in sorted(R["sends"], key=lambda e: e["at"]):
        id = e["site"], e["time"]
        hold("PV10 a good scan gets no 4xx", not 400 <= e["status"] < 500, e["node"], s(e["at"]), e["status"], e["body"][:120])
        if e["status"] not in (200, 503) or (ack := json.loads(e["body"])).get("error"): continue
        labels = [t["label"] for t in R["scans"][id]["tracks"]][:1 if e["why"] == "altered" else None]
        refused = {r["label"]: r["verdict"] for r in ack["refused"]}
        hold("PV1 PV2 answers add up", sum(ack["counts"].values()) == len(labels) and (e["status"] == 503) == bool(ack["counts"]["retry"]), id, e["body"][:200])
        if e["why"] == "altered":
            if e["status"] == 200 and (*id, labels[0]) in acked: hold("PV3 an altered repeat is a conflict", refused.get(labels[0]) == "conflict" or e["at"] > e["time"] + 120000 and refused, e["site"], s(e["time"]), s(e["at"]), e["body"])
            continue
        told[id] += ack["counts"]["accepted"]
        hold("PB3 told accepted once", told[id] <= len(labels), id)
        for f in R["faults"]:
            if f["struck"] < e["sent"] and e["at"] < f["mended"] and not f["partial"] and f["how"] != "starve" and (e["node"] in f["nodes"] or len(f["nodes"]) == 2 and R["args"]["nodes"] == 3 and not R["args"]["admin"]):
                hold("PB1 nothing is saved without a majority", ack["counts"]["accepted"] == 0, id, f["what"])
        for label in labels:
            key, verdict = (*id, label), refused.get(label, "saved")
            if key in acked and acked[key] < e["sent"] and verdict != "retry" and e["at"] < e["time"] + 120000:
                hold("PV3 a repeat is a duplicate", verdict == "saved", e["site"], s(e["time"]), s(e["at"]), verdict)
            if verdict == "saved": acked.setdefault(key, e["at"])
            elif verdict == "late": hold("PB9 late is logged, not accepted, and deserved", "late" in logged[key] and key not in accepted and e["at"] > e["time"] + 9500 or e["at"] > e["time"] + 120000, e["site"], s(e["time"]), label, s(e["at"]), logged[key])
            elif verdict != "retry": hold("PV6 nothing honest is refused", (e["site"] in barred or b"outside the coast" in e["body"]) and key not in accepted, key, e["body"][100:300])
        done.setdefault(id, e["sent"])
    for key in acked: hold("PB2 every acknowledged report is in the export", key in accepted, key[0], s(key[1]), key[2], s(acked[key]))
    by_region = collections.defaultdict(list)
    for key in acked: by_region[where.get(key)].append((key[1], key))
    for l in by_region.values(): l.sort()
    for e in N["export"]:
        if e["status"] == 200:
            has, l = {(x["site"], x["time_ms"], x["label"]) for x in map(json.loads, e["body"].splitlines()) if x["verdict"] == "accepted"}, by_region[e["region"]]
            lacks = [key for _, key in l[bisect.bisect(l, (e["span"][0],)):bisect.bisect(l, (e["span"][1] + 1,))] if acked[key] < e["sent"] and key not in has]
            hold("PH2 an export amid faults has all acknowledged", not lacks and has <= accepted.keys(), e["node"], e["region"], "asked", s(e["sent"]), "for", s(e["span"][0]), len(lacks), "lacking, has", len(has))
    # Versions and streams.
    sums, newest, seen, had = {}, {}, {}, {}
    for e in R["sightings"]:
        name = e["region"], e["time_ms"], e["revision"]
        if name in sums: hold("PB5 PP6 PH1 a version has one content", sums[name]["sum"] == e["sum"], e["region"], s(e["time_ms"]), e["revision"], *[(x["who"], x["node"], s(x["at"])) for x in (sums[name], e)])
        sums.setdefault(name, e); seen.setdefault(name, e["at"])
        if e["who"].startswith(("stay", "roam")):
            hold("PB6 PP7 no stream goes back", e["version"] > newest.get((e["who"], e["region"]), 0), e["who"], e["region"], s(e["at"]))
            newest[e["who"], e["region"]] = e["version"]
        if e["who"] == "latest": hold("PP11 latest is not 6 s behind another node's", seen.get((e["region"], e["time_ms"] + 7000, 0), 1e99) > e["sent"], e["node"], e["region"], s(e["sent"]), s(e["time_ms"]))
    for e in N["fetch"]:
        name = e["region"], e["time"], e["revision"]
        if e["status"] in (200, 404): hold("PH1 no 404 for a version that was served before", e["status"] == 200 or seen.get(name, 1e99) > e["sent"] - 1500, e["node"], e["region"], s(e["time"]), e["revision"], "asked", s(e["sent"]), "served", s(seen.get(name, 0)), e.get("body"))
        if e["who"] == "history": hold("PH1 PP9 history answers afterwards", e["status"] == 200 or e["status"] == 404 and e["revision"] != 10, e["node"], e["region"], s(e["time"]), e["revision"], e["status"], e.get("body"))
        elif e["revision"] == 10 and e["sent"] > e["time"] + 13000 and e["status"] in (200, 404): hold("PH1 an overdue final is no 404", e["status"] == 200, e["node"], e["region"], s(e["time"]), "asked", s(e["sent"]), e.get("body"))
    # What the pictures hold.
    times, ids, flags = collections.defaultdict(list), collections.defaultdict(list), {}
    everyone = collections.defaultdict(list)
    for site, t, label in sorted(accepted): times[site, label].append(t)
    for (region, t, revision), e in sums.items():
        p = json.loads(zlib.decompress(R["bodies"][region, t, revision, e["sum"]]))
        flags[region, t, revision] = p.get("unheard"), p.get("missed_ms")
        pictures[region, t, revision] = p
        for track in p["tracks"]:
            if "manual" in track["flags"]: continue
            for x in track["sources"]:
                key, l = (x["site"], x["time_ms"], x["label"]), times[x["site"], x["label"]]
                hold("PF4 each source is an accepted report", key in accepted, region, s(t), revision, key)
                if x["site"] not in barred and x["site"] not in REMOTE and (home[x["site"]] == sector[region] or revision == 10 and not p.get("unheard")):
                    newer = [u for u in l[bisect.bisect(l, x["time_ms"]):bisect.bisect(l, t)] if revision == 10 or acked.get((x["site"], u, x["label"]), 1e99) < t + 1000 * revision]
                    hold("PP3 PF4 a " + ("final" if revision == 10 else "live revision") + " lists each label's newest saved report", not newer, region, s(t), revision, x["site"], x["label"], s(x["time_ms"]), [s(u) for u in newer[-2:]], track["flags"])
            labels = {x["label"] for x in track["sources"]}
            hold("PF3 weights sum to 1", abs(sum(x["weight"] for x in track["sources"]) - 1) < 1e-3, region, s(t), revision, track["id"])
            if revision in (0, 10): everyone[revision, t].append((track["id"], region, {(x["site"], x["label"]) for x in track["sources"]}, track.get("was", []) + track.get("maybe_was", []), track["flags"]))
            if labels & twins: continue
            hold("PB15 a track is of one vessel", len(labels) == 1, region, s(t), revision, labels)
            for label in labels:
                x, y = world.place(int(label[1:]), t)
                off = math.hypot((track["lon"] - LON) * EAST_M - x, (track["lat"] - LAT) * NORTH_M - y)
                hold("PM4 a remote vessel is within bound_m" if "remote" in track["flags"] else "PF2 the vessel is within bound_m", off <= track["bound_m"], region, s(t), revision, label, round(off), track["bound_m"])
                if revision in (0, 10): ids[revision, t, label].append(dict(region=region, sites={x["site"] for x in track["sources"]}, **{f: track.get(f, []) for f in ("id", "was", "maybe_was", "flags", "mmsi", "identity", "seen_ms", "lat", "lon")}))
    for revision in (0, 10):
        what = "finals" if revision else "revision 0"
        born, before = {}, None
        for t in range(T0, R["end"], 1000):
            if any((r, t, revision) not in flags for r in sector): continue
            tracks = everyone[revision, t]
            count, named = collections.Counter(x[0] for x in tracks), {i for x in tracks for i in [x[0], *x[3]]}
            for id, n in count.items():
                born.setdefault(id, t)
                hold(f"PP5 {what} show an id once, or flag it", n == 1 or any("border" in x[4] for x in tracks if x[0] == id), s(t), id, n > 1 and [(x[1], x[4]) for x in tracks if x[0] == id])
            before = t
        for i, v in enumerate(world.vessels):
            label, last, since = f"v{i}", None, 0
            if label in twins: continue
            for t in range(T0 + 16000, R["end"], 1000):
                if any((r, t, revision) not in flags for r in sector): continue
                got, unheard = ids[revision, t, label], any(flags[r, t, revision][0] for r in sector)
                due = [x for x in home if x not in barred and (l := times[x, label]) and sum(acked.get((x, u, label), 1e99) < t + revision * 1000 - 200 for u in l[bisect.bisect(l, t - 4000):bisect.bisect(l, t)]) >= (1 if x[0] == "a" else 3)]
                if not unheard and (len(due) > 1 or due and due[0][0] == "a"): hold(f"PP8 PF11 {what} show a reported vessel", got, s(t), label, due)
                hold(f"PP5 {'PM1 ' * (v['role'] in ('far', 'enters', 'leaves'))}{what} show a vessel once, or flag it", len(got) < 2 or any("border" in g["flags"] for g in got) or sum(bool(g["mmsi"]) for g in got) == 1 and any("remote" in g["flags"] for g in got), s(t), label, [(g["region"], g["id"], g["flags"]) for g in got], unheard)
                if len(got) == 1:
                    g = got[0]
                    if last and last[0] - since > 15000:
                        hold(f"{'PM5' if v['role'] in ('far', 'enters', 'leaves') else 'PF14 PP15'} {what} keep an id, or list it" + (" (after a gap or unheard)" if unheard or t - last[0] > 1000 else ""), last[1]["id"] in [g["id"], *g["was"], *g["maybe_was"]], label, v["mmsi"], s(last[0]), last[1]["region"], last[1]["id"], s(t), g["region"], g["id"], g["flags"], unheard)
                    if not last or last[1]["id"] != g["id"]: since = t if last else T0
                    last = t, g
    # The finals again, offline.
    with tempfile.TemporaryDirectory() as d:
        json.dump(world.coast, open(f"{d}/coast.json", "w"))
        lines = [dict(received_ms=min(accepted[site, t, x["label"]] for x in kept), scan=dict(scan, tracks=kept)) for (site, t), scan in R["scans"].items()
                 if (kept := [x for x in scan["tracks"] if (site, t, x["label"]) in accepted])]
        acts = {x["act"]["id"]: x for e in N["changes"] if e["status"] == 200 for x in json.loads(e["body"])["changes"] or []}
        mail = {sector[e["region"]]: e for e in N["mail"] if e["status"] == 200}
        for e in mail.values(): open(f"{d}/{e['region']}.jsonl", "wb").write(e["body"])
        for name, more, words in [("PP4 PP17 every final equals fuse --mail", [], [f"--mail={e['region']}={d}/{e['region']}.jsonl" for e in mail.values()])]:
            open(f"{d}/in.jsonl", "w").write("".join(json.dumps(l) + "\n" for l in sorted(lines + more, key=lambda l: l["received_ms"])))
            run = subprocess.run([R["program"], "fuse", "--coast", f"{d}/coast.json", "--in", f"{d}/in.jsonl", "--out", f"{d}/out.jsonl", *words], capture_output=True)
            hold("PP19 fuse runs", run.returncode == 0, run.stderr[-300:])
            for line in open(f"{d}/out.jsonl", "rb") if run.returncode == 0 else []:
                head = json.loads(line[:line.index(b',"tracks":')] + b"}")
                key = head["region"], head["time_ms"], 10
                if head["final"] and key in sums and key[1] < R["end"] and (words or flags[key] == (None, None)):
                    same = sums[key]["sum"] == zlib.crc32(line.strip())
                    plain = lambda p: json.dumps(dict(p, digest=0, tracks=[dict(x, flags=[f for f in x["flags"] if f != "distress"]) for x in sorted(p["tracks"], key=lambda x: x["id"])]))
                    if not same and plain(pictures[key]) == plain(json.loads(line)) and pictures[key]["tracks"] != json.loads(line)["tracks"]:
                        hold("PP17 the exports give fuse a caller's `distress` flag", False, key[0], s(key[1]))
                        continue
                    hold(name, same, key[0], s(key[1]), flags[key], (head.get("unheard"), head.get("missed_ms")), same or audit_more.difference(pictures[key], json.loads(line)))
    if len(set(sector.values())) > 1 and R["args"]["plan"] in ("whole", "calm"):
        for (r, t, revision), f in sorted(flags.items(), key=lambda x: x[0][1]):
            if revision == 10 and T0 < t < R["end"]: hold("PP20 no mail is missed", not f[1], r, s(t), f[0], f[1] and s(f[1]))
    for e in N["trail"]:
        if e["status"] == 200:
            trail, label = json.loads(e["body"]), f"v{e['mmsi'] - 235000100}"
            points = {p["time_ms"] for p in trail["points"]}
            lacks = [s(t) for t in range(T0 + 2000, e["sent"] - 3000, 1000) if any(g["mmsi"] and "remote" not in g["flags"] for g in ids.get((10, t, label), [])) and t not in points
                     and not any(g["from_ms"] <= t <= g["to_ms"] and g["why"] in ("awaiting_final", "sector_unavailable") for g in trail.get("gaps") or [])]
            hold("PH3 a trail has each second, or says to ask again", not lacks, e["node"], label, "asked", s(e["sent"]), lacks[:1], lacks[-1:], len(lacks), [(s(g["from_ms"]), s(g["to_ms"]), g["why"]) for g in trail.get("gaps") or []], trail.get("missing_sectors"), trail.get("complete_from_ms"))
    # Alerts and acts.
    lists = {kind: [(e, json.loads(e["body"])) for e in N[kind] if e["status"] == 200] for kind in ("alerts", "all alerts", "all acts", "last notes", "last zones", "zones")}
    writes = [e for kind in ("ack", "note", "count", "standing", "class", "list", "undo", "manual", "manual note", "manual merge", "manual removal", "merge", "twin note") for e in N[kind] if e["answers"]]
    known, acks = {}, {e["alert"]: e for e in N["ack"]}
    covered = {*acks, *(i for _, l in lists["all alerts"] for x in l["alerts"] if "acknowledged" in x for i in [x["id"], *x.get("folded", [])])}
    for e, l in lists["alerts"] + lists["all alerts"]:
        listed = {i: x for x in l["alerts"] for i in [x["id"], *x.get("folded", [])]}
        for x in l["alerts"]:
            fixed = [x[f] for f in ("kind", "tracks", "lat", "lon", "raised_ms", "rank", "reason")]
            if x["kind"] == "distress": fixed[1] = None  # a list gives it the track of a copy that it folds in
            hold("PA1 an alert is the same everywhere", known.setdefault(x["id"], (fixed, e["at"]))[0] == fixed, e["node"], s(e["at"]), x["id"], fixed, known[x["id"]][0])
        if l.get("missing_sectors"): continue
        callers = collections.Counter(x["caller"].get("mmsi") for x in l["alerts"] if "caller" in x)
        for call in N["call"]:
            if call["at"] + 7000 < e["sent"]: hold("PA2 PA3 a confirmed call has one alert", callers[call["mmsi"]] == 1, e["node"], s(e["sent"]), call["scan"]["site"], "confirmed", s(call["at"]), callers[call["mmsi"]])
        for id, (fixed, at) in known.items():
            if at + 7000 < e["sent"] and (id not in covered or e["kind"] == "all alerts") and fixed[4] >= T0: hold("PA11 an alert stays listed", id in listed, e["kind"], e["node"], s(e["sent"]), id, fixed[0], s(fixed[4]))
        for id, w in acks.items():
            if w["answers"] and w["answers"][0][0] == 200 and w["answers"][0][2] + 7000 < e["sent"] and id in listed: hold("PA12 an acknowledgement stays", "acknowledged" in listed[id], e["kind"], e["node"], s(e["sent"]), id, s(w["answers"][0][2]))
    for e in writes:
        def act(answer):
            x = json.loads(answer[1])
            return answer[0], answer[0] == 200 and next((y["act"] for y in [x, *x.values()] if isinstance(y, dict) and "act" in y), x.get("id"))
        if len(e["answers"]) == 2: hold("PA13 a repeated key gets the first answer", act(e["answers"][0]) == act(e["answers"][1]), e["kind"], s(e["sent"]), [(x[0], x[1][:160], s(x[2]), x[3]) for x in e["answers"]])
        hold("PV10 a good write gets no 4xx", e["answers"][0][0] in (200, 412), e["kind"], e["path"], s(e["sent"]), e["answers"][0][:2], s(e["answers"][0][2]), e["answers"][0][3])
        for by, l in lists["all acts"] if e["kind"] != "standing" else []:
            if e["answers"][0][0] == 200: hold("PA12 a confirmed act is listed once", sum(x["id"] == act(e["answers"][0])[1] for x in l["acts"]) == 1, by["node"], e["kind"], s(e["sent"]), act(e["answers"][0]))
            elif e["kind"] == "count": hold("PA13 a refused write is not saved", not any(x.get("zone", {}).get("name") == e["request"]["name"] and not x.get("set_aside") for x in l["acts"]), by["node"], s(e["sent"]), e["request"]["name"], e["tries"])
    won = collections.Counter(e["value"] for e in N["count"] if e["answers"] and e["answers"][0][0] == 200)
    for value, n in won.items(): hold("PA13 of two writes on one version, one wins", n == 1, value)
    for e, l in lists["zones"] + lists["last zones"]:
        least = max([w["value"] for w in N["count"] if w["answers"] and w["answers"][0][0] == 200 and w["answers"][0][2] + 7000 < e["sent"]], default=0)
        if not l.get("missing_sectors"): hold("PA12 a confirmed zone stays", max([int(z["name"].split()[0]) for z in l["zones"] if z["id"] == "count"], default=0) >= least, e["node"], s(e["sent"]), least, [z.get("name") for z in l["zones"]])
    for e in N["read note"]:
        due = [w for w in N["note"] if w["vessel"] == e["vessel"] and w["answers"] and w["answers"][0][0] == 200 and w["answers"][0][2] + 5000 < e["sent"]]
        if due and e["status"] in (200, 404): hold("PA15 a note follows its vessel", e["status"] == 200 and json.loads(e["body"])["text"].startswith(f"v{e['vessel']} "), e["node"], s(e["sent"]), f"v{e['vessel']}", world.vessels[e["vessel"]]["mmsi"], e["id"], "written", s(due[-1]["sent"]), due[-1]["id"], e["body"][:80])
    for e, l in lists["last notes"]:
        for w in {w["vessel"]: w for w in N["note"]}.values():
            if w["answers"] and w["answers"][0][0] == 200: hold("PA12 a confirmed note stays", any(w["request"]["text"] in x["text"] for x in l["notes"]), e["node"], w["request"], s(w["sent"]))
    heard = collections.defaultdict(list)
    for (site, t, _), at in acked.items(): heard[site].append((at, t))
    heard = {site: sorted(set(l)) for site, l in heard.items()}
    for e in N["sites"]:
        for x in json.loads(e["body"])["sites"] if e["status"] == 200 else []:
            l = heard.get(x["id"], [])
            if any(t > e["at"] - 7000 for _, t in l[bisect.bisect(l, (e["sent"] - 7000,)):bisect.bisect(l, (e["sent"] - 2000,))]):
                hold("PV14 a site that reports is not silent", x["state"] != "silent", e["node"], s(e["sent"]), x["id"], x.get("reason"))
            if world.vessels: hold("PF16 an honest site is not suspect", x["state"] != "suspect", e["node"], s(e["sent"]), x["id"], x.get("reason"))
    for e in N["verify"]: hold("PH9 PH13 verify passes", e["status"] == 0, e["words"][1], e["words"][-3][-8:], e["words"][-1][-3:], e["text"][-300:])
    for e in N["evidence"]: hold("PH12 evidence can be had afterwards", e["status"] == 200, e["node"], e.get("body"))
    changes = [(json.loads(e["answers"][0][1]).get("effect_ms", 0), e["bars"], e) for e in N["standing"] if "bars" in e and e["answers"] and e["answers"][0][0] == 200]
    for (since, bars, e), (until, _, following) in zip(changes, changes[1:]):
        hold("PV12 a change holds from the next second", e["sent"] < since <= e["answers"][0][2] + 1000, e["path"], s(e["sent"]), s(since), s(e["answers"][0][2]))
        for t in range(since, until, 1000) if bars else []:
            for revision in (0, 10):
                showing = {x[1] for x in everyone[revision, t] if any(y[0] == "radar-05" for y in x[2]) and not flags[x[1], t, revision][0]}
                hold("PV11 a barred site leaves the picture", not showing, s(t), revision, showing, e["path"], "from", s(since), "to", s(until))
        for x in R["sends"]:
            if x["site"] == "radar-05" and x["status"] == 200 and since < x["time"] < until - 1000 and x["why"] != "altered":
                counts = json.loads(x["body"])["counts"]
                if bars and min(accepted.get((x["site"], x["time"], y["label"]), 1e99) for y in R["scans"][x["site"], x["time"]]["tracks"]) > e["answers"][0][2]: hold("PV11 a barred site's reports are refused", not counts["accepted"] + counts["duplicate"], s(x["time"]), s(x["at"]), s(since), s(until))
                elif not bars and x["at"] < following["sent"] and x["sent"] > e["answers"][0][2]: hold("PV11 a released site's reports count", not counts["invalid"], s(x["time"]), s(x["at"]), s(since), s(until), x["body"][100:250])
    for e in N["revoked"]: hold("PC2 a revoked token gets no picture", e["status"] != 200, e["node"], s(e["sent"]))
    for e in N["issued"]: hold("PC2 PC4 a new token is not refused", e["status"] not in (401, 403), e["node"], s(e["sent"]))
    for e in N["last history"]:
        for x in json.loads(e["body"])["sectors"] if e["status"] == 200 else []:
            hold("PH7 history has no gap or dispute", not x.get("gaps") and not any(u.get("disputed_by") for u in x.get("unverified") or []), e["node"], x)
    hold("PL5 the cluster recovers, and no node dies", not N["stuck"] and not N["died"], [(e["kind"], e.get("node"), s(e["at"])) for e in N["stuck"] + N["died"]])
    audit_more.check(locals())
    def spans(ts):
        out = []
        for t in sorted(set(ts)):
            if out and t - out[-1][1] <= 1: out[-1][1] = t
            else: out.append([t, t])
        return " ".join(f"{a:.0f}-{b:.0f}" for a, b in out)
    seconds, roam = range(T0 + 15000, R["end"], 1000), {(e["region"], e["time_ms"]): e["at"] for e in R["sightings"] if e["who"] == "roam"}
    load = sorted(e["value"] for e in N["load"])
    return rows, [f"faults {len(R['faults'])}, acknowledged {len(acked)}, load average {load[0]:.0f} to {load[-1]:.0f}",
        "no revision 0: " + spans(s(t) for t in seconds for r in sector if (r, t, 0) not in seen),
        "revision 0 after 2 s: " + spans(s(t) for t in seconds for r in sector if seen.get((r, t, 0), 0) > t + 2000),
        "unheard finals: " + spans(s(t) for (r, t, v), f in flags.items() if v == 10 and f[0] and t > T0),
        "undelayed scans not accepted: " + spans(s(t) // 1 for (x, t), scan in R["scans"].items() if x not in barred and x not in REMOTE and t < R["end"] and scan["tracks"] and (x, t, scan["tracks"][0]["label"]) not in accepted and next(y for y in world.sites if y["id"] == x).get("delay", 9999) < 1000),
        "alerts: " + str(dict(collections.Counter(f[0] for f, _ in known.values() if f[4] < R["end"])))]


def report(record, most=3):
    rows, lines = check(record)
    for name, (n, broken) in sorted(rows.items()):
        print(f"{'BROKEN' if broken else 'kept':6} {name:75} {n:8} {len(broken):6}")
        for where in broken[:most] + broken[most:][-1:]: print("    !", str(where)[:420])
    print(*("# " + l for l in lines), sep="\n")
    return int(any(broken for _, broken in rows.values()))


def load(path): return pickle.loads(zlib.decompress(open(path, "rb").read()))


if __name__ == "__main__":
    sys.exit(report(load(sys.argv[1]), int(sys.argv[2]) if sys.argv[2:] else 3))
