"""Vessels cross a border while nodes and centres are struck, and logs are moved, divided and taken over. Every answer is then checked.

SEED, LASTS (in seconds), NODES, REPLICAS, SETTINGS and KINDS may be set. It needs root, iproute2 and nftables.
"""
import bisect
import collections
import itertools
import math
from lib import *

SEED, SECONDS = int(os.environ.get("SEED", 1)), int(os.environ.get("LASTS", 300))
REPLICAS, KINDS = int(os.environ.get("REPLICAS", 3)), os.environ.get("KINDS", "fault several all centre centre grow move divide").split()
dice, over, flaws, counts = random.Random(SEED), threading.Event(), collections.defaultdict(list), collections.Counter()
PASSING, OF_DISKS = ["kill", "pause", "cut", "one link", "reboot"], ["empty", "old"]
SITES = {"ais-1": -1.6, "ais-2": -1.4, "ais-3": -1.1, "ais-4": -0.9}
coast = COAST | {"sites_per_region": 1, "borders": [] if "ONE" in os.environ else [{"lat": 50.7, "lon": -1.25, "runs": "north-south"}], "sites": [
    {"id": s, "kind": "ais", "lat": 50.77, "lon": lon, "range_m": 60000} for s, lon in SITES.items()]}
VESSELS = 24


def vessel(k, ms):
    """Each sails slowly to and fro over one of the lines at which a border can lie."""
    phase, swing = (ms / 1000 + 17 * k) / 60, 500
    east, lat = swing * math.sin(phase), 50.55 + k / 60
    lon = (-1.5, -1.25, -1.0)[k % 3] + east / (111320 * math.cos(math.radians(lat)))
    return track(k, lat, lon, ve=swing / 60 * math.cos(phase), mmsi=235000000 + k)


def flaw(kind, *words):
    flaws[kind].append(words)
    if len(flaws[kind]) < 5:
        say("FLAW", kind, *words)


def at(ms):
    return f"{ms / 1000 - BEGAN:.1f}"


