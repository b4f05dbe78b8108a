import { type AlertKind, zoneVersion } from "../cluster/records";
import type { Desk } from "../desk";
import { alertKinds, person } from "../picture/words";
import type { ZoneDraft } from "../tools/zone-draft";
import { Choice, Switch } from "./controls";
import { Field } from "./deed";
import { Overtaken } from "./overtaken";
import { ReadAs } from "./read-as";
import { bind, ToolForm } from "./tool-frame";

const mutable: AlertKind[] = ["collision", "rendezvous", "anchor", "ais_off", "spoof", "lost"];

export function ZoneCard({ desk, draft }: { desk: Desk; draft: ZoneDraft }) {
  const change = (changes: Partial<Pick<ZoneDraft, "entry" | "mute">>) => {
    Object.assign(draft, changes);
    desk.set();
  };
  const mute = (kind: AlertKind, on: boolean) =>
    change({ mute: on ? [...draft.mute, kind] : draft.mute.filter((other) => other !== kind) });
  const zones = desk.logbook.zones.answer?.zones;
  const standing = zones?.find(({ id }) => id === draft.id);
  return (
    <ToolForm
      desk={desk}
      name="Zone"
      hint="Click its corners on the chart in turn, or type them."
      verb="Save the zone"
      deed={async () => desk.logbook.putZone(draft.finish(desk.coast.bounds), draft)}
    >
      <Field name="Name" {...bind(desk, draft, "name")} />
      <Field name="Corners, one to a line" rows={5} hint="50 45.07 N 1 13.22 W" {...bind(desk, draft, "corners")} />
      <ReadAs typed={draft.corners} />
      <div class="field">
        <span>An alert on the entry of</span>
        <Choice<ZoneDraft["entry"]>
          label="An alert on the entry of"
          options={[
            ["any", "Any vessel"],
            ["dark", "A dark one"],
            ["none", "None"],
          ]}
          chosen={draft.entry}
          choose={(entry) => change({ entry })}
        />
      </div>
      <details>
        <summary>Exemptions and limits</summary>
        <Field name="MMSIs that may enter" {...bind(desk, draft, "exempt")} />
        <div class="pair">
          <Field name="Speed limit, knots" hint="none" {...bind(desk, draft, "mostKnots")} />
          <Field name="Longest stay, minutes" hint="none" {...bind(desk, draft, "stayMinutes")} />
        </div>
        <Field name="A line not to be crossed" rows={2} hint="two or more positions" {...bind(desk, draft, "line")} />
        <ReadAs typed={draft.line} />
        <div class="pair">
          <Field name="Collision gap, m" hint="as elsewhere" {...bind(desk, draft, "collisionM")} />
          <Field name="Look ahead, s" hint="as elsewhere" {...bind(desk, draft, "collisionS")} />
        </div>
        {mutable.map((kind) => (
          <Switch key={kind} on={draft.mute.includes(kind)} set={(on) => mute(kind, on)}>
            Mute “{alertKinds[kind]}” here
          </Switch>
        ))}
      </details>
      <Overtaken desk={desk} draft={draft} version={zones && zoneVersion(standing)}>
        {standing
          ? `It is now as ${standing.drawn ? person(standing.drawn) : "the coast file"} left it, and drawn on the chart.`
          : "The zone has been removed."}
      </Overtaken>
    </ToolForm>
  );
}
