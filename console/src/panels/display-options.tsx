import { flagBits, pieceBit } from "../cluster/frames";
import type { FlagName } from "../cluster/messages";
import type { Desk } from "../desk";
import { vectorMinutes } from "../paint/vessels";
import type { Filters, Layers } from "../picture/filters";
import { flags } from "../picture/words";
import { LostGlyph, SiteGlyph, Switch, VesselGlyph } from "./controls";

const filterNames: Record<keyof Filters, string> = {
  broadcasting: "Broadcasting",
  dark: "Dark",
  stopped: "Stopped or moored",
  coasting: "Coasting",
  remote: "Remote",
};

const layerNames: Omit<Record<keyof Layers, string>, "naive"> = {
  ellipses: "95% ellipses",
  vectors: `Course vectors, ${vectorMinutes} min`,
  trails: "Trails, 3 min",
  labels: "Labels",
};

const entries = <K extends string, V>(record: Record<K, V>) => Object.entries(record) as [K, V][];

export function DisplayOptions({ desk }: { desk: Desk }) {
  const { filters, layers } = desk;
  return (
    <div class="list">
      <h2>Show vessels</h2>
      {entries(filterNames).map(([key, name]) => (
        <Switch key={key} on={filters[key]} set={(on) => desk.set({ filters: { ...filters, [key]: on } })}>
          {name}
        </Switch>
      ))}
      <p class="note">A vessel in distress, disputed or in conflict is always shown.</p>
      <h2>Draw</h2>
      {entries(layerNames).map(([key, name]) => (
        <Switch key={key} on={layers[key]} set={(on) => desk.set({ layers: { ...layers, [key]: on } })}>
          {name}
        </Switch>
      ))}
      <h2>Symbols</h2>
      <Key
        flags={[]}
        name="Broadcasting"
        meaning="It sends AIS. The triangle points along its heading, or else its course."
      />
      {entries(flags)
        .filter(([flag]) => flagBits[flag] < flagBits.unconfirmed || flag === "remote") // the rest have no symbol, and show only on the card
        .map(([flag, { name, meaning }]) => (
          <Key key={flag} flags={[flag]} name={name} meaning={meaning} />
        ))}
      <Key flags={flagBits.dark | pieceBit} name="Piece" meaning="It may be only a part of the ship beside it." />
      <p class="row">
        <LostGlyph />
        <strong>
          Lost <small>Where it was last measured. It is drawn while it is selected.</small>
        </strong>
      </p>
      <p class="row">
        <SiteGlyph site={{ kind: "radar", state: "ok" }} />
        <strong>
          Site <small>R radar, C camera, A AIS receiver, S satellite, ! suspect. Struck through if silent.</small>
        </strong>
      </p>
    </div>
  );
}

function Key(props: { flags: number | FlagName[]; name: string; meaning: string }) {
  return (
    <p class="row">
      <VesselGlyph flags={props.flags} />
      <strong>
        {props.name} <small>{props.meaning}</small>
      </strong>
    </p>
  );
}
