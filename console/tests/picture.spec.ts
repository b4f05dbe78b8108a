// The parts of the console that need no browser.
import { expect, test } from "@playwright/test";
import { Camera } from "../src/chart/camera";
import { flagBits } from "../src/cluster/frames";
import type { Link } from "../src/cluster/link";
import { Live } from "../src/cluster/live";
import type { Position, Site } from "../src/cluster/messages";
import { type Alert, caution, emergency, warning } from "../src/cluster/records";
import { packFleet } from "../src/paint/scene";
import { areaAround, contains, suits } from "../src/picture/area";
import { AttentionList } from "../src/picture/attention";
import { Bell } from "../src/picture/bell";
import { Cover, reaches } from "../src/picture/cover";
import { passes, usualFilters } from "../src/picture/filters";
import { Vessel } from "../src/picture/fleet";
import { judge } from "../src/picture/freshness";
import { closestApproach, degreeM } from "../src/picture/navigation";
import { Picture } from "../src/picture/picture";
import { readPosition } from "../src/picture/positions";
import * as words from "../src/picture/words";
import { readMmsis } from "../src/tools/zone-draft";

const oneNode = { roundTripMs: 0, after() {}, prefer() {} };

function emptyFrame(version: number): number[] {
  const bytes = new DataView(new ArrayBuffer(22));
  bytes.setUint32(0, 24, true);
  bytes.setBigInt64(12, BigInt(version), true);
  return [...new Uint8Array(bytes.buffer), 3, ...new TextEncoder().encode("r01"), 0, 0];
}

test("a version never goes back, even if a node sends an old one", async () => {
  const nodes = [[5, 6], [4, 7], [8]];
  const [asked, shown]: [string[], number[]] = [[], []];
  const link = {
    ...oneNode,
    async open(_: string, { after }: { after: string }) {
      asked.push(after);
      const bytes = nodes[asked.length - 1].flatMap(emptyFrame);
      const byteByByte = new ReadableStream({
        pull: (stream) => (bytes.length > 0 ? stream.enqueue(Uint8Array.from(bytes.splice(0, 1))) : stream.close()),
      });
      return new Response(byteByByte);
    },
  };
  const live: Live = new Live(link as unknown as Link, ({ version }) => {
    shown.push(version);
    if (version === 8) live.stop();
  });
  const box = { west: 0, south: 0, east: 1, north: 1 };
  await live.follow({ box, regions: [{ id: "r01", bounds: box }] });
  expect(shown).toEqual([5, 6, 7, 8]);
  expect(asked).toEqual(["r01:0", "r01:5", "r01:6"]);
});

test("a node that says that the pictures are late is not left", async () => {
  const accepted: string[] = [];
  const link = {
    ...oneNode,
    async open(_: string, __: unknown, { headers, signal }: { headers: { Accept: string }; signal: AbortSignal }) {
      accepted.push(headers.Accept);
      const pieces = [...Array(40).fill([0, 0, 0, 0]), emptyFrame(5)];
      const pull = async (stream: ReadableStreamDefaultController) => {
        await new Promise((resolve) => setTimeout(resolve, 50));
        if (signal.aborted || pieces.length === 0) return stream.close();
        stream.enqueue(Uint8Array.from(pieces.shift()));
      };
      if (accepted.length > 1) live.stop();
      return new Response(new ReadableStream({ pull }));
    },
  };
  const live: Live = new Live(link as unknown as Link, () => live.stop());
  const box = { west: 0, south: 0, east: 1, north: 1 };
  await live.follow({ box, regions: [{ id: "r01", bounds: box }] });
  expect(accepted).toEqual(["*/*, application/vnd.coastpic.late"]);
});

test("the closest approach of two vessels that cross", () => {
  const { eastM, northM } = degreeM(0);
  const eastbound = { lat: 0, lon: 180 - 1000 / eastM, ve: 10, vn: 0 };
  const northbound = { lat: -2000 / northM, lon: -180, ve: 0, vn: 10 };
  const approach = closestApproach(eastbound, northbound);
  expect(approach?.inS).toBeCloseTo(150, 1);
  expect(approach?.rangeM).toBeCloseTo(500 * Math.SQRT2, 1);
  expect(closestApproach({ ...eastbound, ve: 0.2 }, { ...northbound, vn: 0.1 })).toBeUndefined();
  expect(closestApproach(eastbound, { ...northbound, vn: -10 })).toBeUndefined();
  expect(closestApproach(eastbound, { ...northbound, ve: 10, vn: 0 })).toBeUndefined();
  const ahead = { ...eastbound, lon: eastbound.lon + 248 / degreeM(eastbound.lat).eastM, ve: 3 };
  expect(closestApproach({ ...eastbound, ve: 3.22 }, ahead)?.inS).toBeCloseTo(248 / 0.22, 0);
});

