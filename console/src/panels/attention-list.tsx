import { useState } from "preact/hooks";
import type { Desk } from "../desk";
import { type Concern, concerns, type Entry } from "../picture/attention";
import * as words from "../picture/words";
import { Choice, VesselGlyph } from "./controls";

const rowsAtFirst = 40;

/** One concern at a time, so that a new row of one kind never pushes down the rows of another. */
export function AttentionList({ desk }: { desk: Desk }) {
  const { attention } = desk;
  const [chosen, choose] = useState<Concern>();
  const [rows, setRows] = useState(rowsAtFirst);
  const concern = chosen ?? concerns.find((kind) => attention.lists[kind].size > 0) ?? "dark";
  if (!chosen && desk.inView.length > 0) choose(concern);
  const entries = [...attention.lists[concern].values()];
  const name = (kind: Concern) => (
    <>
      <b class={kind !== "dark" && attention.count(kind) > 0 ? "alarm" : undefined}>
        {words.count(attention.count(kind))}
      </b>
      {words.flags[kind].name}
    </>
  );
  return (
    <>
      <div class="tiles">
        <Choice label="Concern" options={concerns.map((kind) => [kind, name(kind)])} chosen={concern} choose={choose} />
        <p class="note">{words.flags[concern].meaning}</p>
      </div>
      <ul
        class="list"
        aria-label="Vessels that need attention"
        onPointerEnter={() => (attention.held = true)}
        onPointerLeave={() => (attention.held = false)}
      >
        {entries.slice(0, rows).map((entry) => (
          <Row key={entry.vessel.id} desk={desk} entry={entry} />
        ))}
        {entries.length === 0 && <li class="note empty">None in this view.</li>}
        {entries.length > rows && (
          <li class="note">
            <button type="button" class="link" onClick={() => setRows(2 * rows)}>
              Show more of the other {words.count(entries.length - rows)}
            </button>
          </li>
        )}
      </ul>
    </>
  );
}

function Row({ desk, entry: { vessel, cleared } }: { desk: Desk; entry: Entry }) {
  return (
    <li>
      <button
        type="button"
        class={cleared ? "row cleared" : "row"}
        aria-current={vessel.id === desk.selection?.id}
        onClick={() => desk.show(vessel)}
      >
        <VesselGlyph flags={vessel.flags} />
        <strong>{vessel.label}</strong>
        <span class="faint figure">{cleared ? "" : words.course(vessel)}</span>
        <span class="faint figure">{cleared ? "cleared" : words.speed(vessel)}</span>
      </button>
    </li>
  );
}
