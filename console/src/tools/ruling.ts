// An operator's word on which reports are one vessel. Each holds the track as it was when the operator
// began, since the act is logged against the reports that were on the screen.
import type { Explanation, Source, Track } from "../cluster/messages";
import type { ReportId, Sighting } from "../cluster/records";
import type { Selection } from "../picture/selection";
import type { Target, Tool } from "./tool";

export const reportId = ({ site, label, time_ms }: Source): ReportId => ({ site, label, time_ms });

export const sighting = ({ id, sources }: Track): Sighting => ({ id, reports: sources.map(reportId) });

export class Merge implements Tool {
  other?: Selection;

  constructor(
    readonly track: Track,
    private readonly explain: (id: string) => Selection,
  ) {}

  point({ id }: Target) {
    if (id !== undefined && id !== this.track.id) this.other = this.explain(id);
  }
}

export class Split implements Tool {
  declare point: undefined;
  /** The sources that are another vessel. */
  readonly parted = new Set<Source>();

  constructor(readonly explanation: Explanation) {}
}
