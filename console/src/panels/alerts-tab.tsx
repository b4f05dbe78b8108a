import { useMemo, useRef, useState } from "preact/hooks";
import { type Alert, type AlertKind, type Alerts, emergency, latestOf } from "../cluster/records";
import type { Desk } from "../desk";
import * as words from "../picture/words";
import { Choice } from "./controls";
import { DeedButton } from "./deed";
import { HeldCalls } from "./held-calls";
import { useHeldRows } from "./held-rows";
import { emptiness, Shortfall, shortfallOf } from "./shortfall";

/** The cluster ranks them. What somebody has taken on goes to the foot, unless it is an emergency. */
const takenOn = ({ acknowledged, rank }: Alert) => Number(!!acknowledged && rank !== emergency);

// Laying out every row of a flood would take a third of the page's time.
const rowsAtFirst = 25;
const dayMs = 86_400_000;

export function AlertsTab({ desk }: { desk: Desk }) {
  const { answer } = desk.logbook.listed;
  const ranked = answer?.alerts.toSorted((a, b) => takenOn(a) - takenOn(b)) ?? [];
  const ended = ranked.filter(({ ended_ms, rank }) => ended_ms && rank !== emergency);
  const open = new Set(ranked.map(({ id }) => id));
  const [rows, holding] = useHeldRows(ranked);
  const [mostRows, setMostRows] = useState(rowsAtFirst);
  const folded = rows.length - mostRows;
  return (
    <>
      <Waters desk={desk} />
      <Kinds desk={desk} known={answer ?? desk.logbook.present.answer} />
      <Shortfall poll={desk.logbook.listed} />
      <ul class="list" aria-label="Alerts" {...holding}>
        {rows.slice(0, mostRows).map((alert) => (
          <li key={alert.id} inert={!open.has(alert.id)}>
            <AlertRow desk={desk} alert={alert} />
          </li>
        ))}
        {rows.length === 0 && (
          <li class="note empty">
            {emptiness(desk.logbook.listed, `No alerts ${desk.kind ? "of this kind " : ""}in these waters.`)}
          </li>
        )}
        {folded > 0 && (
          <li class="note">
            <button type="button" class="link" onClick={() => setMostRows(Infinity)}>
              Show the next {words.count(folded)}
            </button>
          </li>
        )}
        {answer && answer.total > ranked.length && (
          <li class="note">
            {words.count(answer.total - ranked.length)} more, ranked lower. Choose a kind, or watch less water.
          </li>
        )}
        {answer?.dropped !== undefined && (
          <li class="note">
            {words.count(answer.dropped)} older alerts of the coast ended and were never acknowledged. They are in the
            history.
          </li>
        )}
      </ul>
      {desk.mayAct && ended.length > 1 && <Sweep desk={desk} ended={ended} />}
    </>
  );
}

/** An alert that ends while the pointer or the keyboard is on the button has not been read, and is left for the next press. */
function Sweep({ desk, ended }: { desk: Desk; ended: Alert[] }) {
  const [aimed, aim] = useState<Set<string>>();
  const read = ended.filter(({ id }) => aimed?.has(id) ?? true);
  const footer = useRef<HTMLElement>(null);
  const hold = () => aim(new Set(ended.map(({ id }) => id)));
  const release = () => aim(undefined);
  const holdIfAimedAt = () => (footer.current?.matches(":hover, :has(:focus-visible)") ? hold() : release());
  const holdForKeyboard = () => aimed ?? holdIfAimedAt();
  const sweep = async () => {
    if (read.length > 0) await desk.logbook.acknowledge(read);
    holdIfAimedAt();
  };
  return (
    <footer
      ref={footer}
      onPointerEnter={hold}
      onPointerLeave={release}
      onFocusIn={holdForKeyboard}
      onFocusOut={release}
    >
      <DeedButton deed={sweep}>Acknowledge the {read.length} that have ended</DeedButton>
    </footer>
  );
}

function Waters({ desk }: { desk: Desk }) {
  return (
    <div class="waters">
      <span class="faint">Watch</span>
      <Choice
        label="Waters to watch"
        options={[
          [false, "Whole coast"],
          [true, desk.waters ? "Your waters" : "Waters in view"],
        ]}
        chosen={!!desk.waters}
        choose={(some) => {
          if (some && desk.waters) desk.camera.showBounds(desk.waters);
          else desk.watch(some ? desk.camera.bounds() : undefined);
        }}
      />
    </div>
  );
}

/** A flood of one kind would otherwise bury the others. */
function Kinds({ desk, known }: { desk: Desk; known?: Alerts }) {
  const counts = known?.kinds ?? {};
  const whole = known && !shortfallOf(desk.logbook.listed);
  const kinds = Object.keys(words.alertKinds) as AlertKind[];
  return (
    <fieldset class="kinds" aria-label="List one kind">
      {kinds.map((kind) => (
        <button
          type="button"
          class={counts[kind] ? "chip" : "chip none"}
          key={kind}
          aria-pressed={kind === desk.kind}
          onClick={() => desk.list(kind === desk.kind ? undefined : kind)}
        >
          {words.alertKinds[kind]} <b>{whole || counts[kind] ? words.count(counts[kind] ?? 0) : "?"}</b>
        </button>
      ))}
    </fieldset>
  );
}

/** The page is drawn several times a second, but a row is drawn again only when it has changed. */
export function AlertRow({ desk, alert }: { desk: Desk; alert: Alert }) {
  const { selection, logbook, picture, mayAct } = desk;
  const current = selection !== undefined && logbook.tracksOf(alert).some((id) => selection.answersTo(id));
  const today = Math.floor(picture.nowMs / dayMs);
  return useMemo(
    () => <Row desk={desk} alert={alert} current={current} />,
    [desk, alert.id, JSON.stringify(alert.latest), alert.ended_ms, alert.acknowledged?.time_ms, current, mayAct, today],
  );
}

function Row({ desk, alert, current }: { desk: Desk; alert: Alert; current: boolean }) {
  const { acknowledged, ended_ms } = alert;
  const latest = latestOf(alert);
  const when = (ms: number) => words.when(ms, desk.picture.nowMs);
  return (
    <div class={`alert ${words.ranks[alert.rank]} ${acknowledged ? "" : "new"} ${current ? "current" : ""}`}>
      <button type="button" class="about" onClick={() => desk.showAlert(alert)}>
        <strong>{words.alertKinds[alert.kind]}</strong>
        <time>{when(alert.raised_ms)}</time>
        <span>{latest.reason}</span>
        {alert.kind === "distress" && (
          <span class="faint">
            {latest.located === false ? `No position: somewhere in range of ${alert.witness}` : words.position(latest)}
          </span>
        )}
      </button>
      <footer>
        <span class="rank">{ended_ms ? `ended ${when(ended_ms)}` : words.ranks[alert.rank]}</span>
        {acknowledged && (
          <span>
            Acknowledged by {words.person(acknowledged)}, {when(acknowledged.time_ms)}
          </span>
        )}
        {!acknowledged && desk.mayAct && (
          <DeedButton deed={() => desk.logbook.acknowledge([alert])}>Acknowledge</DeedButton>
        )}
      </footer>
      {latest.holds && <HeldCalls key={latest.holds.from_ms} desk={desk} site={alert.witness} period={latest.holds} />}
    </div>
  );
}
