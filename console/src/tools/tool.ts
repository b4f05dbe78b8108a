import type { Position } from "../cluster/messages";
import type { Selection } from "../picture/selection";

/** A place, or the id of a vessel with the place where it was. */
export type Target = Position & { id?: string };

/** What the operator has in hand. While there is one, it gets the clicks on the chart and the results of a search. */
export interface Tool {
  /** Without this, clicks select as usual. */
  point?(target: Target): void;
  /** The vessels that it needs kept up to date, in view or not. */
  readonly followed?: Selection[];
  /** Called when it is put down. */
  close?(): void;
}
