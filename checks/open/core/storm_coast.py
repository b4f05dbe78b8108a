"""A simulated coast under faults, recorded and checked. SCENARIO, SEED, LASTS, NODES, KINDS, DISKS, SETTINGS, ONE (no borders)."""
import collections, itertools, re
import lib
from lib import *
from machines import power_cut
E = os.environ.get
SEED, SECONDS, KINDS = int(E("SEED", 1)), int(E("LASTS", 200)), E("KINDS", "none").split()
dice, over, flaws, counts = random.Random(SEED), threading.Event(), collections.defaultdict(list), collections.Counter()
START = 0

def flaw(kind, *words):
    flaws[kind].append(words)
    if len(flaws[kind]) < 5:
        say("FLAW", kind, *words)

def at(ms):
    return round(ms / 1000 - BEGAN, 1)

def spans(ts):
    out = []
    for t in sorted({int(at(t)) for t in ts}):
        if out and t - out[-1][1] <= 1: out[-1][1] = t
        else: out.append([t, t])
    return out

def trial():
    H = lib.HOME
    code, text = run("simulate", "--scenario", E("SCENARIO", "borders+hulls"), "--seconds", SECONDS, "--seed", SEED, "--form", "jsonl", "--no-truth", "--out", H / "sim",
                     *(["--strait-vessels", E("STRAIT")] if E("STRAIT") else []), timeout=300)
    say(text)
    coast = json.loads((H / "sim/coast.json").read_text())
    if E("ONE"): coast.pop("borders", None)
    c = Cluster(E("NODES", "n1 n2 n3").split(), coast, settings=E("SETTINGS", ""))
    if E("DISKS"):
        for n in c.nodes: n.disk()
    try:
        return storm(c.up(), H, coast)
    finally:
        over.set()
        for n in c.nodes:
            n.kill()
        for n in c.nodes:
            if os.path.ismount(n.data): subprocess.run(["umount", "-l", n.data])

