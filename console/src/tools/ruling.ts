// An operator's word on which reports are one vessel. Each holds its tracks as they were when the operator
// chose them, since the act is logged against the reports that were on the screen.
import type { Explanation, Source, Track } from "../cluster/messages";
import type { ReportId, Sighting } from "../cluster/records";
import { distanceM, ellipseOf, sigmas95 } from "../picture/navigation";
import type { Selection } from "../picture/selection";
import { nameOf } from "../picture/words";
import type { Target, Tool } from "./tool";

export const reportId = ({ site, label, time_ms }: Source): ReportId => ({ site, label, time_ms });

export const sighting = ({ id, sources }: Track): Sighting => ({ id, reports: sources.map(reportId) });

const longestHullM = 400;

export class Merge implements Tool {
  /** Both are fetched when the second is chosen, so that they are of one moment. */
  private chosen?: [first: Selection, other: Selection];
  /** The operator has read the warnings. */
  insisted = false;

  constructor(
    private readonly began: Track,
    private readonly explain: (id: string) => Selection,
  ) {}

  point({ id }: Target) {
    if (id === undefined || id === this.track.id) return;
    this.chosen = [this.explain(this.track.id), this.explain(id)];
    this.insisted = false;
  }

  get track(): Track {
    return this.chosen?.[0].explanation?.track ?? this.began;
  }

  get other(): Track | undefined {
    const [first, other] = this.chosen ?? [];
    return first?.explanation || first?.absent ? other?.explanation?.track : undefined;
  }

  /** What speaks against the merge, which takes a vessel off every chart. */
  get warnings(): string[] {
    const [one, other] = [this.track, this.other];
    if (!other) return [];
    const reachM = (track: Track) => sigmas95 * ellipseOf(track).majorM;
    const apartM = distanceM(one, other);
    const keepsDistress = [one, other].some(({ flags }) => flags.includes("manual"));
    return [
      ...[one, other].map(
        (track) => !keepsDistress && track.flags.includes("distress") && `${nameOf(track)} is in distress.`,
      ),
      !!one.mmsi && !!other.mmsi && one.mmsi !== other.mmsi && "They broadcast different MMSIs.",
      !!this.chosen?.[0].absent && `${nameOf(one)} has left the picture.`,
      apartM > longestHullM + reachM(one) + reachM(other) && "They are too far apart to be one hull.",
    ].filter((warning) => warning !== false);
  }
}

export class Split implements Tool {
  declare point: undefined;
  /** The sources that are another vessel. */
  readonly parted = new Set<Source>();

  constructor(readonly explanation: Explanation) {}
}
