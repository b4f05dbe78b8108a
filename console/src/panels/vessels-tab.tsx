import { useState } from "preact/hooks";
import type { Desk } from "../desk";
import { contains } from "../picture/area";
import type { AttentionList, Entry } from "../picture/attention";
import * as words from "../picture/words";
import { Choice, LostGlyph, VesselGlyph } from "./controls";
import { emptiness, Shortfall } from "./shortfall";

const rowsAtFirst = 40;

/** One concern at a time, so that a new row of one kind never pushes down the rows of another. */
export function VesselsTab({ desk }: { desk: Desk }) {
  const { attention } = desk.picture;
  const [list, choose] = useState<AttentionList | "lost">(attention.find(({ count }) => count > 0) ?? "lost");
  const name = ({ concern, count }: AttentionList) => (
    <>
      <b class={concern !== "dark" && count > 0 ? "alarm" : undefined}>{words.count(count)}</b>
      {words.flags[concern].name}
    </>
  );
  const lost = (
    <>
      <LostGlyph /> Lost
    </>
  );
  return (
    <>
      <div class="tiles">
        <Choice<typeof list>
          label="Concern"
          options={[...attention.map((each): [AttentionList, typeof lost] => [each, name(each)]), ["lost", lost]]}
          chosen={list}
          choose={choose}
        />
        <p class="note">
          {list === "lost"
            ? "Gone from the waters that you watch, the latest first."
            : `In view. ${words.flags[list.concern].meaning}`}
        </p>
      </div>
      {list === "lost" && <Shortfall poll={desk.logbook.lost} />}
      {list === "lost" ? <LostList desk={desk} /> : <FlaggedList desk={desk} list={list} />}
    </>
  );
}

function FlaggedList({ desk, list }: { desk: Desk; list: AttentionList }) {
  const [rows, setRows] = useState(rowsAtFirst);
  const entries: Entry[] = [];
  for (const entry of list.rows.values()) {
    if (entries.push(entry) === rows) break;
  }
  return (
    <ul
      class="list"
      aria-label="Vessels that need attention"
      onPointerEnter={() => (list.held = true)}
      onPointerLeave={() => (list.held = false)}
    >
      {entries.map((entry) => (
        <Row key={entry.vessel.id} desk={desk} entry={entry} />
      ))}
      {entries.length === 0 && (
        <li class="note empty">
          {desk.picture.gaps.length > 0
            ? "Not known under the hatching. None elsewhere in view."
            : "None in this view."}
        </li>
      )}
      {list.rows.size > rows && (
        <li class="note">
          <button type="button" class="link" onClick={() => setRows(2 * rows)}>
            Show more of the other {words.count(list.rows.size - rows)}
          </button>
        </li>
      )}
    </ul>
  );
}

function Row({ desk, entry: { vessel, cleared } }: { desk: Desk; entry: Entry }) {
  const inView = desk.picture.fleet.find(vessel.id) && contains(desk.camera.bounds(), vessel);
  const why = inView ? "cleared" : "not in view";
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

function LostList({ desk }: { desk: Desk }) {
  const { nowMs } = desk.picture;
  const vessels = desk.logbook.lost.answer?.vessels.filter(({ lost_ms }) => lost_ms <= nowMs);
  return (
    <ul class="list" aria-label="Lost vessels">
      {vessels?.map((vessel) => (
        <li key={vessel.id}>
          <button
            type="button"
            class="row"
            aria-current={vessel.id === desk.selection?.id}
            onClick={() => desk.show(vessel)}
          >
            <LostGlyph />
            <strong>{words.nameOf(vessel)}</strong>
            <span class="faint">{vessel.returned_as ? "came back" : `seen ${words.when(vessel.seen_ms, nowMs)}`}</span>
          </button>
        </li>
      ))}
      {!vessels?.length && <li class="note empty">{emptiness(desk.logbook.lost, "None.")}</li>}
    </ul>
  );
}
