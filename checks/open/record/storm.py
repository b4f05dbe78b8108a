"""Strikes a small cluster under load, records all traffic, and checks that record.   storm.py PROGRAM PLAN SEED --keep DIR"""
import argparse, http.server, pickle, sys
sys.dont_write_bytecode = True
from lib import *
import audit
enter()
ap = argparse.ArgumentParser()
ap.add_argument("program"); ap.add_argument("plan"); ap.add_argument("seed", type=int)
for name, value in dict(seconds=200, nodes=3, replicas=3, sectors=1, vessels=36).items():
    ap.add_argument("--" + name, type=int, default=value)
ap.add_argument("--admin", default="", help="a list of add, gateway, drain, dead, move, rebalance and divide")
ap.add_argument("--quarantine", action="store_true"); ap.add_argument("--keep"); ap.add_argument("--outage", type=float)
a = ap.parse_args()
print(*sys.argv[2:], flush=True)
rng, world = random.Random(a.seed), Mixed(a.seed, a.sectors, a.seconds, a.vessels)
c = Cluster(a.program, world.coast, a.nodes, a.replicas, a.keep and os.path.abspath(a.keep))
first_layout = c.get("/v1/regions")
regions = [r["id"] for r in first_layout["regions"]]
only = "regions=" + ",".join(regions)
k = Clients(c, world)
end, notes, OP = k.start + a.seconds * 1000, [], c.manifest["operator_token"]
def note(kind, **e): notes.append(dict(e, kind=kind, at=now())); return notes[-1]
def anyone(): return random.choice(c.members())
def every(seconds, work, *args):
    def loop():
        for i in range(20000):
            if k.over.wait(seconds): return
            work(i, *args)
    return go(loop)
def asked(kind, node, path, within=5, token=None, **e):
    sent = now()
    status, data = c.ask(node, path, within=within, token=token)
    return note(kind, node=node.name, path=path, sent=sent, status=status, body=data, **e)

def write(kind, method, path, body, token=OP, headers={}, **e):
    """Tries until there is an answer, under one key, and then once more."""
    once, sent, answers = str(uuid.uuid4()), now(), []
    for i in range(150):
        n = anyone()
        status, data = c.ask(n, path, body, method, token, 8, {"Idempotency-Key": once, **headers})
        if status and status < 500 and status not in (401, 403):
            answers.append((status, data, now(), n.name))
        if len(answers) == 2 or k.closed.wait(.3): break
    return note(kind, path=path, request=body, sent=sent, answers=answers, once=once, tries=i, **e)

def watch_node(i, n):
    if n.gone: return
    asked("ready", n, "/readyz", 2)
    if i % 6 == 0: asked("sites", n, "/v1/sites")
    e = asked("latest", n, f"/v1/regions/{random.choice(regions)}/pictures/latest", 20)
    if e["status"] == 200: k.saw("latest", n, e.pop("body").strip(), e["sent"])
    if (p := n.process) and p.poll() is not None and n.process is p:
        c.say(n.name, "DIED BY ITSELF", p.returncode); note("died", node=n.name); n.start()

