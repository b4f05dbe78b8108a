import { useState } from "preact/hooks";
import type { Desk } from "../desk";
import { readSpan } from "../picture/reading";
import type { Selection } from "../picture/selection";
import { count, dateAndTime } from "../picture/words";
import { DeedForm, Field } from "./deed";

const dayMs = 86_400_000;

/** Draws the selected vessel's trail between any two times. */
export function TrailSpan({ desk, selection }: { desk: Desk; selection: Selection }) {
  const [span, setSpan] = useState<{ from: string; to: string; points?: number }>();
  const { nowMs } = desk.picture;
  if (!span) {
    const open = () => setSpan({ from: dateAndTime(nowMs - dayMs), to: dateAndTime(nowMs) });
    return (
      <p class="note">
        <button type="button" class="link" onClick={open}>
          Where it was between two dates…
        </button>
      </p>
    );
  }
  const deed = async () => {
    const { from_ms, to_ms } = readSpan(span.from, span.to, nowMs, desk.link.clock.nowMs());
    await selection.loadTrail(to_ms, from_ms);
    setSpan({ ...span, points: selection.trail?.length });
  };
  return (
    <DeedForm verb="Draw the trail" deed={deed} cancel={() => setSpan(undefined)}>
      <div class="pair">
        <Field name="From, UTC" value={span.from} set={(from) => setSpan({ from, to: span.to })} />
        <Field name="To, UTC" value={span.to} set={(to) => setSpan({ from: span.from, to })} />
      </div>
      {span.points !== undefined && (
        <p class="note" role="status">
          Points in the trail: {count(span.points)}
        </p>
      )}
    </DeedForm>
  );
}
