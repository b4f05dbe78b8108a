// What lives in the page's address, so that a view can be bookmarked or passed to the next desk.
// It is all in the fragment, which the browser sends to nobody.
import type { Position } from "./cluster/messages";
import type { Hindsight } from "./cluster/replay";

export interface Address {
  at?: Position & { zoom: number };
  vessel?: string;
  site?: string;
  replay?: { timeMs: number; hindsight: Hindsight };
}

const fragment = () => new URLSearchParams(location.hash.slice(1));

/** The fragment as the console last read or wrote it. */
let knownHash = "";

export function readAddress(): Address {
  knownHash = location.hash;
  const fields = fragment();
  const [lat, lon, zoom] = (fields.get("at") ?? "").split(",").map(Number);
  const timeMs = Date.parse(fields.get("time") ?? "");
  return {
    at: [lat, lon, zoom].every(Number.isFinite) ? { lat, lon, zoom } : undefined,
    vessel: fields.get("vessel") ?? undefined,
    site: fields.get("site") ?? undefined,
    replay: timeMs > 0 ? { timeMs, hindsight: fields.get("as") === "final" ? "final" : "shown" } : undefined,
  };
}

export function writeAddress({ at, vessel, site, replay }: Address) {
  const fields = [
    at && `at=${at.lat.toFixed(5)},${at.lon.toFixed(5)},${at.zoom.toFixed(2)}`,
    vessel && `vessel=${encodeURIComponent(vessel)}`,
    site && `site=${encodeURIComponent(site)}`,
    replay && `time=${new Date(replay.timeMs).toISOString().replace(".000", "")}&as=${replay.hindsight}`,
  ];
  const hash = `#${fields.filter(Boolean).join("&")}`;
  // A link that has just been opened changes the address before the page is told.
  if (hash === location.hash || location.hash !== knownHash) return;
  history.replaceState(null, "", hash);
  knownHash = location.hash;
}

export const hasToken = () => fragment().has("token");

/** Takes a token out of the address, where a demonstration puts it, so that it is never copied with a view. */
export function takeToken(): string | undefined {
  const fields = fragment();
  const token = fields.get("token");
  if (token === null) return undefined;
  fields.delete("token");
  history.replaceState(null, "", `#${fields}`);
  return token;
}