def fetch(i, who="past", n=None, region=None, t=None, revision=None):
    n, region = n or anyone(), region or random.choice(regions)
    t = t or max(k.start + 2000, (now() - random.randrange(random.choice([15000, 60000, 300000]))) // 1000 * 1000)
    revision = random.choice([0, 10, random.randrange(11)]) if revision is None else revision
    e = asked("fetch", n, f"/v1/regions/{region}/pictures/{t}?revision={revision}", 5 if who == "past" else 30, region=region, time=t, revision=revision, who=who)
    if e["status"] == 200: k.saw(who, n, e.pop("body").strip(), e["sent"])
    return e["status"]

def export(i):
    t = now() - random.choice([3000, 3000, 20000, random.randrange(200000)])
    region = random.choice(regions)
    asked("export", anyone(), f"/v1/regions/{region}/reports?from_ms={t}&to_ms={t + 3000}", region=region, span=(t, t + 3000))

def trail(i):
    v = random.choice([v for v in world.vessels if v["mmsi"]])
    asked("trail", anyone(), f"/v1/trail?mmsi={v['mmsi']}&from_ms={k.start}&to_ms={now()}", mmsi=v["mmsi"])
    if id := shown(v := random.choice(world.of("shore", "enters", "host"))):
        asked("id trail", anyone(), f"/v1/trail?id={id}&from_ms={k.start}&to_ms={now()}", vessel=v, id=id)

def passages(i, n=None):
    x, since = random.choice([15000, 30000, 45000]), k.start + random.randrange(max(1, now() - k.start - 15000))
    box = [*lonlat(x - random.randrange(100, 900), 0), *lonlat(x + random.randrange(100, 900), 40000)]
    near = random.choice([world.vessels[v]["mmsi"] for v in world.of("shore") if world.vessels[v]["mmsi"]]) if i % 3 == 0 else None
    until = random.choice([None, now() - 14000, since + 30000])
    area = f"near={near}&within_m=600" if near else "bbox=" + ",".join(map(str, box))
    asked("passages", n or anyone(), f"/v1/passages?{area}&from_ms={since}" + (f"&to_ms={max(since, until)}" if until else ""), 20, box=box, near=near, since=since, until=until and max(since, until))

def replay(i, n=None):
    t, region = (k.start + 3000 + random.randrange(max(1, now() - k.start - 6000))) // 1000 * 1000, random.choice(regions)
    what = ["alerts", "notes", "zones"][i % 3]
    asked("then " + what, n or anyone(), f"/v1/{what}?at_ms={t}", 20, time=t)
    asked("stored", n or anyone(), f"/v1/regions/{region}/pictures?from_ms={t}&to_ms={t + 5000}" + "&revision=0" * (i % 2), 20, region=region, time=t, revision=0 if i % 2 else 10)

def look(i):
    asked("marks", anyone(), "/v1/marks"); asked("lists", anyone(), "/v1/lists"); asked("notes", anyone(), "/v1/notes")
    v = random.choice([v for v in world.vessels if v["mmsi"]])
    asked("search", anyone(), f"/v1/tracks?q={v['mmsi']}", mmsi=v["mmsi"])

def provider(name, period):
    """Sends late fixes, and sends again under a new time those that were late."""
    site, again = dict(id=name, node=0, backlog=threading.Lock()), {}
    def send(scan):
        k.deliver(site, scan)
        ack = k.acks.get((name, scan["time_ms"]))
        late = {r["label"] for r in json.loads(ack)["refused"] if r["verdict"] == "late"} if ack else {t["label"] for t in scan["tracks"]}
        for t in scan["tracks"]:
            if t["label"] in late: again[t["label"]] = t
    def tick(i):
        ms = now()
        tracks = {f"v{v}": world.fix(v, ms - 4000 - v * 7919 % 30000) for v in world.of("far", "enters", "leaves") if (i + v) % period == 0}
        for label in list(again): tracks.setdefault(label, again.pop(label))
        if tracks:
            k.scans[name, ms] = scan = dict(site=name, time_ms=ms, tracks=list(tracks.values()))
            go(send, scan)
    return every(1, tick)

def bear(i):
    ms, (x, y) = now(), world.place(world.of("shore")[1 + i // 4 * 3 % 30], now())
    def send(site, x0):
        scan = dict(site=site, time_ms=ms, tracks=[], bearings=[dict(label=f"ch{i % 7}", bearing_deg=round(math.degrees(math.atan2(x - x0, y)) % 360, 1), sigma_deg=2)])
        saved = 0
        for _ in range(60):
            sent, n = now(), anyone()
            status, data = c.ask(n, "/v1/scans", scan, token=c.manifest["site_tokens"][site], within=2)
            note("bearing", scan=scan, sent=sent, status=status, body=data, node=n.name)
            saved += status == 200
            if saved == 2 or k.closed.wait(random.choice([.3, 5, 30, 90]) if saved else .3): return
    go(send, "df-27", 27000); go(send, "df-33", 33000)

def saved(e): return e["answers"] and e["answers"][0][0] == 200 and json.loads(e["answers"][0][1])
def act_of(e): return (x := saved(e)) and next((y["act"] for y in [x, *x.values()] if isinstance(y, dict) and "act" in y), x.get("id"))

class Register:
    """One thing that one operator changes, and sometimes changes back."""
    def __init__(self, key, value): self.key, self.stack = key, [(None, value)]
    def put(self, kind, method, path, body, value, **more):
        e = write(kind, method, path, body, key=self.key, value=value, **more)
        if saved(e): self.stack.append((act_of(e), value))
        return e
    def undo(self):
        if len(self.stack) > 1 and saved(write("undo", "POST", f"/v1/acts/{self.stack[-1][0]}/undo", {}, key=self.key, value=self.stack[-2][1])):
            self.stack.pop()

classes = {v: Register(("class", v), "") for v in world.of("leaves") + world.of("shore")[:12] + world.of("enters")[:3]}
def classify(i):
    v = list(classes)[i % len(classes)]
    if random.random() < .25 and len(classes[v].stack) > 1: classes[v].undo()
    elif now() > k.start + 18000 and (id := shown(v)):
        identity = random.choice(["own", "friend", "suspect", "unknown", ""][:5 if classes[v].stack[-1][1] else 4])
        classes[v].put("class", "PUT", f"/v1/tracks/{id}/class", dict(identity=identity), identity)

lists = [Register(("list", f"L{j}"), None) for j in range(2)]
def enlist(i):
    r, pool = lists[i % 2], [v["mmsi"] for v in world.vessels if v["mmsi"] and v["mmsi"] % 2 == i % 2 and v["role"] != "twin"]
    if (how := random.random()) < .2: r.undo()
    elif how < .35 and r.stack[-1][1]: r.put("list", "DELETE", "/v1/lists/" + r.key[1], None, None)
    else:
        body = dict(mmsi=sorted(random.sample(pool, 6)), identity="neutral", alert=i % 2 == 0)
        r.put("list", "PUT", "/v1/lists/" + r.key[1], body, body)

def pause(seconds): return k.over.wait(seconds * random.uniform(.7, 1.3))
def by_hand(i, host):
    """Enters a track that crosses a border, merges it, parts it and removes it."""
    speed, name = random.choice([-8, 8]), f"M{host}-{i}"
    lon, lat = lonlat(random.choice([15000, 30000, 45000]) - speed * random.uniform(3, 14), 14000 + 100 * host)
    body = dict(lat=lat, lon=lon, ve=speed, sigma_m=100, name=name, distress=i % 2 == 0)
    r = Register(("manual", name), None)
    if not (made := saved(r.put("manual", "POST", "/v1/tracks", body, "alone", host=host))): return
    pause(4); write("manual note", "PUT", f"/v1/tracks/{made['id']}/note", dict(text=name + " noted"), name=name)
    if pause(14): return
    if id := shown(host):
        r.put("manual merge", "POST", "/v1/tracks/merge", dict(tracks=[dict(id=made["id"]), dict(id=id)]), "merged")
        if pause(12): return
        if id := shown(host): asked("host note", anyone(), f"/v1/tracks/{id}/note", name=name)
        if pause(8): return
        if i % 3: r.undo(); pause(8)
    r.put("manual removal", "DELETE", f"/v1/tracks/{made['id']}", None, None)
    if i % 3 == 1 and not pause(5):
        r.undo(); pause(5); r.put("manual removal", "DELETE", f"/v1/tracks/{made['id']}", None, None)

def pair(i, v):
    if now() < k.start + 20000 or not all(ids := [shown(v), shown(v + 1)]) or ids[0] == ids[1]: return
    if not any(e["kind"] == "twin note" and e["vessel"] == v for e in notes):
        for j in (0, 1): write("twin note", "PUT", f"/v1/tracks/{ids[j]}/note", dict(text=f"v{v + j} twin"), vessel=v + j)
    r = Register(("merge", v), False)
    if saved(r.put("merge", "POST", "/v1/tracks/merge", dict(tracks=[dict(id=x) for x in ids]), True, ids=ids)) and not pause(30):
        r.undo()
        if not pause(16):
            for j in (0, 1):
                if id := shown(v + j): asked("parted note", anyone(), f"/v1/tracks/{id}/note", vessel=v + j, id=id, before=ids[j], undone=len(r.stack) == 1)

class Pager(http.server.BaseHTTPRequestHandler):
    def log_message(self, *_): pass
    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        note("paged", key=self.headers["Idempotency-Key"], **body)
        self.send_response(200); self.send_header("Content-Length", "0"); self.end_headers()
pager = http.server.ThreadingHTTPServer(("127.0.0.1", 8099), Pager); go(pager.serve_forever)
feed = subprocess.Popen([c.program, "feed", "--cluster", f"{c.dir}/cluster", "--webhook", "http://127.0.0.1:8099/", "--webhook-state", f"{c.dir}/cluster/hook"], stdout=open(f"{c.dir}/feed.log", "w"), stderr=subprocess.STDOUT)
atexit.register(feed.kill)

callers = rng.sample([i for i in world.of("shore", "far", "leaves", "enters") if world.vessels[i]["mmsi"]], 12)
def call(i):
    site, mmsi = random.choice([s for s in world.coast["sites"] if s["id"] != "radar-05" and s["kind"] != "df"]), 236000000 + i
    lon, lat = lonlat(random.choice([15000, 30000, 45000, 22000]) + random.uniform(-300, 300), 12000 + 20 * i)
    if i % 4 == 3 and callers:  # a vessel that is in the picture
        v = callers.pop()
        mmsi, (lon, lat) = world.vessels[v]["mmsi"], lonlat(*world.place(v, now()))
    place = {} if i % 4 == 1 else dict(lat=lat, lon=lon)
    scan = dict(site=site["id"], time_ms=now() // 1000 * 1000, tracks=[], calls=[dict(kind="dsc", mmsi=mmsi, heard_ms=now() // 1000 * 1000, **place)])
    sent = now()
    for _ in range(200):
        status, data = c.ask(anyone(), "/v1/scans", scan, token=c.manifest["site_tokens"][site["id"]], within=2)
        if status == 200: return note("call", mmsi=mmsi, sent=sent, scan=scan)
        if k.closed.wait(.3): return

touched = set()
def operate(i):
    e = asked("alerts", anyone(), "/v1/alerts")
    fresh = [x for x in json.loads(e["body"])["alerts"] if x["id"] not in touched] if e["status"] == 200 else []
    if fresh and i % 2:
        x = random.choice(fresh)
        touched.add(x["id"])
        go(lambda: write("ack", "POST", f"/v1/alerts/{x['id']}/acknowledge", {}, alert=x["id"]))

def shown(i):
    for key in reversed(list(k.bodies)[-400:]):
        if key[2] == 0 and key[1] > now() - 3000:
            for t in k.picture(key)["tracks"]:
                if any(x["label"] == f"v{i}" for x in t.get("sources") or []) and "remote" not in t["flags"]: return t["id"]

def annotate(i):
    v = (noted := world.of("leaves", "shore", "enters"))[-1 - i % len(noted)]
    if now() > k.start + 20000 and (id := shown(v)):
        write("note", "PUT", f"/v1/tracks/{id}/note", dict(text=f"v{v} turn {i}"), vessel=v, id=id)

def read_note(i):
    done = [e for e in notes if e["kind"] == "note" and e["answers"] and e["answers"][0][0] == 200]
    if done and (id := shown((e := random.choice(done))["vessel"])):
        asked("read note", anyone(), f"/v1/tracks/{id}/note", vessel=e["vessel"], id=id)

def count_up(i, who):
    """Two operators add one to a zone's name, each with If-Match."""
    e = asked("zones", anyone(), "/v1/zones")
    if e["status"] == 200:
        z = next((z for z in json.loads(e["body"])["zones"] if z["id"] == "count"), None)
        x, y = world.coast["bounds"]["west"] + .001, world.coast["bounds"]["south"] + .001
        value = int(z["name"].split()[0]) + 1 if z else 1
        write("count", "PUT", "/v1/zones/count", dict(id="count", name=f"{value} {who} {i}", polygon=[[x, y], [x + .001, y], [x, y + .001]]),
              headers={"If-Match": '"%s"' % (z["drawn"]["act"] if z else "none")}, value=value)

def quarantine(i):
    site = dict(world.coast["sites"][5], min_sigma_m=10 + i)
    method, path, body = [("POST", "/quarantine", {}), ("POST", "/release", {}), ("DELETE", "", None), ("PUT", "", site)][i % 4]
    write("standing", method, "/v1/sites/radar-05" + path, body, token=None, bars=i % 2 == 0)

revoked = []
def credential(i):
    status, data = c.ask(anyone(), "/v1/credentials", dict(role="console", name=f"c{i}"), within=8)
    if status == 201:
        made = json.loads(data)
        time.sleep(1.5)
        asked("issued", anyone(), "/v1/regions/r01/pictures/latest", token=made["token"]).pop("body")
        if c.ask(anyone(), "/v1/credentials/" + made["id"], method="DELETE", within=8)[0] == 200:
            time.sleep(1.1)
            revoked.append(made["token"])
    for token in revoked[-1:] + random.sample(revoked, min(2, len(revoked))):
        asked("revoked", anyone(), "/v1/regions/r01/pictures/latest", token=token).pop("body")

def attend(n):
    go(k.console, "stay-" + n.name, n.number - 1, "?revisions=all&" + only, True); every(.5, watch_node, n)

def administer():
    k.until(30)
    for job in a.admin.split(","):
        if job in ("add", "gateway"):
            attend(n := c.add(*(["--gateway"] if job == "gateway" else []))); n.gateway = job == "gateway"; c.say("added", n.name, job); time.sleep(3)
            continue
        sectors = c.get("/v1/status", 300)["sectors"]
        of = [r["sector"] for r in c.get("/v1/regions", 300)["regions"]]
        s = rng.choice([s for s in sectors if job != "divide" or of.count(s["id"]) > 1])
        victim = c.named(rng.choice(s["replicas"]))
        spare = [n.name for n in c.members() if n.name not in s["replicas"] and not getattr(n, "gateway", False)]
        words = dict(drain=["drain", victim.name], dead=["drain", victim.name], rebalance=["rebalance"], divide=["divide", s["id"]], move=["move", s["id"], victim.name, *spare[:1]])[job]
        if job == "dead":
            with striking: victim.gone = True; victim.kill(); c.say(victim.name, "is dead for good")
        blow = go(amid, job, victim) if a.plan in ("amid", "amid-all") else None
        for _ in range(60):
            c.say("begin", *words)
            status, text = c.command(*words, within=120)
            c.say("end", *words, "->", status, text.strip().replace("\n", " | ")[-420:]); note("admin", words=words, status=status, text=text)
            if status == 0 or now() > end + 60000 or job == "divide" and len(c.get("/v1/status", 300)["sectors"]) > len(sectors): break
            time.sleep(4)
        if blow: blow.join()
        if job == "drain" and status == 0:
            victim.gone = True
            with striking: victim.kill()
        if blow and not c.await_ready(100): c.say("NOT READY after 100 s", c.unready()); note("stuck"); break
        if now() > end - 40000: break

def amid(job, victim):
    """One fault, timed to fall within an operation."""
    time.sleep(rng.uniform(.1, 3) if job != "divide" else (-(now() + 5000) % 30000 + 5000) / 1000 + rng.uniform(-4, 3))
    gentle = ["kill", "kill", "pause", "cut", "isolate", "mute", "deafen"]
    if a.plan == "amid-all": c.fault(rng.choice(["kill", "pause", "cut", "stop"] + ["reboot"] * 2 * (job != "dead")), c.members(), rng.choice([1, 3, 8, 15]))
    else: c.fault(rng.choice(gentle + ["reboot", "empty", "old"] * 2 * (job != "dead")), [rng.choice(c.members() + [victim, c.members()[-1]] * (job == "drain"))], rng.uniform(1, 8))

def outage(): return a.outage or rng.choice([1, 3, 6, 9, 12, 17, 25, 35])
def make_fault():
    nodes = rng.sample(c.members(), len(c.members()))
    plan = rng.choice(["single", "single", "outages", "overlap", "partial", "starve"]) if a.plan == "mixed" else a.plan
    whole = not c.unready() and "dead" not in a.admin
    gentle = ["kill", "kill", "stop", "pause", "cut", "isolate", "mute", "deafen"]
    if plan == "single":
        c.fault(rng.choice(gentle + (["reboot", "empty", "old"] * 2 if whole else [])), nodes[:1], rng.uniform(1, 10))
    elif plan == "partial":
        c.fault(rng.choice(["cut", "mute"]), nodes[:1], rng.uniform(5, 25), nodes[1])
    elif plan == "starve":
        c.fault("starve", nodes[:rng.choice([1, 2, len(nodes), len(nodes)])], rng.uniform(10, 40))
    elif plan == "whole":
        c.fault(rng.choice(["kill", "reboot", "pause", "stop", "cut"]), nodes, outage())
    elif plan == "outages":
        c.fault(rng.choice(["kill", "pause", "cut", "stop"] + ["reboot"] * whole), nodes[:rng.choice([len(nodes), len(nodes) // 2 + 1])], outage())
    elif plan == "sector":  # most or all of one sector's replicas
        replicas = [c.named(x) for x in rng.choice(c.get("/v1/status", 300)["sectors"])["replicas"]]
        c.fault(rng.choice(["kill", "pause", "cut", "stop"]), rng.sample(replicas, rng.choice([2, 3])), outage())
    elif plan == "overlap":
        c.fault(rng.choice(["kill", "cut"] + (["reboot", "empty", "old"] if whole else [])), nodes[:1], rng.uniform(1, 6))
        for n in nodes[1:rng.choice([2, 3])]:
            time.sleep(rng.uniform(0, 2))
            c.fault(rng.choice(gentle), [n], rng.uniform(1, 8))

striking = threading.Lock()
for n in c.nodes: attend(n)
go(k.console, "roam", 0, "?" + only); go(k.console, "roam-all", 1, "?revisions=all&" + only)
workers = [every(.25, fetch), every(1, export), every(2, trail), every(4, lambda i: go(call, i)), every(1.5, operate), every(1.2, annotate), every(1, read_note),
           every(2, count_up, "a"), every(2.3, count_up, "b"), every(5, credential), every(2, lambda i: note("load", value=os.getloadavg()[0]))]
workers += [provider("sat", 20), provider("vms", 45), every(3, bear), every(1.5, classify), every(9, enlist), every(2, passages), every(2, replay), every(1.5, look),
            *(every(3, by_hand, v) for v in world.of("host")), *(every(3, pair, v) for v in world.of("twin")[::2])]
if a.quarantine: workers.append(every(rng.uniform(5, 17), quarantine))
admin = go(administer) if a.admin else None
k.until(25)
if a.plan.startswith("@"): exec(open(a.plan[1:]).read())
while now() < end - 45000 and a.plan not in ("calm", "amid", "amid-all") and a.plan[0] != "@":
    with striking: make_fault()
    mended = now()
    if a.plan in ("single", "partial") or rng.random() < .7:
        if not c.await_ready(100): c.say("NOT READY after 100 s", c.unready()); note("stuck"); break
        c.say(f"ready after {(now() - mended) / 1000:.1f} s")
    time.sleep(rng.uniform(0, 6))
k.until(a.seconds)
if admin: admin.join(130)
if not c.await_ready(60): c.say("NOT READY at the end", c.unready(), c.command("status")[1]); note("stuck")
end = now() // 1000 * 1000 - 7000
k.over.set(); time.sleep(13); k.closed.set()
for w in workers: w.join(10)
layout = c.get("/v1/regions")
layout["regions"] = [r for r in layout["regions"] if r["id"] in regions]
def afterwards(n):
    def insist(kind, path, **e):
        for _ in range(5):
            if asked(kind, n, path, 30, **e)["status"] == 200: return
            time.sleep(2)
    for r in regions:
        insist("whole export", f"/v1/regions/{r}/reports?from_ms={k.start - 1000}&to_ms={end + 20000}", region=r)
        if n is c.members()[0]: insist("mail", f"/v1/regions/{r}/mail", region=r); insist("changes", f"/v1/regions/{r}/changes", region=r)
    for what in ("alerts", "acts"): insist("all " + what, f"/v1/{what}?from_ms={k.start - 1000}")
    for what in ("notes", "zones", "history", "marks", "lists"): insist("last " + what, "/v1/" + what)
    for i in range(9): passages(i, n); replay(i, n)
    limit = now() + 60000
    for t in range(k.start + 2000, end, 1000):
        for r in regions:
            if now() < limit and (t // 15000 % len(c.members()) == c.members().index(n)):
                fetch(0, "history", n, r, t, 10); fetch(0, "history", n, r, t, 0); fetch(0, "history", n, r, t, t // 1000 % 9 + 1)
for t in [go(afterwards, n) for n in c.members()]: t.join()
def verify(*words):
    done = subprocess.run([c.program, "verify", *words], capture_output=True, text=True, timeout=120)
    note("verify", words=("verify", *words), status=done.returncode, text=(done.stdout + done.stderr)[-500:])
b = world.coast["bounds"]
for i, n in enumerate(c.members()[:2]):
    e = asked("evidence", n, f"/v1/evidence?bbox={b['west']},{b['south']},{b['east']},{b['north']}&from_ms={k.start + 2000}&to_ms={end}", 60)
    if e["status"] == 200:
        with open(f"{c.dir}/evidence.zip", "wb") as f: f.write(e.pop("body"))
        verify("--evidence", f"{c.dir}/evidence.zip", "--cluster", f"{c.dir}/cluster"); os.remove(f"{c.dir}/evidence.zip")
        break
for s in c.get("/v1/status")["sectors"]:
    for t in [go(verify, "--coast", f"{c.dir}/coast.json", "--dir", f"{c.named(name).folder}/data", "--sector", s["id"]) for name in s["replicas"]]: t.join()
record = dict(args=vars(a), world=world, start=k.start, end=end, scans=k.scans, sends=k.sends, sightings=k.sightings, bodies=k.bodies, notes=notes, faults=c.faults, layout=layout, first_layout=first_layout, program=c.program)
print(c.command("status")[1])
for n in c.nodes:
    for line in open(f"{c.dir}/{n.name}.log"):
        if "the log hurries" in line and n is c.nodes[0]: print("# a hurry from", (json.loads(line)["from_ms"] - k.start) / 1000)
        if "stood_down" in line or "panic" in line: print("BROKEN log of", n.name, line[:400].strip())
for n in c.nodes: n.kill()
if a.keep:
    packed = zlib.compress(pickle.dumps(record), 1)
    with open(f"{c.dir}/record.pickle", "wb") as f: f.write(packed)
sys.exit(0 if os.environ.get("NO_AUDIT") else audit.report(record))