def storm(c, H, coast):
    regs = c.nodes[0].must("GET", "/v1/regions")["regions"]
    regions = [r["id"] for r in regs]
    start = now_ms() // 1000 * 1000 + 2000
    shift = start - 1798761600000
    sent, saved, versions, pics, heads = {}, {}, {}, {}, {}
    anyone = lambda: random.choice([n for n in c.nodes if n.running() and n.name[0] != "w"] or c.nodes)
    pool = collections.defaultdict(list)

    def post(n, site, body):
        try: link = pool[n].pop()
        except IndexError: link = http.client.HTTPSConnection(n.host, n.port, timeout=2.5, context=c.tls)
        try:
            link.request("POST", "/v1/scans", body, {"Authorization": "Bearer " + c.tokens["site_tokens"][site], "Content-Type": "application/json"})
            a = link.getresponse(); got = a.status, json.loads(a.read()); pool[n].append(link)
            return got
        except (OSError, http.client.HTTPException, ValueError):
            link.close(); pool[n].clear()
            return 0, None

    def send(site, ms, part, body, altered=False):
        for k in range(30):
            known, asked = saved.get((site, ms, part)), now_ms()
            status, a = post(n := anyone(), site, body)
            if status not in (0, 200, 503): flaw("status", n, status, a)
            if status == 200:
                v = a["counts"]
                if known and now_ms() - ms < 110_000 and (v["accepted"] or v["duplicate"] + v["conflict"] != known[1] or bool(v["conflict"]) != altered and not v["invalid"]):
                    flaw("verdict", n, site, at(ms), "saved at", at(known[0]), known[1], "altered" * altered, str(a)[:300])
                if v["late"] and now_ms() - ms < 9000: flaw("late", n, site, at(ms), at(now_ms()))
                if v["accepted"] and asked - ms > 11000: flaw("old accepted", n, site, at(ms), at(asked))
                if bad := [x for x in a["refused"] if x["verdict"] == "invalid" and "bounds" not in x["reason"]]: flaw("invalid", at(ms), n, site, bad[0])
                if v["accepted"] + v["duplicate"] and not altered: saved.setdefault((site, ms, part), (now_ms(), v["accepted"] + v["duplicate"]))
                counts["answers"] += 1; counts["late scans"] += bool(v["late"])
                return
            if now_ms() - ms > 12000 or over.is_set(): break
            time.sleep(.25)
        counts["unanswered"] += 1

    def sites():
        for line in open(H / "sim/recording.jsonl", "rb"):
            m = re.match(rb'\{"received_ms":(\d+),"scan":\{"site":"([^"]+)","time_ms":(\d+)', line)
            if not m: continue
            site, ms = m[2].decode(), int(m[3]) + shift
            if over.wait(max(0, (int(m[1]) + shift - now_ms()) / 1000)): return
            rest = line[m.end():].rstrip()[:-1]
            if b"_ms" in rest: rest = re.sub(rb'_ms":(\d{13})', lambda x: b'_ms":%d' % (int(x[1]) + shift), rest)
            sent[site, ms, hash(rest)] = body = b'{"site":"%s","time_ms":%d' % (m[2], ms) + rest
            threading.Thread(target=send, args=[site, ms, hash(rest), body], daemon=True).start()

    def repeats():
        while not over.wait(.3):
            if recent := list(saved)[-1500:]:
                key, alter = random.choice(recent), random.random() < .3
                send(*key, sent[key].replace(b'"lat":', b'"heading_deg":1.25,"lat":', 1) if alter and b"heading" not in sent[key][:400] else sent[key], alter and b"heading" not in sent[key][:400])

    def note(n, raw, how):
        head = json.loads(raw[:raw.index(b',"tracks":')] + b"," + (raw[raw.rindex(b'],"unheard"') + 2:] if b'],"unheard"' in raw[-200:] else raw[raw.rindex(b'],"missed_ms"') + 2:] if b'],"missed_ms"' in raw[-200:] else b'"x":0}'))
        key = head["region"], head["version"]
        if versions.setdefault(key, (head["digest"], n, how))[0] != head["digest"]:
            flaw("two digests", key, at(head["time_ms"]), head["revision"], versions[key][1:], n, how)
        k = head["region"], head["time_ms"], head["revision"]
        if k not in heads:
            heads[k] = head | {"got": now_ms() if how == "live" else None}
            if head["revision"] in (0, 10): pics[k] = raw
        return head

    def watch(query):
        state = {}
        while not over.wait(.1):
            n = anyone()
            link = http.client.HTTPSConnection(n.host, n.port, timeout=3, context=c.tls)
            try:
                link.request("GET", "/v1/watch" + query, headers={"Authorization": "Bearer " + c.tokens["console_token"]} | ({"Last-Event-ID": state["id"]} if "id" in state else {}))
                a, end, pending = link.getresponse(), time.time() + random.uniform(3, 20), None
                if a.status not in (200, 503): flaw("watch", n, a.status, a.read(300))
                a = __import__("io").BufferedReader(a, 1 << 16) if 0 else a
                buf = b""
                while a.status == 200 and time.time() < end and not over.is_set() and (more := a.read1(1 << 20)):
                    *lines, buf = (buf + more).split(b"\n")
                    for line in lines:
                        if line.startswith(b"id: "): pending = line[4:].strip().decode()
                        elif line.startswith(b"data: ") and b'"digest"' in line[:400]:
                            p = note(n, line[6:], "live")
                            if p["version"] <= state.get(p["region"], 0): flaw("stream goes back", n, p["region"], at(p["time_ms"]))
                            state[p["region"]], state["id"] = p["version"], pending
                            counts["pictures"] += 1
            except (OSError, http.client.HTTPException):
                pass
            finally:
                link.close()

    def poll(r):
        t, link = start, None
        while not over.wait(max(.01, (t + 11500 - now_ms()) / 1000)):
            if not link: n = anyone(); link = http.client.HTTPSConnection(n.host, n.port, timeout=3, context=c.tls)
            try:
                link.request("GET", f"/v1/regions/{r}/pictures/{t}?revision=10", headers={"Authorization": "Bearer " + c.tokens["console_token"]})
                a = link.getresponse(); text = a.read()
                if a.status == 200: note(n, text.strip(), "polled"); t += 1000
                if a.status == 200 and t % 13000: continue
                if a.status != 200 and now_ms() - t > 200000: t += 1000
            except (OSError, http.client.HTTPException): pass
            link.close(); link = None; time.sleep(.3)

    for r in regions: threading.Thread(target=poll, args=[r], daemon=True).start()
    threads = [threading.Thread(target=f, args=a, daemon=True) for f, *a in [(sites,), (repeats,), (watch, ""), (watch, "?revisions=all" + E("WATCH", "&regions=" + regions[len(regions) // 2]))]]
    for t in threads: t.start()
    say("began; regions", [(r["id"], r["sector"]) for r in regs])
    holders = lambda: [n for n in c.nodes if n.name[0] != "g"]

    def strike(n, kinds=("kill", "pause", "cut", "power", "power")):
        kind, s = dice.choice(kinds), dice.choice([dice.uniform(.2, 4), dice.uniform(.2, 8), dice.uniform(8, 20)])
        say(kind, n, f"for {s:.1f} s"); counts["faults"] += 1
        if kind == "pause":
            n.process.send_signal(signal.SIGSTOP); time.sleep(s); return n.process.send_signal(signal.SIGCONT)
        if kind == "cut":
            cut(*[(n, o) for o in c.nodes if o != n]); time.sleep(s); return cut()
        power_cut(n) if kind == "power" else n.kill()
        if kind == "empty":
            for f in n.data.iterdir(): shutil.rmtree(f) if f.is_dir() else f.unlink()
        time.sleep(s); n.start()

    def everything():
        s = dice.choice([0, 0, 3, 15]); say("power cut on all for", s); counts["faults"] += 1
        power_cut(*c.nodes); time.sleep(s)
        for n in dice.sample(c.nodes, len(c.nodes)): n.start(); time.sleep(dice.random())

    def centre():
        centres = sorted({n.centre for n in holders()})
        name, how, s = dice.choice(centres), dice.choice(["power", "cut"]), dice.choice([3, 15, 25])
        lost, rest = [n for n in c.nodes if n.centre == name], [n for n in c.nodes if n.centre != name]
        say("centre", name, "lost by", how, "for", s); counts["centres"] += 1
        cut(*itertools.product(lost, rest)) if how == "cut" else power_cut(*lost)
        if len(centres) == 2:
            time.sleep(dice.choice([2, 3, 6]))
            code, text = (n := dice.choice(rest)).admit("--take-over")
            say("take over at", n, code, text.replace("\n", " | ")[-(900 if code else 100):])
            if code: flaw("takeover fails", text[-200:])
            elif not until(lambda: all(n.get("/readyz?for=reports")[0] == 200 for n in rest), 40): flaw("not ready after a takeover", [(n, n.get("/readyz")) for n in rest])
            if dice.random() < .4 and not code:
                say("and a power cut there"); power_cut(*rest)
                for n in rest: n.start()
        time.sleep(s); cut()
        for n in lost if how == "power" else (): n.start()
        time.sleep(8)

    def clock():
        n, by = dice.choice(c.nodes), dice.choice([-3600, -20, -4, -.9, .45, .9, 4, 20, 3600, 86400 * 40])
        say("clock of", n, by); n.step(by); counts["clocks"] += 1
        time.sleep(dice.uniform(0, 3))
        dice.choice([lambda: strike(n), lambda: strike(dice.choice(c.nodes)), lambda: time.sleep(8)])()
        time.sleep(dice.uniform(2, 6)); n.step(0); say("clock mended")

    def clocks():
        by = dice.choice([-3600, -20, -7, 8, 20, 3600])
        ns = dice.sample(c.nodes, dice.choice([len(c.nodes), len(c.nodes) // 2 + 1]))
        say("clocks of", ns, by); counts["clocks"] += 1
        for n in ns: n.step(by)
        time.sleep(dice.uniform(0, 3))
        dice.choice([lambda: strike(dice.choice(c.nodes)), lambda: time.sleep(12)])()
        time.sleep(dice.uniform(2, 6))
        for n in ns: n.step(0)
        say("clocks mended")

    def fork(faults):
        by = collections.Counter(r["sector"] for r in holders()[0].must("GET", "/v1/regions")["regions"])
        status, a = dice.choice(holders()).ask("POST", f"/v1/sectors/{by.most_common(1)[0][0]}/divide")
        say("divide", status, a)
        if status == 200:
            counts["divide"] += 1
            time.sleep(max(0, a["at_ms"] / 1000 + dice.choice([-2, -.5, -.05, .05, .5, 2, 6, 12]) - time.time()))
            dice.choice(faults)()
            time.sleep(max(0, a["at_ms"] / 1000 + 3 - time.time()))

    def starve(a, b):
        cores = os.sched_getaffinity(0)
        while not over.wait(.5):
            want = {min(cores)} if a < (now_ms() - start) / 1000 < b else cores
            for n in c.nodes:
                try:
                    for t in os.listdir(f"/proc/{n.process.pid}/task"): os.sched_setaffinity(int(t), want)
                except OSError: pass

    if E("STARVE"): threading.Thread(target=starve, args=list(map(int, E("STARVE").split())), daemon=True).start()
    one = lambda: strike(dice.choice(c.nodes))
    acts = dict(none=lambda: time.sleep(5), fault=one, all=everything, centre=centre, clock=clock, clocks=clocks, empty=lambda: strike(dice.choice(c.nodes), ["empty"]),
                fork=lambda: fork([one, everything] if E("DISKS") else [one]), divide=lambda: fork([lambda: 0]))
    time.sleep(17)
    try:
        while now_ms() < start + SECONDS * 1000 - 25000:
            acts[dice.choice(KINDS)]()
            for n in c.nodes:
                if not n.running(): flaw("ended by itself", n, n.log.read_text()[-600:]); n.start()
            time.sleep(2); waited = time.time()
            if E("STARVE"): time.sleep(10); say([str(n.get("/readyz", timeout=3)[1])[:90] for n in c.nodes])
            else: c.await_ready(seconds=100)
            if time.time() - waited > 15: say(f"ready after {time.time() - waited:.0f} s")
    except SetUp as e:
        flaw("stuck", e, c.command("status")[1])
    threads[0].join()
    (H / "sim/recording.jsonl").unlink()
    time.sleep(max(0, start / 1000 + SECONDS + 14 - time.time()))
    if E("STARVE"): c.await_ready(seconds=150); time.sleep(8)
    over.set(); time.sleep(3)
    say("checking", dict(counts))
    end = start + SECONDS * 1000 - 3000

    def raw(n, path):
        for _ in range(10):
            link = http.client.HTTPSConnection(n.host, n.port, timeout=90, context=c.tls)
            try:
                link.request("GET", path, headers={"Authorization": "Bearer " + c.tokens["admin_token"]})
                a = link.getresponse(); got = a.status, a.read()
            except (OSError, http.client.HTTPException) as e: got = 0, repr(e).encode()
            link.close()
            if got[0] not in (0, 503): break
            time.sleep(.5)
        return got

    full = [n for n in c.nodes if n.name[0] == "n"]
    listed, texts = collections.Counter(), []
    for i, r in enumerate(regions):
        status, text = raw(full[i % len(full)], f"/v1/regions/{r}/reports?from_ms={start - 5000}&to_ms={now_ms()}")
        if status != 200: flaw("export fails", r, status, text[:300]); continue
        for m in re.finditer(rb'"site":"([^"]+)","time_ms":(\d+),[^\n]*"verdict":"accepted"', text): listed[m[1].decode(), int(m[2])] += 1
        texts.append(text)
        if not i: say(text[:300])
    sums, unsure = collections.Counter(), {k[:2] for k in sent if k not in saved}
    for key, (when, size) in saved.items(): sums[key[:2]] += size
    for key, size in sums.items():
        if listed[key] < size or listed[key] > size and key not in unsure: flaw("export", at(key[1]), key[0], "acknowledged", size, "listed", listed[key])
    taken, labels = set(saved), set()
    for text in texts:
        for m in re.finditer(rb'^\{"label":("[^"]+")[^\n]*"site":"([^"]+)","time_ms":(\d+),[^\n]*"verdict":"accepted"', text, re.M):
            if (key := (m[2].decode(), int(m[3]))) in unsure: labels.add((key, m[1]))
    for key in unsure:
        if listed[key] - sums[key]:
            parts = [k for k in sent if k[:2] == key and k not in saved]
            fits = [[k for k in parts if (key, re.search(rb'"label":("[^"]+")', sent[k])[1]) in labels]]
            taken |= set(fits[0] if fits else ())
    regs = full[0].must("GET", "/v1/regions")["regions"]
    mail = []
    for s, r in {r["sector"]: r["id"] for r in regs}.items():
        status, text = raw(dice.choice(full), f"/v1/regions/{r}/mail?from_ms={int(BEGAN * 1000)}&to_ms={now_ms()}")
        if status != 200: flaw("mail fails", r, status, text[:300])
        (H / f"mail-{s}.jsonl").write_bytes(text); mail += ["--mail", f"{r}={H}/mail-{s}.jsonl"]
    with open(H / "rec.jsonl", "wb") as f:
        for key in sorted(sent, key=lambda k: k[1]):
            if key in taken or b'"tracks":[]' in sent[key]: f.write(b'{"received_ms":%d,"scan":%s}\n' % (key[1] + 50, sent[key]))
    fuses = {name: subprocess.Popen([PROGRAM, "fuse", "--coast", c.coast_file, "--in", H / "rec.jsonl", "--out", H / f"{name}.jsonl", "--alerts", H / f"{name}-alerts.jsonl", *more], stdout=subprocess.DEVNULL)
             for name, more in (("mailed", mail), ("plain", [])) if name == "mailed" or not counts["divide"]}
    CHILDREN.extend(fuses.values())
    seconds = range(start + 2000, end, 1000)
    for t in seconds:
        n = full[t // 30000 % len(full)]
        for r, rev in itertools.product(regions, (10, 0)):
            if rev == 10 and (r, t, 10) not in pics or t % 37000 == 0 and (r, t, rev) in pics:
                status, text = raw(n, f"/v1/regions/{r}/pictures/{t}?revision={rev}")
                note(n, text.strip(), "history") if status == 200 else flaw("no picture", n, r, at(t), rev, status, text[:200])
    absent = {t: raw(full[0], f"/v1/regions/{regions[0]}/pictures/{t}?revision=0")[0] for t in seconds if t % 3000 == 0 and (regions[0], t, 0) not in heads}
    say("of every third second without a live revision 0, history has none for", [at(t) for t, code in absent.items() if code != 200])
    lists = [raw(n, f"/v1/alerts?from_ms={start}&to_ms={end}") for n in full]
    (H / "alerts.json").write_bytes(lists[0][1])
    if len({str(sorted((a["id"], a["kind"]) for a in json.loads(x[1]).get("alerts", []))) for x in lists}) > 1: flaw("alerts differ", [(x[0], len(x[1])) for x in lists])
    for s in full[0].must("GET", "/v1/history")["sectors"]:
        if s["gaps"]: flaw("gap", s)
    status = c.command("status")[1]
    (H / "status.txt").write_text(status); say("unproven:", [(s["id"] if "id" in s else "", [[at(v) for v in u.values() if isinstance(v, int)] for u in s.get("unproven", [])]) for s in full[0].must("GET", "/v1/history")["sectors"]])
    for n in c.nodes: n.kill()
    say("no revision 0 live:", spans(t for t in seconds for r in regions if (r, t, 0) not in heads))
    say("revision 0 late:", spans(t for (r, t, v), h in heads.items() if v == 0 and (h["got"] or 0) > t + 2000))
    for v in (0, 10): say("unheard in", v, spans(t for (r, t, x), h in heads.items() if x == v and h.get("unheard")))
    say("missed_ms:", spans(t for (r, t, x), h in heads.items() if h.get("missed_ms")))
    for name, p in fuses.items():
        if p.wait(): flaw("fuse fails", name)
        differ = []
        for line in open(H / f"{name}.jsonl", "rb"):
            h = json.loads(line[:line.index(b',"tracks":')] + b"}")
            mine = heads.get(k := (h["region"], h["time_ms"], h["revision"]))
            if h["final"] and mine and h["time_ms"] < end and (name == "mailed" or not (mine.get("unheard") or mine.get("missed_ms"))):
                counts[name + " compared"] += 1
                if mine["digest"] != h["digest"] and json.loads(line)["tracks"] != json.loads(pics[k])["tracks"]:
                    if not differ: (H / f"differ-{name}.jsonl").write_bytes(line + pics[k])
                    differ.append(k)
        if differ: flaw("differs from fuse " + name, len(differ), spans(k[1] for k in differ), {k[0] for k in differ})
    acked = collections.defaultdict(list)
    for (site, ms, _), (when, size) in saved.items():
        if size > 20: acked[site].append((ms, when))
    before = {}
    for t in seconds:
        size = {}
        for v in (10, 0):
            if any((r, t, v) not in pics for r in regions): continue
            ps = [json.loads(pics[r, t, v]) for r in regions]
            tracks, warned = [x for p in ps for x in p["tracks"]], any(p.get("unheard") for p in ps)
            size[v] = len(tracks), warned
            counts[f"rev {v} checked"] += 1
            if twice := [i for i, k in collections.Counter(x["id"] for x in tracks).items() if k > 1]: flaw(f"id twice in {v}", at(t), twice[:3], warned)
            newest = collections.Counter()
            for x in tracks:
                for s in x["sources"]: newest[s["site"]] = max(newest[s["site"]], s["time_ms"])
            for site, each in acked.items():
                due = max((ms for ms, when in each if ms <= t and when < t + v * 1000), default=0)
                if due > t - 3500 and newest[site] < due and t > start + 8000: flaw(f"rev {v} lacks a scan", at(t), site, at(due), at(newest[site]), warned)
            ids = {x["id"] for x in tracks}
            if (old := before.get(v)) and old[0] == t - 1000 and len(gone := old[1] - ids - {w for x in tracks for w in x.get("was", [])}) > max(8, .05 * len(ids)): flaw(f"many ids end in {v}", at(t), len(gone), len(ids), warned)
            before[v] = t, ids
        if len(size) == 2 and not size[0][1] and size[0][0] < .9 * size[10][0] and t > start + 20000: flaw("rev 0 is short", at(t), size)
    for f in H.glob("*.log"):
        for word in ("panic", "stood_down", "disputed", "damage"):
            if word in f.read_text(): flaw(word, f.name, [l for l in f.read_text().splitlines() if word in l][0][:400])
    for f in ("sim/recording.jsonl", "plain.jsonl", "mailed.jsonl"): (H / f).unlink(missing_ok=True)
    return flaws, f"{ {k: (len(a), spans(1000 * (BEGAN + w[0]) for w in a if isinstance(w[0], float))) for k, a in flaws.items()} } with seed {SEED}: {dict(counts)}"

own_network()
main(trial)
