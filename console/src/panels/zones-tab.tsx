import type { Zone } from "../cluster/records";
import type { Desk } from "../desk";
import { outlineOf } from "../paint/zones";
import { boundsOf } from "../picture/area";
import * as words from "../picture/words";
import { ZoneDraft } from "../tools/zone-draft";
import { Icon } from "./controls";
import { DeedButton } from "./deed";
import { useHeldRows } from "./held-rows";
import { emptiness, Shortfall } from "./shortfall";

export function ZonesTab({ desk }: { desk: Desk }) {
  const zones = desk.logbook.zones.answer?.zones;
  const [rows, holding] = useHeldRows(zones ?? []);
  return (
    <>
      {desk.mayAct && (
        <button
          type="button"
          class="outlined heading"
          disabled={!!desk.drafts.zone}
          onClick={() => desk.set({ tool: new ZoneDraft() })}
        >
          <Icon name="plus" /> Draw a zone
        </button>
      )}
      <Shortfall poll={desk.logbook.zones} />
      <ul class="list" aria-label="Zones" {...holding}>
        {rows.map((zone) => (
          <Row key={zone.id} desk={desk} zone={zone} gone={!zones?.includes(zone)} />
        ))}
        {!zones?.length && <li class="note empty">{emptiness(desk.logbook.zones, "No zones.")}</li>}
      </ul>
    </>
  );
}

function rulesOf(zone: Zone): string {
  const { entry = "any", mute, exempt_mmsi, most_knots, longest_stay_s, line, collision_m, collision_s } = zone;
  return [
    { any: "Any entry raises an alert", dark: "A dark vessel’s entry raises an alert", none: "Open to all" }[entry],
    most_knots && `at most ${most_knots} knots`,
    longest_stay_s && `stay at most ${Math.round(longest_stay_s / 6) / 10} minutes`,
    line?.length && "a line",
    exempt_mmsi?.length && `${exempt_mmsi.length} exempt`,
    mute?.length && `mutes ${mute.map((kind) => words.alertKinds[kind]).join(", ")}`,
    collision_m && `collision within ${collision_m} m`,
    collision_s && `${collision_s} s ahead`,
  ]
    .filter(Boolean)
    .join(" · ");
}

function Row({ desk, zone, gone }: { desk: Desk; zone: Zone; gone: boolean }) {
  const { drawn } = zone;
  const show = () => desk.camera.showBounds(boundsOf(outlineOf(zone)), 0.4);
  const change = () => {
    desk.set({ tool: new ZoneDraft(zone) });
    show();
  };
  return (
    <li class="entry" inert={gone}>
      <p>
        <button type="button" class="link" onClick={show}>
          {zone.name ?? zone.id}
        </button>
        <small>{rulesOf(zone)}</small>
        <small>
          {drawn
            ? `${words.person(drawn)}, ${words.when(drawn.time_ms, desk.picture.nowMs)}`
            : !desk.me.scope && "From the coast file"}
        </small>
      </p>
      {desk.mayAct && (
        <footer>
          <button type="button" class="outlined" disabled={!!desk.drafts.zone} onClick={change}>
            Change
          </button>
          <DeedButton subject={drawn?.act} deed={() => desk.logbook.removeZone(zone)}>
            Remove
          </DeedButton>
        </footer>
      )}
    </li>
  );
}
