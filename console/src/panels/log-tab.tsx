import { actsForHours } from "../cluster/logbook";
import type { Act, Alert } from "../cluster/records";
import type { Desk } from "../desk";
import { person, when } from "../picture/words";
import { Choice } from "./controls";
import { DeedButton } from "./deed";
import { useHeldRows } from "./held-rows";
import { emptiness, Shortfall } from "./shortfall";

const mostRows = 300;

export function LogTab({ desk }: { desk: Desk }) {
  const acts = desk.logbook.acts.answer?.acts.filter(
    ({ kind }) => (kind === "acknowledge") === desk.logsAcknowledgements,
  );
  return (
    <div class="list">
      <h2>
        What operators did <span>last {actsForHours} h</span>
      </h2>
      <div class="waters">
        <Choice
          label="Acts to list"
          options={[
            [false, "Edits"],
            [true, "Alerts taken on"],
          ]}
          chosen={desk.logsAcknowledgements}
          choose={(logsAcknowledgements) => desk.set({ logsAcknowledgements })}
        />
      </div>
      <Shortfall poll={desk.logbook.acts} />
      <ActList desk={desk} acts={acts ?? []} />
      {!acts?.length && <p class="note empty">{emptiness(desk.logbook.acts, "Nothing.")}</p>}
    </div>
  );
}

/** What an act replaces any earlier one on: a zone, a list, or a vessel's note or class. */
function topicOf({ id, kind, zone, list, tracks }: Act): string {
  if (zone) return `zone ${zone.id}`;
  if (list) return `list ${list.id}`;
  return kind === "note" || kind === "class" ? `${kind} ${tracks?.[0].id}` : id;
}

function describeZoneAct(desk: Desk, act: Act): string {
  const all = desk.logbook.acts.answer?.acts ?? [];
  const earlier = all.slice(
    0,
    all.findIndex(({ id }) => id === act.id),
  );
  const last = earlier.findLast(
    ({ id, zone }) => zone?.id === act.zone?.id && !earlier.some(({ undoes }) => undoes === id),
  );
  const stood = last ? last.kind === "put_zone" : desk.coast.zones?.some(({ id }) => id === act.zone?.id);
  const verb = act.kind === "remove_zone" ? "Removed" : stood ? "Changed" : "Drew";
  return `${verb} the zone “${act.zone?.name ?? last?.zone?.name ?? act.zone?.id}”`;
}

function describe(desk: Desk, act: Act): string {
  const { kind, alert, also, text, tracks = [], undoes, identity, list, manual } = act;
  const [first, second] = tracks.map(({ id }) => desk.picture.fleet.find(id)?.label ?? id);
  switch (kind) {
    case "put_zone":
    case "remove_zone":
      return describeZoneAct(desk, act);
    case "acknowledge": {
      const named = [alert, ...(also ?? [])].map((taken) => {
        const isIt = ({ id }: Alert) => id === taken;
        const found =
          desk.logbook.raised.answer?.alerts.findLast(isIt) ?? desk.logbook.listed.answer?.alerts.find(isIt);
        return found ? `“${found.reason}”` : `alert ${taken}`;
      });
      return `Acknowledged ${named[0]}${also ? ` and ${also.length} more: ${named.slice(1).join(", ")}` : ""}`;
    }
    case "note":
      return text ? `Noted on ${first}: “${text}”` : `Removed the note on ${first}`;
    case "merge":
      return `Merged ${first} and ${second}`;
    case "split":
      return `Split ${tracks[1]?.reports?.map(({ site }) => site).join(", ")} off ${first}`;
    case "class":
      return identity ? `Classed ${first} as ${identity}` : `Removed the class of ${first}`;
    case "put_list":
    case "remove_list":
      return `${kind === "put_list" ? "Wrote" : "Removed"} the list “${list?.id}”`;
    case "put_track":
      return `Entered the manual track ${manual?.id}${manual?.name ? `, “${manual.name}”` : ""}`;
    case "merge_track":
      return `Merged the manual track ${manual?.id} into ${first}`;
    case "remove_track":
      return `Removed the manual track ${manual?.id}`;
    case "undo": {
      const undone = desk.logbook.acts.answer?.acts.find(({ id }) => id === undoes);
      return undone ? `Undid: ${describe(desk, undone)}` : "Undid an earlier act";
    }
  }
}

/** Acts, newest first. Each time leads to the replay of that second. */
export function ActList({ desk, acts }: { desk: Desk; acts: Act[] }) {
  const all = desk.logbook.acts.answer?.acts ?? [];
  const undone = new Set(all.map(({ undoes }) => undoes));
  const standing = new Map(all.filter(({ id }) => !undone.has(id)).map((act) => [topicOf(act), act.id]));
  const fateOf = (act: Act) =>
    undone.has(act.id) ? "undone" : standing.get(topicOf(act)) !== act.id && "replaced since";
  const [rows, holding] = useHeldRows(acts.slice(-mostRows).reverse());
  const row = (act: Act) => (
    <li key={act.id} class={undone.has(act.id) ? "entry undone" : "entry"}>
      <p>
        <span>{describe(desk, act)}</span>
        <small>
          {person(act)},{" "}
          <button
            type="button"
            class="link"
            title="Replay this second"
            onClick={() => desk.travel({ timeMs: act.effect_ms, hindsight: "shown" })}
          >
            {when(act.effect_ms, desk.picture.nowMs)}
          </button>
          {fateOf(act) && ` · ${fateOf(act)}`}
        </small>
      </p>
      {desk.mayAct && act.kind !== "undo" && !fateOf(act) && (
        <DeedButton deed={() => desk.logbook.undo(act.id, describe(desk, act))}>Undo</DeedButton>
      )}
    </li>
  );
  return (
    <ul aria-label="Acts" {...holding}>
      {rows.map(row)}
      {acts.length > mostRows && <li class="note entry">Replay an earlier time for those before.</li>}
    </ul>
  );
}
