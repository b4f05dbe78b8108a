import type { Position } from "../cluster/messages";

/** A place, or the id of a vessel with the place where it was. */
export type Target = Position & { id?: string };

/** What the operator has in hand. While there is one, it gets the clicks on the chart and the results of a search. */
export interface Tool {
  /** Without this, clicks select as usual. */
  point?(target: Target): void;
}