def trial():
    c = Cluster(os.environ.get("NODES", "n1@a n2@b w1@c").split(), coast, flags=("--replicas", REPLICAS), settings=os.environ.get("SETTINGS", "")).up()
    saved, zones, tokens, serial, versions, finals, firsts = {}, {}, {}, itertools.count(10), {}, {}, {}
    regions = [r["id"] for r in c["n1"].must("GET", "/v1/regions")["regions"]]

    def anyone():
        return random.choice([n for n in c.nodes if n.running()] or c.nodes)

    def loop(step, pause, *args):
        def go():
            for i in range(100_000):
                if over.wait(pause) or ENDING.is_set():
                    return
                step(i, *args)
        t = threading.Thread(target=go, daemon=True)
        t.start()
        return t

    def mine(site):
        return [k for k in range(VESSELS) if k % 4 == int(site[-1]) - 1]

    def send(site, ms):
        known, size = saved.get((site, ms)), len(mine(site))
        status, answer = (n := anyone()).scan(site, [vessel(k, ms) for k in mine(site)], ms, timeout=2)
        if status not in (0, 200, 503):
            flaw("status", n, status, answer)
        if status != 200:
            return False
        verdicts = answer["counts"]
        if known and now_ms() - ms < 110_000 and verdicts["duplicate"] != size or verdicts["invalid"] or verdicts["conflict"]:
            flaw("verdict", n, site, at(ms), "was", known, "and is", str(answer)[:300])
        if verdicts["late"] and now_ms() - ms < 9000:
            flaw("late", n, site, at(ms))
        if verdicts["accepted"] + verdicts["duplicate"] == size:
            saved.setdefault((site, ms), now_ms())
            counts["repeats" if known else "scans"] += 1
        return True

    def scans(_, site):
        ms, delay = now_ms(), random.choice([0, 0, 0, random.uniform(0, 6)])
        threading.Thread(target=lambda: time.sleep(delay) or any(send(site, ms) or time.sleep(.3) for _ in range(12)), daemon=True).start()

    def repeats(_):
        if recent := list(saved)[-400:]:
            send(*random.choice(recent))

    def draw(i, name):
        entry = zones.setdefault(name, {"sure": None, "maybe": set()})
        entry["maybe"].add(i)
        status, answer = anyone().ask("PUT", "/v1/zones/" + name, zone(i / 1e5), timeout=12)
        if status == 200:
            entry["maybe"].discard(i)
            entry["sure"] = i
            counts["acts"] += 1
            status, answer = (n := anyone()).get("/v1/zones", timeout=3)
            if status == 200 and not answer.get("missing_sectors"):
                got = next((round((z["polygon"][2][1] - 50.65) * 1e5) for z in answer["zones"] if z["id"] == name), None)
                if got not in entry["maybe"] | {i}:
                    counts["stale zones"] += 1
        elif status not in (0, 503):
            flaw("zone", status, answer)

    def credential(_):
        status, issued = anyone().ask("POST", "/v1/credentials", {"role": "operator", "name": "x"}, timeout=8)
        if status != 201:
            return
        token = issued["token"]
        tokens[token] = 200
        if (n := anyone()).get("/v1/me", token=token, timeout=3)[0] == 401:
            flaw("new token refused", n)
        if random.random() < .7:
            tokens[token] = None
            status, answer = anyone().ask("DELETE", "/v1/credentials/" + issued["id"], timeout=8)
            if status == 404:
                flaw("cannot revoke", answer)
            if status == 200:
                tokens[token] = 401
                if (n := anyone()).ask("PUT", "/v1/zones/revoked", zone(), token, timeout=3)[0] == 200:
                    flaw("revoked token writes", n)

    def note_picture(n, p, how):
        key = p["region"], p["version"]
        if versions.setdefault(key, (p["digest"], n, how))[0] != p["digest"]:
            flaw("two digests", key, at(p["time_ms"]), p["revision"], versions[key][1:], n, how, "stored" if p.get("stored") else "")
        if p["final"]:
            finals.setdefault((p["region"], p["time_ms"]), p)
        elif p["revision"] == 0:
            firsts.setdefault((p["region"], p["time_ms"]), p)

    def watch(_, state):
        n = anyone()
        link = http.client.HTTPSConnection(n.host, n.port, timeout=3, context=c.tls)
        try:
            link.request("GET", "/v1/watch?revisions=all", headers={"Authorization": "Bearer " + c.tokens["console_token"]} | ({"Last-Event-ID": state["id"]} if "id" in state else {}))
            answer, end, pending = link.getresponse(), time.time() + random.uniform(3, 20), None
            if answer.status not in (200, 503):
                flaw("watch", n, answer.status, answer.read(300))
            while answer.status == 200 and time.time() < end and not over.is_set() and (line := answer.readline().decode()).endswith("\n"):
                if line.startswith("id: "):
                    pending = line[4:].strip()
                elif line.startswith("data: ") and "digest" in (p := json.loads(line[6:])):
                    if p["version"] <= state.get(p["region"], 0):
                        flaw("stream goes back", n, p["region"], at(p["time_ms"]), p["version"], state[p["region"]])
                    state[p["region"]], state["id"] = p["version"], pending
                    counts["pictures"] += 1
                    note_picture(n, p, "live")
        except (OSError, http.client.HTTPException):
            pass
        finally:
            link.close()

    began_ms = now_ms()
    threads = [loop(scans, 1, s) for s in SITES] + [loop(repeats, .5)] + [loop(watch, .1, {}) for _ in range(2)]
    time.sleep(5)
    threads += [loop(draw, .7, f"z{k}") for k in range(2)] + [loop(credential, 1)]

    def holders():
        return [n for n in c.nodes if n.name[0] != "g"]

    def strike(n, kinds=PASSING + OF_DISKS):
        kind, seconds = dice.choice(kinds), dice.choice([dice.uniform(.2, 8), dice.uniform(.2, 8), dice.uniform(8, 45)])
        say(kind, n, f"for {seconds:.1f} s")
        counts["faults"] += 1
        image = n.folder / "image"
        if kind == "pause":
            n.process.send_signal(signal.SIGSTOP)
            time.sleep(seconds)
            return n.process.send_signal(signal.SIGCONT)
        if kind in ("cut", "one link"):
            pairs = [(n, other) for other in c.nodes if other != n]
            cut(*(pairs if kind == "cut" else [dice.choice(pairs)]))
            time.sleep(seconds)
            return cut()
        n.kill()
        if kind == "old" and image.exists():
            n.empty()
            image.rename(n.data)
        elif not image.exists() and n.data.exists() and "old" in kinds:
            shutil.copytree(n.data, image, ignore=shutil.ignore_patterns("programs"))
        if kind == "empty":
            n.empty()
        if kind == "reboot":
            n.reboot()
        time.sleep(seconds)
        n.start()

    def struck(victims, *words):
        """Runs a command with a fault in the middle, and again until it succeeds."""
        striker = threading.Timer(dice.uniform(.8, 4), strike, [dice.choice(victims)])
        striker.start()
        code, text = c.command(*words, timeout=150)
        striker.join()
        for _ in range(8):
            say(*words, code, text.replace("\n", " | ")[-400:])
            if code == 0 or words[0] in ("move", "divide") or code is None:
                break
            time.sleep(4)
            code, text = c.command(*words, timeout=150)
        counts[words[0]] += code == 0
        need(code == 0 or code is not None and words[0] in ("move", "divide"), f"{words} does not finish: {[(n, n.get('/readyz')) for n in c.nodes]}")

    def lose_centre():
        centres = sorted({n.centre for n in holders()})
        centre, how, seconds = dice.choice(centres), dice.choice(["power", "cut", "cut", "pause"]), dice.choice([1, 5, 15, 45])
        lost, rest = [n for n in c.nodes if n.centre == centre], [n for n in c.nodes if n.centre != centre]
        say("the centre", centre, "is lost by", how, "for", seconds)
        counts["centres"] += 1
        if how == "cut":
            cut(*itertools.product(lost, rest))
        for n in lost if how != "cut" else ():
            n.process.send_signal(signal.SIGKILL if how == "power" else signal.SIGSTOP)
        if len(centres) == 2:
            time.sleep(dice.choice([0, 3, 12]))
            code, text = (n := dice.choice([n for n in rest if n.name[0] == "n"])).admit("--take-over")
            say("take over at", n, code, text.replace("\n", " | ")[-(900 if code else 150):])
            if code:
                flaw("takeover fails", text[-200:])
            elif not until(lambda: all(n.get("/readyz?for=reports")[0] == 200 for n in rest), 40):
                flaw("not ready after a takeover", [(n, n.get("/readyz")) for n in rest])
            if dice.random() < .3:
                strike(dice.choice(rest), ["kill", "reboot"])
        time.sleep(seconds)
        cut()
        for n in lost:
            if how == "power":
                n.process.wait()
                n.reboot()
                n.start()
            n.process.send_signal(signal.SIGCONT)
        say("it is back")
        time.sleep(8)

    def several():
        strikers = [threading.Timer(dice.uniform(0, 4), strike, a) for a in zip(dice.sample(holders(), min(3, len(holders()))), (OF_DISKS, PASSING, PASSING))]
        for t in strikers:
            t.start()
        for t in strikers:
            t.join()

    def kill_all():
        reboot = dice.random() < .5
        say("all are killed; reboot:", reboot)
        counts["faults"] += 1
        for n in c.nodes:
            n.process.kill()
        for n in dice.sample(c.nodes, len(c.nodes)):
            n.process.wait()
            if reboot:
                n.reboot()
            time.sleep(dice.random() * 3)
            n.start()

    end, divisions = time.time() + SECONDS, 0
    try:
      while time.time() < end:
        kind = dice.choice(KINDS)
        if kind == "fault":
            strike(dice.choice(c.nodes))
        elif kind == "several":  # only one of them harms a disk
            several()
        elif kind == "all":
            kill_all()
        elif kind == "centre":
            lose_centre()
        elif kind == "move":
            s = dice.choice(holders()[0].must("GET", "/v1/status")["sectors"])
            a = c[dice.choice(s["replicas"])]
            if others := [n for n in holders() if n.name not in s["replicas"] + s.get("witnesses", []) and n.centre == a.centre]:
                b = dice.choice(others)
                struck([a, b, dice.choice(holders())], "move", s["id"], a, b)
        elif kind == "divide":
            if (divisions := divisions + 1) <= 3:
                struck(holders(), "divide", dice.choice(holders()[0].must("GET", "/v1/status")["sectors"])["id"])
        elif kind == "fork":  # a fault just as a sector divides
            sectors = collections.Counter(r["sector"] for r in holders()[0].must("GET", "/v1/regions")["regions"])
            if sectors.most_common(1)[0][1] == 1:
                break
            status, answer = dice.choice(holders()).ask("POST", f"/v1/sectors/{sectors.most_common(1)[0][0]}/divide")
            say("divide", status, answer)
            if status == 200:
                counts["divide"] += 1
                time.sleep(max(0, answer["at_ms"] / 1000 + dice.choice([-6, -2, -.5, -.05, .05, .5, 2, 6, 12]) - time.time()))
                dice.choice([lose_centre, several, kill_all, lambda: strike(dice.choice(holders()))])()
                time.sleep(max(0, answer["at_ms"] / 1000 + 3 - time.time()))
        elif kind == "grow":
            old = dice.choice(holders())
            n = c.add(f"{old.name[0]}{next(serial)}", old.centre)
            n.start()
            c.await_ready()
            struck([n, old, *holders()], "drain", old)
            c.nodes.remove(old)
            old.kill()
            old.empty()
        for n in c.nodes:
            if not n.running():
                flaw("ended by itself", n, n.log.read_text()[-600:])
                n.start()
        time.sleep(2)
        waited = time.time()
        c.await_ready(seconds=100)
        if time.time() - waited > 20:
            say(f"ready after {time.time() - waited:.0f} s")
    except SetUp as e:
        flaw("stuck", e, c.command("status")[1])
    time.sleep(12)
    ended_ms = now_ms() - 1000
    time.sleep(14)
    over.set()
    for t in threads:
        t.join(30)
    time.sleep(10)
    counts["live finals"] = len(finals)

    accepted = collections.defaultdict(list)
    for n in c.nodes:
        listed = collections.Counter()
        for r in regions:
            text = n.must("GET", f"/v1/regions/{r}/reports?from_ms={int(BEGAN * 1000)}&to_ms={now_ms()}", timeout=60)
            for line in [text] if isinstance(text, dict) else map(json.loads, text.splitlines()):
                listed[line["site"], line["time_ms"], line["label"]] += line["verdict"] == "accepted"
        if wrong := [(s, at(ms), k, listed[s, ms, str(k)]) for s, ms in list(saved) for k in mine(s) if listed[s, ms, str(k)] != 1] or [x for x in listed.items() if x[1] > 1]:
            flaw("export", n, len(wrong), "reports not once:", wrong[:3], wrong[-1])
        drawn = n.zones()
        for name, entry in zones.items():
            if (round((drawn[name]["polygon"][2][1] - 50.65) * 1e5) if name in drawn else None) not in entry["maybe"] | {entry["sure"]}:
                flaw("zone lost", n, drawn.get(name), entry)
        for token, wanted in tokens.items():
            if wanted and n.get("/v1/me", token=token)[0] != wanted:
                flaw("token", n, wanted)
    for (s, ms, k), times in sorted(listed.items()):
        if times:
            accepted[int(k)].append(ms)
    seconds = range(began_ms // 1000 * 1000 + 15000, ended_ms, 1000)
    for t in seconds:
        n = c.nodes[t // 30000 % len(c.nodes)]
        for r, revision in itertools.product(regions, (10, 0)):
            if revision == 10 and ((r, t) not in finals or t % 5000 == 0) or (r, t) in firsts and t % 7000 == 0:
                status, p = n.get(f"/v1/regions/{r}/pictures/{t}?revision={revision}")
                if status == 200:
                    note_picture(n, p, "history")
                elif status != 404 or (r, t) in (finals if revision else firsts) or any(t - 5000 < ms <= t for ms in accepted[0]):
                    flaw("no picture", n, r, at(t), revision, status, p)
    say("finals that say unheard:", sorted({int(t / 1000 - BEGAN) for (_, t), p in finals.items() if p.get("unheard")})[::10])
    ids = {}
    for t in seconds:
        for name, pictures in (("final", finals), ("first", firsts)):
            ps = [pictures.get((r, t)) for r in regions]
            if None in ps:
                continue
            counts[name + "s checked"] += 1
            warned = any(p.get("unheard") for p in ps)
            counts[name + "s unheard"] += warned
            for k in range(VESSELS):
                shown = [x for p in ps for x in p["tracks"] if x.get("mmsi") == 235000000 + k]
                site = f"ais-{k % 4 + 1}"
                times = accepted[k][:bisect.bisect_right(accepted[k], t)][-8:]
                if name == "first":
                    times = [ms for ms in times if saved.get((site, ms), t) < t - 1500]
                if len(shown) > 1 and not any("border" in x["flags"] for x in shown):
                    flaw(name + " doubles", at(t), k, warned, [(x["id"], x["flags"]) for x in shown])
                if warned or len(times) < 4 or t - times[-1] > 4000 or t - times[-4] > 8000:
                    continue
                if not shown:
                    flaw(name + " lacks a vessel", at(t), k, [p.get("missed_ms") for p in ps])
                elif max(s["time_ms"] for x in shown for s in x["sources"]) < times[-1]:
                    flaw(name + " lacks a report", at(t), k, at(times[-1]), [p.get("missed_ms") for p in ps])
                elif name == "final" and len(shown) == 1:
                    x, (before, when) = shown[0], ids.get(k, (None, 0))
                    if before and before != x["id"] and t - when < 3000:
                        flaw("id changes" + (" with was" if before in x.get("was", []) else ""), at(t), k, before, x["id"], x.get("was"))
                    ids[k] = x["id"], t
    for s in c.nodes[0].must("GET", "/v1/history")["sectors"]:
        if s["gaps"]:
            flaw("gap", s)
    for f in c.dir.parent.glob("*.log"):
        for word in ("panic", "stood_down", "disputed"):
            if word in f.read_text():
                flaw(word, f.name)
    return flaws, f"{ {kind: len(all) for kind, all in flaws.items()} } with seed {SEED}: {dict(counts)}"


own_network()
main(trial)
