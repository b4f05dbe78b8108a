import type { Poll } from "../cluster/poll";
import type { Gaps } from "../cluster/records";
import { dateAndTime } from "../picture/words";

/** Why a list may lack something, if it may. Only a list with no such reason may be called empty. */
export function describeGaps({ missing_sectors, complete_from_ms }: Gaps = {}): string | undefined {
  if (missing_sectors?.length) return `sector ${missing_sectors.join(", ")} does not answer`;
  return complete_from_ms ? `history cannot give all that was before ${dateAndTime(complete_from_ms)}` : undefined;
}

export const shortfallOf = ({ failing, answer }: Poll<Gaps>) =>
  failing ? "the cluster does not answer" : describeGaps(answer);

/** Stands above a list. */
export function Shortfall({ poll }: { poll: Poll<Gaps> }) {
  const why = shortfallOf(poll);
  return why ? <p class="notice warning">This list may be incomplete: {why}.</p> : null;
}

/** What to say in place of a list's rows. */
export function emptiness(poll: Poll<Gaps>, none: string): string {
  if (shortfallOf(poll)) return "Not known.";
  return poll.answer ? none : "Asking the cluster…";
}
