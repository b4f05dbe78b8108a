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

function describe(desk: Desk, { kind, zone, alert, text, tracks = [], undoes }: Act): string {
  const [first, second] = tracks.map(({ id }) => desk.picture.fleet.find(id)?.label ?? id);
  switch (kind) {
    case "put_zone":
      return `Drew the zone “${zone?.name ?? zone?.id}”`;
    case "remove_zone":
      return `Removed the zone “${zone?.id}”`;
    case "acknowledge": {
      const reason = desk.logbook.alerts.find(({ id }) => id === alert)?.reason;
      return reason ? `Acknowledged “${reason}”` : `Acknowledged alert ${alert}`;
    }
    case "note":
      return text ? `Noted on ${first}: “${text}”` : `Removed the note on ${first}`;
    case "merge":
      return `Merged ${first} and ${second}`;
    case "split":
      return `Split ${tracks[1]?.reports?.map(({ site }) => site).join(", ")} off ${first}`;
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
  const row = (act: Act) => (
    <li key={act.id} class={undone.has(act.id) ? "entry undone" : "entry"}>
      <p>
        <span>{describe(desk, act)}</span>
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