test("a view may cross the antimeridian", () => {
  const bounds = { west: 179, south: -18, east: -179.5, north: -17 };
  const camera = new Camera(bounds, () => {});
  camera.resize(1000, 800);
  expect(camera.xPx(-179.9)).toBeGreaterThan(camera.xPx(179.9));
  const far = { id: "r02", bounds: { ...bounds, west: 10, east: 11 } };
  const area = areaAround(camera.bounds(), [{ id: "r01", bounds }, far]);
  expect(area.regions.map(({ id }) => id)).toEqual(["r01"]);
  expect([180, -179.6, 0].map((lon) => contains(area.box, { lat: -17.5, lon }))).toEqual([true, true, false]);
  expect(suits(area, camera.bounds())).toBe(true);
  camera.pan(400, 0);
  expect(suits(area, camera.bounds())).toBe(false);
});

test("rows of the attention list stay where they are", () => {
  const [a, b, c] = ["A", "B", "C"].map((id) => Object.assign(new Vessel(id), { flags: flagBits.dark }));
  const list = new AttentionList("dark");
  const rowsAfter = (inView: Vessel[], seconds: number) => {
    list.update(inView, 1000 * seconds, seconds === 1);
    return [...list.rows.keys()].join("");
  };
  expect(rowsAfter([c, b], 1)).toBe("CB");
  expect(rowsAfter([a, b], 2), "a new flag waits, and a lost one lingers").toBe("CB");
  expect(rowsAfter([b], 3)).toBe("CB");
  expect(rowsAfter([a, b], 5), "a flag that blinks starts its wait again").toBe("CB");
  expect(rowsAfter([a, b], 8)).toBe("CBA");
  expect(list.count).toBe(2);
  list.held = true;
  expect(rowsAfter([a, b], 100)).toBe("CBA");
  list.held = false;
  expect(rowsAfter([a, b], 101)).toBe("BA");
});

test("quantities are written as at sea", () => {
  expect(words.position({ lat: 50.9999999, lon: -1.2204 })).toBe("51°00.000′N  001°13.224′W");
  expect(words.course({ lat: 0, lon: 0, ve: -0.001, vn: 5 })).toBe("000°");
  expect(words.speed({ lat: 0, lon: 0, ve: 3, vn: 4 })).toBe("9.7 kn");
  expect(words.ellipse({ majorM: 10, minorM: 1, angleRad: 0 })).toBe("25 × 3 m");
  expect(words.hullLength({ length_m: 127 })).toBe("127 m or more");
  expect(words.hullLength({ length_m: 127, to_bow_m: 100, to_stern_m: 27 })).toBe("127 m");
});

test("a position is read as it is written at sea, and anything doubtful is refused", () => {
  for (const text of [
    "50°45.000′N  001°13.500′W",
    "50 45n 1 13 30w",
    "N50-45 W001-13.5",
    "50.75, -1.225",
    "50.75N/1.225W",
    "5045N 00113.5W",
    "5045.00N 00113.50W",
    "504500N 0011330W",
    "50°45’00”N 1°13’30”W",
    "50 45,00 N 1 13,50 W",
    "50.75, −1.225.",
    "50°45'.0N 001°13'.5W", // C-1002
    "50°45′,0N 1°13′·5W",
    "50° 45´·00N., 1° 13´·50W.", // A-2382
    "50°45'N. 1°13'.5W.",
    "50°.75N 1°.225W",
    "50°45'00''.0N 1°13'30\".0W",
    "“N50°45' W1°13.5'”",
    "50.75°, -1.225°",
  ]) {
    expect(words.position(readPosition(text) as Position), text).toBe("50°45.000′N  001°13.500′W");
  }
  for (const text of [
    "235000001",
    "91 0",
    "50 60N 1W",
    "-50N 1W",
    "5045N 0113W",
    "50.22 30N 1.10 15W",
    "50.7.5N 1W",
    "N W",
    "50 45 .5N 1 13 .5W",
    "45'N 13'W",
    '50°45"N 1°13"W',
    "SEA 2",
  ]) {
    expect(readPosition(text), text).toBeUndefined();
  }
});

