import { flagBits, warningBits } from "../cluster/frames";
import type { Explanation, FlagName, Track } from "../cluster/messages";
import type { LostVessel } from "../cluster/records";
import type { Desk } from "../desk";
import { ellipseOf } from "../picture/navigation";
import { type Selection, trailMinutes } from "../picture/selection";
import * as words from "../picture/words";
import { Merge, Split } from "../tools/ruling";
import { AlertRow } from "./alerts-tab";
import { Fact, IconButton, LostGlyph, VesselGlyph } from "./controls";
import { DeedButton } from "./deed";
import { Evidence } from "./evidence";
import { ActList } from "./log-tab";
import { VesselMarks } from "./mark-cards";
import { VesselNote } from "./note";
import { Revisions } from "./revisions";
import { describeGaps, Shortfall, shortfallOf } from "./shortfall";
import { TrailSpan } from "./trail-span";

const outOfDateMs = 3000;
const mostAlerts = 3;
const gravestFirst = Object.keys(words.flags) as FlagName[];

export function VesselCard({ desk, selection }: { desk: Desk; selection: Selection }) {
  const { explanation, lost, absent } = selection;
  const vessel = lost ?? explanation?.track;
  const alerts = desk.logbook.alerts.filter((alert) =>
    desk.logbook.tracksOf(alert).some((id) => selection.answersTo(id)),
  );
  const acts =
    desk.logbook.acts.answer?.acts.filter(({ tracks }) => tracks?.some(({ id }) => selection.answersTo(id))) ?? [];
  const trailLacks = describeGaps(selection.trailGaps);
  return (
    <section class="card" aria-label="Selected vessel">
      <header>
        {lost ? <LostGlyph /> : explanation && <VesselGlyph flags={explanation.track.flags} />}
        <h2>
          {vessel ? words.nameOf(vessel) : selection.id}
          <small>{vessel ? identity(vessel) : absent ? "Not in the picture" : "Asking the cluster…"}</small>
        </h2>
        {vessel && <IconButton icon="centre" label="Centre the chart on it" onClick={() => desk.centreOn(vessel)} />}
        <IconButton icon="close" label="Close (Esc)" onClick={() => desk.select()} />
      </header>
      {lost && <Lost desk={desk} lost={lost} />}
      {explanation && !lost && <Present desk={desk} explanation={explanation} absent={absent} />}
      {explanation && !absent && <VesselMarks desk={desk} track={explanation.track} />}
      <VesselNote desk={desk} selection={selection} />
      {explanation && !absent && <Tools desk={desk} selection={selection} explanation={explanation} />}
      <TrailSpan key={selection.id} desk={desk} selection={selection} />
      {trailLacks && <p class="notice warning">Its trail may be incomplete: {trailLacks}.</p>}
      {alerts.length > 0 && (
        <h3>Alerts {alerts.length > mostAlerts && <span>{`${mostAlerts} of ${alerts.length}`}</span>}</h3>
      )}
      {alerts.slice(0, mostAlerts).map((alert) => (
        <AlertRow key={alert.id} desk={desk} alert={alert} />
      ))}
      {explanation && !lost && !desk.me.scope && <Evidence desk={desk} explanation={explanation} />}
      {explanation && !lost && !desk.me.scope && <Revisions selection={selection} />}
      {(acts.length > 0 || shortfallOf(desk.logbook.acts)) && <h3>What operators did</h3>}
      <Shortfall poll={desk.logbook.acts} />
      {acts.length > 0 && <ActList desk={desk} acts={acts} />}
    </section>
  );
}

function identity({ id, mmsi, particulars, was }: Track | LostVessel): string {
  return [
    words.shipType(particulars?.ship_type),
    words.hullLength(particulars),
    mmsi ? `MMSI ${words.mmsi(mmsi)}` : "No MMSI",
    particulars?.call_sign,
    particulars?.imo && `IMO ${particulars.imo}`,
    (particulars?.name || mmsi) && id,
    was?.length && `was ${was.join(", ")}`,
  ]
    .filter(Boolean)
    .map((part) => String(part).replaceAll(" ", "\u00a0"))
    .join("\u00a0· ");
}

function Whereabouts({ vessel, name }: { vessel: Track | LostVessel; name: string }) {
  return (
    <>
      <Fact name={name} wide>
        {words.position(vessel)}
      </Fact>
      <Fact name="95% within">±{words.ellipse(ellipseOf(vessel))}</Fact>
      <Fact name="Course">{words.course(vessel)}</Fact>
      <Fact name="Speed">{words.speed(vessel)}</Fact>
    </>
  );
}

