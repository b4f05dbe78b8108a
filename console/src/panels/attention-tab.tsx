import { useState } from "preact/hooks";
import type { Desk } from "../desk";
import { contains } from "../picture/area";
import type { AttentionList, Entry } from "../picture/attention";
import * as words from "../picture/words";
import { Choice, VesselGlyph } from "./controls";

const rowsAtFirst = 40;

/** One concern at a time, so that a new row of one kind never pushes down the rows of another. */
export function AttentionTab({ desk }: { desk: Desk }) {
  const { attention } = desk;
  const [chosen, choose] = useState<AttentionList>();
  const [rows, setRows] = useState(rowsAtFirst);
  const list = chosen ?? attention.find(({ count }) => count > 0) ?? attention[0];
  if (!chosen && desk.inView.length > 0) choose(list);
  const entries: Entry[] = [];
  for (const entry of list.rows.values()) {
    if (entries.push(entry) === rows) break;
  }
  const name = ({ concern, count }: AttentionList) => (
    <>
      <b class={concern !== "dark" && count > 0 ? "alarm" : undefined}>{words.count(count)}</b>
      {words.flags[concern].name}
    </>
  );
  return (
    <>
      <div class="tiles">
        <Choice label="Concern" options={attention.map((each) => [each, name(each)])} chosen={list} choose={choose} />
        <p class="note">{words.flags[list.concern].meaning}</p>
      </div>
      <ul
        class="list"
        aria-label="Vessels that need attention"
        onPointerEnter={() => (list.held = true)}
        onPointerLeave={() => (list.held = false)}
      >
        {entries.map((entry) => (
          <Row key={entry.vessel.id} desk={desk} entry={entry} />
        ))}
        {entries.length === 0 && <li class="note empty">None in this view.</li>}
        {list.rows.size > rows && (
          <li class="note">
            <button type="button" class="link" onClick={() => setRows(2 * rows)}>
              Show more of the other {words.count(list.rows.size - rows)}
            </button>
          </li>
        )}
      </ul>
    </>
  );
}

function Row({ desk, entry: { vessel, cleared } }: { desk: Desk; entry: Entry }) {
  const why = desk.fleet.find(vessel.id) && contains(desk.camera.bounds(), vessel) ? "cleared" : "gone";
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
        <span class="faint figure">{cleared ? why : words.speed(vessel)}</span>
      </button>
    </li>
  );
}