test("the bell rings once for a new alert, and for an emergency until it is acknowledged", () => {
  const bell = new Bell();
  const [slight, grave] = [caution, emergency].map((rank) => ({ id: `${rank}`, rank }) as Alert);
  const acknowledged = { ...grave, acknowledged: { by: "ana", time_ms: 0 } };
  const heard: [number, Alert[]][] = [
    [0, [slight]],
    [1, [slight, grave]],
    [5, [slight, grave]],
    [11, [slight, grave]],
    [30, [slight, acknowledged]],
  ];
  const rung = heard.map(([second, alerts]) => bell.hear({ alerts, total: alerts.length }, 1000 * second));
  expect(rung).toEqual([caution, emergency, undefined, emergency, undefined]);
});

test("a flood of collisions does not drown an alert that is beyond the end of the list", () => {
  const bell = new Bell();
  const rung = [0, 1, 2, 3, 4, 5, 6].map((second) => {
    const alerts = [{ id: `${second}`, kind: "collision", rank: warning } as Alert];
    const kinds = { collision: 500 + second, ais_off: Math.min(second, 1) };
    return bell.hear({ alerts, total: kinds.collision + kinds.ais_off, kinds }, 1000 * second);
  });
  expect(rung.filter((rank) => rank === caution)).toHaveLength(1);
});

test("a picture that stops advancing goes stale, even if the cluster's clock has stopped too", async () => {
  const bounds = { west: 0, south: 0, east: 1, north: 1 };
  const link = {
    clock: { nowMs: () => 0 },
    ...oneNode,
    json: async () => ({}),
    open: async () => new Response(Uint8Array.from(emptyFrame(1))),
  };
  const camera = new Camera(bounds, () => {});
  camera.resize(100, 100);
  const picture = new Picture(link as unknown as Link, camera, [{ id: "r01", bounds }], () => {});
  picture.restart();
  await expect.poll(() => picture.gaps[0]?.ageMs).toBeGreaterThan(2500);
  picture.close();
});

test("one silent radar is found wherever it lies on a long coast", () => {
  const coast = { west: 0, south: 40, east: 24, north: 60 };
  for (let lon = 1; lon < 2; lon += 0.1) {
    const site = { id: "radar", kind: "radar", state: "silent", lat: 50, lon, range_m: 22_000 } as Site;
    expect(new Cover().lostIn([site], coast, coast)).toEqual(["radar or camera"]);
  }
});

test("the picture is not called live while a site in view may be silent", () => {
  const [ok, unknown] = [{ state: "ok" }, { state: "unknown" }] as Site[];
  const sound = { ageMs: 500, gaps: [], unheard: [], unwatched: [], weakened: false, onCoast: true };
  expect(judge({ ...sound, sites: [ok, unknown], inRange: [ok] })[0]).toBe("Live");
  expect(judge({ ...sound, sites: [ok, unknown], inRange: [ok, unknown] })[0]).toBe("Waiting");
});

test("no filter hides a ship that is aground or not under command", () => {
  const stopped = (status: number) => ({ flags: 0, ve: 0, vn: 0, status }) as Vessel;
  const underWayOnly = { ...usualFilters, stopped: false };
  expect([2, 5, 6].map((status) => passes(stopped(status), underWayOnly))).toEqual([true, false, true]);
});

test("water that lies diagonally beyond a site's range is out of it", () => {
  const site = { lat: 50, lon: 179.9, range_m: 30_000 } as Site;
  const { eastM, northM } = degreeM(50);
  const viewAt = (awayM: number) => {
    const [west, south] = [179.9 + awayM / eastM - 360, 50 + awayM / northM];
    return { west, south, east: west + 0.01, north: south + 0.01 };
  };
  expect(reaches(site, viewAt(27_000))).toBe(false);
  expect(reaches(site, viewAt(20_000))).toBe(true);
  expect(reaches(site, { west: 170, east: -170, south: 40, north: 60 })).toBe(true);
});

test("an MMSI that is typed in threes is one ship, and a short one is refused", () => {
  expect(readMmsis("235 000 001, 235000002 002 320 001")).toEqual([235000001, 235000002, 2320001]);
  expect(readMmsis(" ")).toBeUndefined();
  for (const typed of ["235 0 1", "23500001", "235 000 0011"]) expect(() => readMmsis(typed)).toThrow("nine digits");
});

test("a label says its age from 15 s, though the track is not coasting", () => {
  const aged = (seconds: number) =>
    Object.assign(new Vessel("A"), { seenMs: 100_000, picture: { timeMs: 100_000 + 1000 * seconds } });
  expect([...packFleet([aged(14), aged(15)], true).labels.values()]).toEqual(["A", "A · 15 s"]);
});
