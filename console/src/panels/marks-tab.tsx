import type { List, ManualTrack } from "../cluster/records";
import type { Desk } from "../desk";
import * as words from "../picture/words";
import { ListDraft, TrackDraft } from "../tools/marks";
import type { Tool } from "../tools/tool";
import { Icon } from "./controls";
import { DeedButton } from "./deed";

export function MarksTab({ desk }: { desk: Desk }) {
  const { marks, vesselLists } = desk.logbook;
  const adder = (name: string, tool: () => Tool) =>
    desk.mayAct && (
      <button type="button" class="outlined heading" onClick={() => desk.set({ tool: tool() })}>
        <Icon name="plus" /> {name}
      </button>
    );
  return (
    <div class="list">
      <h2>Manual tracks</h2>
      {adder("Enter a track", () => new TrackDraft())}
      <ul aria-label="Manual tracks">
        {marks.answer?.manual.map((track) => (
          <TrackRow key={track.id} desk={desk} track={track} />
        ))}
        {marks.answer?.manual.length === 0 && <li class="note entry">None.</li>}
      </ul>
      <h2>Lists</h2>
      {adder("Write a list", () => new ListDraft())}
      <ul aria-label="Lists">
        {vesselLists.answer?.lists.map((list) => (
          <ListRow key={list.id} desk={desk} list={list} />
        ))}
        {vesselLists.answer?.lists.length === 0 && <li class="note entry">None.</li>}
      </ul>
    </div>
  );
}

function TrackRow({ desk, track }: { desk: Desk; track: ManualTrack }) {
  const { id, name, distress, time_ms = 0 } = track;
  return (
    <li class="entry">
      <p>
        <button type="button" class="link" onClick={() => desk.show(desk.picture.fleet.find(id) ?? track)}>
          {name || id}
        </button>
        <small>
          {distress && "In distress · "}
          {words.position(track)} at {words.when(time_ms, desk.picture.nowMs)}
        </small>
      </p>
      {desk.mayAct && <DeedButton deed={() => desk.logbook.removeTrack(id)}>Remove</DeedButton>}
    </li>
  );
}

function ListRow({ desk, list }: { desk: Desk; list: List }) {
  const { id, mmsi, identity, alert, written } = list;
  const members = `${words.count(mmsi.length)} ${mmsi.length === 1 ? "member" : "members"}`;
  return (
    <li class="entry">
      <p>
        <span>{id}</span>
        <small>{[members, identity, alert && "raises an alert"].filter(Boolean).join(" · ")}</small>
        {written && <small>{`${words.person(written)}, ${words.when(written.time_ms, desk.picture.nowMs)}`}</small>}
      </p>
      {desk.mayAct && (
        <footer>
          <button type="button" class="outlined" onClick={() => desk.set({ tool: new ListDraft(list) })}>
            Change
          </button>
          <DeedButton subject={written?.act} deed={() => desk.logbook.removeList(list)}>
            Remove
          </DeedButton>
        </footer>
      )}
    </li>
  );
}
