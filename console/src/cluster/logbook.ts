import { boxText } from "../picture/area";
import type { Link } from "./link";
import type { Bounds } from "./messages";
import { Poll, type Question } from "./poll";
import type { Act, Alert, AlertKind, Alerts, LostVessel, Note, ReportId, Sighting, Zone } from "./records";

const mostAlerts = 200;
const mostLost = 100;
// A browser opens six connections to a node, and the picture and the polls need some.
const actsAtOnce = 3;
const hourMs = 3_600_000;
export const actsForHours = 12;

/** What the logbook needs to know of its reader. */
export interface Reader {
  /** The second being replayed, if one is. */
  atMs?: number;
  waters?: Bounds;
  kind?: AlertKind;
  needsActs: boolean;
  needsLost: boolean;
}

/** What the sector knows besides the picture, now or at a replayed second, and the ways to add to it. */
export class Logbook {
  /** The open alerts of the present. They are kept up during a replay too, since the watch goes on. */
  readonly present: Poll<Alerts>;
  /** Those that are listed instead: of a replayed second, or of one kind. */
  private readonly other: Poll<Alerts>;
  readonly zones: Poll<{ zones: Zone[] }>;
  readonly notes: Poll<{ notes: Note[] }>;
  readonly acts: Poll<{ acts: Act[] }>;
  readonly lost: Poll<{ vessels: LostVessel[] }>;

  constructor(
    private readonly link: Link,
    private readonly reader: () => Reader,
  ) {
    const then = () => ({ at_ms: reader().atMs });
    const waters = ({ waters } = reader()) => ({ bbox: waters && boxText(waters) });
    const alerts = (which = {}): Question => ["/v1/alerts", { ...which, ...waters(), limit: mostAlerts }];
    this.present = new Poll(link, 1000, alerts);
    this.other = new Poll(link, 1000, () =>
      this.listed === this.other ? alerts({ ...then(), kind: reader().kind }) : undefined,
    );
    this.zones = new Poll(link, 2000, () => ["/v1/zones", then()]);
    this.notes = new Poll(link, 2000, () => ["/v1/notes", then()]);
    this.acts = new Poll(link, 2000, ({ atMs, needsActs } = reader()) => {
      const from_ms = (Math.floor((atMs ?? link.clock.nowMs()) / hourMs) - actsForHours) * hourMs;
      return needsActs ? ["/v1/acts", { from_ms, to_ms: atMs }] : undefined;
    });
    this.lost = new Poll(link, 3000, () =>
      reader().needsLost ? ["/v1/lost", { ...waters(), limit: mostLost }] : undefined,
    );
  }

  /** Those whose answers depend on the second that is shown. */
  get polls(): Poll<unknown>[] {
    return [this.other, this.zones, this.notes, this.acts, this.lost];
  }

  /** The alerts at the second that is shown, of the kind that is chosen. */
  get listed(): Poll<Alerts> {
    const { atMs, kind } = this.reader();
    return atMs === undefined && !kind ? this.present : this.other;
  }

  /** The alerts at the second that is shown, as far as they have been fetched. */
  get alerts(): Alert[] {
    return [...new Map(this.lists.flatMap(({ alerts }) => alerts).map((alert) => [alert.id, alert])).values()];
  }

  /** The ids by which an alert's tracks may be shown: those that it was raised with, and the present ones. */
  tracksOf({ tracks }: Alert): string[] {
    return [
      ...new Set([...tracks, ...this.lists.flatMap(({ renamed }) => tracks.flatMap((id) => renamed?.[id] ?? []))]),
    ];
  }

  private get lists(): Alerts[] {
    const polls = this.reader().atMs === undefined ? [this.present, this.listed] : [this.listed];
    return [...new Set(polls)].flatMap(({ answer }) => answer ?? []);
  }

  noteOn(ids: Set<string>): Note | undefined {
    return this.notes.answer?.notes.find(({ track }) => ids.has(track));
  }

  async acknowledge(alerts: Alert[]) {
    for (let i = 0; i < alerts.length; i += actsAtOnce) {
      const some = alerts.slice(i, i + actsAtOnce);
      await Promise.all(some.map(({ id }) => this.act("POST", `/v1/alerts/${encodeURIComponent(id)}/acknowledge`)));
    }
  }

  writeNote(track: string, text: string) {
    return this.act("PUT", `/v1/tracks/${encodeURIComponent(track)}/note`, { text });
  }

  putZone(zone: Zone) {
    return this.act("PUT", `/v1/zones/${encodeURIComponent(zone.id)}`, zone);
  }

  removeZone(id: string) {
    return this.act("DELETE", `/v1/zones/${encodeURIComponent(id)}`);
  }

  merge(tracks: Sighting[]) {
    return this.act("POST", "/v1/tracks/merge", { tracks });
  }

  split(track: string, reports: ReportId[]) {
    return this.act("POST", `/v1/tracks/${encodeURIComponent(track)}/split`, { reports });
  }

  undo(act: string) {
    return this.act("POST", `/v1/acts/${encodeURIComponent(act)}/undo`);
  }

  private async act(...request: Parameters<Link["write"]>) {
    await this.link.write(...request);
    for (const poll of [this.present, ...this.polls]) poll.refresh();
  }
}
