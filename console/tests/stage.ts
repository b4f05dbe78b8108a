// A small coast whose every report the test writes itself.
import type { Particulars, Position } from "../src/cluster/messages";
import { deadReckon } from "../src/picture/navigation";
import type { Cluster } from "./cluster";

export const centre = { lat: 50.6, lon: -1.1 };

export const coast = {
  name: "stage",
  bounds: { west: -1.7, south: 50.3, east: -0.6, north: 50.9 },
  sites: [
    { id: "radar-1", kind: "radar", lat: 50.68, lon: -1.1, range_m: 30000 },
    { id: "radar-2", kind: "radar", lat: 50.6, lon: -1.2, range_m: 30000 },
    { id: "ais-1", kind: "ais", lat: 50.66, lon: -1.15, range_m: 40000 },
  ],
};

export interface Actor extends Position {
  ve: number;
  /** The sites that report it. */
  sites: string[];
  broadcast?: { mmsi: number; status?: number; heading_deg?: number; particulars?: Particulars };
  /** Its sites go on reporting it, though they have not measured it since. */
  seen_ms?: number;
}

const everySite = coast.sites.map(({ id }) => id);
export const ship = (name: string, mmsi: number, northDeg: number): Actor => ({
  ...{ lat: centre.lat + northDeg, lon: centre.lon, ve: 1, sites: everySite },
  broadcast: { mmsi, particulars: { name } },
});
export const beacon = (mmsi: number, lon: number): Actor => ({
  ...{ lat: 50.5, lon, ve: 0, sites: ["ais-1"] },
  broadcast: { mmsi, status: 14 },
});

/** Sends every site's scan each second, until it is stopped. */
export class Stage {
  /** By label. A position is the one at the stage's start. */
  readonly actors = new Map<string, Actor>();
  /** The sites that send nothing. */
  readonly silent = new Set<string>();
  /** The sites whose scans repeat the positions of some time. */
  readonly hungMs = new Map<string, number>();
  private readonly startMs = Date.now();
  private readonly timer: NodeJS.Timeout;

  constructor(
    private readonly cluster: Cluster,
    sites = coast.sites,
  ) {
    this.timer = setInterval(() => {
      for (const { id, kind } of sites) if (!this.silent.has(id)) this.scan(id, kind === "ais");
    }, 1000);
  }

  /** Adds an actor whose position is the present one. */
  launch(label: string, actor: Actor) {
    this.actors.set(label, { ...actor, ...deadReckon({ ...actor, vn: 0 }, (this.startMs - Date.now()) / 1000) });
  }

  stop() {
    clearInterval(this.timer);
  }

  private async scan(site: string, broadcasts: boolean) {
    const time_ms = Date.now();
    const tracks = [...this.actors]
      .filter(([, { sites }]) => sites.includes(site))
      .map(([label, { lat, lon, ve, broadcast, seen_ms }]) => ({
        label,
        ...deadReckon({ lat, lon, ve, vn: 0 }, ((this.hungMs.get(site) ?? time_ms) - this.startMs) / 1000),
        ve,
        vn: 0,
        cov: [400, 0, 0, 0, 400, 0, 0, 0.25, 0, 0.25],
        existence: 0.99,
        seen_ms,
        ...(broadcasts && broadcast),
      }));
    const token = this.cluster.manifest.site_tokens[site];
    await this.cluster.request("/v1/scans", token, "POST", { site, time_ms, tracks }).catch(() => {}); // another follows
  }
}
