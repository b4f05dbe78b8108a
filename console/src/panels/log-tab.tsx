import { actsForHours } from "../cluster/logbook";
import type { Act } from "../cluster/records";
import type { Desk } from "../desk";
import { when } from "../picture/words";
import { DeedButton } from "./deed";

const mostRows = 300;

export function LogTab({ desk }: { desk: Desk }) {
  const acts = desk.logbook.acts.answer?.acts;
  return (
    <div class="list">
      <h2>
        What operators did <span>last {actsForHours} h</span>
      </h2>
      <ActList desk={desk} acts={acts ?? []} />
      {!acts?.length && <p class="note empty">{acts ? "Nothing." : "Asking the cluster…"}</p>}
    </div>
  );
}

function describe({ kind, zone, alert, text, tracks = [] }: Act, undone?: Act): string {
  const [first, second] = tracks;
  switch (kind) {
    case "put_zone":
      return `Drew the zone “${zone?.name ?? zone?.id}”`;
    case "remove_zone":
      return `Removed the zone “${zone?.id}”`;
    case "acknowledge":
      return `Acknowledged alert ${alert}`;
    case "note":
      return text ? `Noted on ${first?.id}: “${text}”` : `Removed the note on ${first?.id}`;
    case "merge":
      return `Merged ${first?.id} and ${second?.id}`;
    case "split":
      return `Split ${second?.reports?.map(({ site }) => site).join(", ")} off ${first?.id}`;
    case "undo":
      return undone ? `Undid: ${describe(undone)}` : "Undid an earlier act";
  }
}

/** Acts, newest first. Each time leads to the replay of that second. */
export function ActList({ desk, acts }: { desk: Desk; acts: Act[] }) {
  const all = desk.logbook.acts.answer?.acts ?? [];
  const undone = new Set(all.map(({ undoes }) => undoes));
  const row = (act: Act) => (
    <li key={act.id} class={undone.has(act.id) ? "entry undone" : "entry"}>
      <p>
        <span>{describe(act, act.undoes ? all.find(({ id }) => id === act.undoes) : undefined)}</span>
        <small>
          {act.by},{" "}
          <button
            type="button"
            class="link"
            title="Replay this second"
            onClick={() => desk.travel({ timeMs: act.effect_ms, hindsight: "shown" })}
          >
            {when(act.effect_ms, desk.picture.nowMs)}
          </button>
          {undone.has(act.id) && " · undone"}
        </small>
      </p>
      {desk.mayAct && act.kind !== "undo" && !undone.has(act.id) && (
        <DeedButton deed={() => desk.logbook.undo(act.id)}>Undo</DeedButton>
      )}
    </li>
  );
  return (
    <ul aria-label="Acts">
      {acts.slice(-mostRows).reverse().map(row)}
      {acts.length > mostRows && <li class="note entry">Replay an earlier time for those before.</li>}
    </ul>
  );
}