function VesselLinks({ desk, ids }: { desk: Desk; ids: string[] }) {
  return ids.map((id, i) => (
    <span key={id}>
      {i > 0 && " or "}
      <button type="button" class="link" onClick={() => desk.select(id)}>
        {desk.picture.fleet.find(id)?.label ?? id}
      </button>
    </span>
  ));
}

function Lost({ desk, lost }: { desk: Desk; lost: LostVessel }) {
  const { nowMs } = desk.picture;
  return (
    <>
      <p class="notice warning">
        <strong>Lost</strong> Last measured {words.duration(nowMs - lost.seen_ms, 0)} ago. It may be far from here now.
      </p>
      {lost.returned_as && (
        <p class="notice">
          It seems to have come back as <VesselLinks desk={desk} ids={[lost.returned_as]} />
        </p>
      )}
      <dl>
        <Whereabouts vessel={lost} name="Last position" />
        <Fact name="Measured at">{words.clockTime(lost.seen_ms)}</Fact>
      </dl>
    </>
  );
}

function Present({ desk, explanation, absent }: { desk: Desk; explanation: Explanation; absent: boolean }) {
  const { track, time_ms } = explanation;
  const { nowMs } = desk.picture;
  const old = absent || Math.abs(nowMs - time_ms) > outOfDateMs;
  return (
    <>
      {old && (
        <p class="notice warning">
          <strong>{absent ? "Not in the picture" : "Stale"}</strong> This is how it stood at {words.clockTime(time_ms)}.
        </p>
      )}
      {gravestFirst
        .filter((flag) => track.flags.includes(flag))
        .map((flag) => (
          <p key={flag} class={flagBits[flag] & warningBits ? "notice warning" : "notice"}>
            <strong>{words.flags[flag].name}</strong> {words.flags[flag].meaning}
          </p>
        ))}
      {track.part_of && (
        <p class="notice">
          <strong>Perhaps a piece</strong> It may be only a part of <VesselLinks desk={desk} ids={[track.part_of]} />
        </p>
      )}
      {!!track.maybe_was?.length && (
        <p class="notice">
          <strong>Perhaps seen before</strong> Before a gap it may have been{" "}
          <VesselLinks desk={desk} ids={track.maybe_was} />
        </p>
      )}
      <dl>
        <Whereabouts vessel={track} name="Position" />
        <Fact name="Last measured">{words.ago(track.seen_ms, old ? nowMs : time_ms)}</Fact>
        <Fact name="Heading">{track.heading_deg === undefined ? "—" : words.bearing(track.heading_deg)}</Fact>
        <Fact name="Status">{words.status(track.status) ?? "—"}</Fact>
        <Fact name="Chance it is real">{Math.floor(100 * track.existence)}%</Fact>
        {!!track.bound_m && (
          <Fact name="If any one site is wrong" wide>
            within {words.reach(track.bound_m)}
          </Fact>
        )}
        {!!track.bound_m && <Fact name="Independent sources">{track.witnesses ?? 0}</Fact>}
        {track.extent && (
          <Fact name="Size unknown: its centre is within" wide>
            ±{words.ellipse(ellipseOf({ cov: track.cov }))}
          </Fact>
        )}
        {track.particulars?.destination && (
          <Fact name="Bound for" wide>
            {track.particulars.destination}
          </Fact>
        )}
        {!!track.particulars?.draught_m && <Fact name="Draught">{track.particulars.draught_m.toFixed(1)} m</Fact>}
      </dl>
    </>
  );
}

function Tools({ desk, selection, explanation }: { desk: Desk; selection: Selection; explanation: Explanation }) {
  const { track } = explanation;
  const merge = () => desk.set({ tool: new Merge(track, (id) => desk.follow(id)) });
  const mayRule = desk.mayAct && !track.flags.includes("remote");
  return (
    <footer>
      <DeedButton deed={() => selection.loadTrail(desk.picture.nowMs)}>Trail, {trailMinutes} min</DeedButton>
      {mayRule && (
        <button type="button" class="outlined" onClick={merge}>
          Merge…
        </button>
      )}
      {mayRule && track.sources.length > 1 && (
        <button type="button" class="outlined" onClick={() => desk.set({ tool: new Split(explanation) })}>
          Split…
        </button>
      )}
    </footer>
  );
}
