import type { ComponentChildren } from "preact";
import { palette } from "../chart/palette";
import { flagBits } from "../cluster/frames";
import type { FlagName, Site } from "../cluster/messages";
import type { Context } from "../paint/pen";
import { drawLost, drawSite, drawSymbol, drawWarnings, fullSizePx } from "../paint/symbols";

const icons = {
  search: "M11.5 11.5 15 15M13 8A5 5 0 1 1 3 8a5 5 0 0 1 10 0",
  ruler: "m2 12 10-10 4 4L6 16zM5 9l1.5 1.5M7.5 6.5 9 8m1-4 1.5 1.5",
  replay: "M3 9a6 6 0 1 0 2-4.5L3 6.5M3 3v3.5h3.5M9 6v3.5l2.2 1.3",
  night: "M15 10.5A6.5 6.5 0 0 1 7.5 3a6.5 6.5 0 1 0 7.5 7.5",
  day: "M12 9a3 3 0 1 1-6 0 3 3 0 0 1 6 0M9 2v1.5M9 14.5V16M2 9h1.5m11 0H16M4 4l1 1m8 8 1 1m0-10-1 1m-8 8-1 1",
  leave: "M7 3H3v12h4m4.5-9.5L15 9l-3.5 3.5M15 9H7",
  close: "m4.5 4.5 9 9m0-9-9 9",
  plus: "M9 4v10M4 9h10",
  minus: "M4 9h10",
  whole: "M3 7V3h4m4 0h4v4m0 4v4h-4m-4 0H3v-4",
  centre: "M13 9a4 4 0 1 1-8 0 4 4 0 0 1 8 0M9 2v3m0 8v3M2 9h3m8 0h3",
  play: "M5.5 3.5v11L14.5 9z",
  pause: "M6 4v10m6-10v10",
  back: "M11 4 6 9l5 5",
  forward: "m7 4 5 5-5 5",
  save: "M9 2.5v9M5.5 8 9 11.5 12.5 8M3 12v3h12v-3",
  sound: "M2.5 7v4h3l4 3.5v-11L5.5 7zM12 6.5a3.5 3.5 0 0 1 0 5m2-7a6.5 6.5 0 0 1 0 9",
  muted: "M2.5 7v4h3l4 3.5v-11L5.5 7zM12 7l4 4m0-4-4 4",
  alerts: "M3 13h12l-1.5-2V7.5a4.5 4.5 0 0 0-9 0V11zm4.5 2.5h3",
  vessels: "M9 2.5 14 15H4z",
  zones: "m3 6 7-3 5 4-2 8H5z",
  marks: "M4.5 15.5v-13m0 1H14l-2.5 3 2.5 3H4.5",
  passages: "M5 5h8v8H5zM2 14 16 4",
  log: "M4 2.5h10v13H4zM6.5 6h5m-5 3h5m-5 3h3",
  sites: "m9 2.5 5.6 3.2v6.6L9 15.5l-5.6-3.2V5.7z",
  display: "m9 3 7 4-7 4-7-4zM2 11l7 4 7-4",
};

export function Icon({ name }: { name: keyof typeof icons }) {
  return (
    <svg class="icon" viewBox="0 0 18 18" aria-hidden="true">
      <path d={icons[name]} />
    </svg>
  );
}

export function IconButton({ icon, label, onClick }: { icon: keyof typeof icons; label: string; onClick: () => void }) {
  return (
    <button type="button" class={`square ${icon}`} title={label} aria-label={label} onClick={onClick}>
      <Icon name={icon} />
    </button>
  );
}

/** On a tablet only its icon shows. */
export function ToggleButton(props: { icon: keyof typeof icons; name: string; on: boolean; toggle: () => void }) {
  return (
    <button type="button" aria-label={props.name} aria-pressed={props.on} onClick={props.toggle}>
      <Icon name={props.icon} /> <span class="name">{props.name}</span>
    </button>
  );
}

export function Switch(props: { on: boolean; set: (on: boolean) => void; children: ComponentChildren }) {
  return (
    <label class="switch">
      <span>{props.children}</span>
      <input type="checkbox" checked={props.on} onChange={(event) => props.set(event.currentTarget.checked)} />
    </label>
  );
}

export function Choice<T>(props: {
  label: string;
  options: [T, ComponentChildren][];
  chosen: T;
  choose: (option: T) => void;
}) {
  return (
    <fieldset class="choice" aria-label={props.label}>
      {props.options.map(([option, name]) => (
        <button type="button" key={option} aria-pressed={option === props.chosen} onClick={() => props.choose(option)}>
          {name}
        </button>
      ))}
    </fieldset>
  );
}

export function Fact({ name, wide, children }: { name: string; wide?: boolean; children: ComponentChildren }) {
  return (
    <div class={wide ? "wide" : undefined}>
      <dt>{name}</dt>
      <dd>{children}</dd>
    </div>
  );
}

const glyphPx = 28;
const glyphs = new Map<string, string>();

/**
 * A symbol drawn by the chart's own code, so that a list and the chart cannot differ. It is shown as
 * an image, because the browser pays for every canvas on the page in every frame.
 */
function Glyph({ of, draw }: { of: string; draw: (context: Context, centrePx: number) => void }) {
  const key = `${of} ${palette().ink}`;
  if (!glyphs.has(key)) {
    const canvas = Object.assign(document.createElement("canvas"), { width: 2 * glyphPx, height: 2 * glyphPx });
    const context = canvas.getContext("2d") as Context;
    context.scale(2, 2);
    Object.assign(context, { lineJoin: "round", textBaseline: "middle" });
    draw(context, glyphPx / 2);
    glyphs.set(key, canvas.toDataURL());
  }
  return <img class="glyph" src={glyphs.get(key)} alt="" />;
}

export function VesselGlyph({ flags }: { flags: number | FlagName[] }) {
  const bits = typeof flags === "number" ? flags : flags.reduce((all, name) => all | flagBits[name], 0);
  const draw = (context: Context, centrePx: number) => {
    drawSymbol(context, palette(), { flags: bits, ve: 0, vn: 1 }, centrePx, centrePx, fullSizePx);
    drawWarnings(context, palette(), bits, centrePx, centrePx, fullSizePx);
  };
  return <Glyph of={`${bits}`} draw={draw} />;
}

export const LostGlyph = () => <Glyph of="lost" draw={(context, px) => drawLost(context, palette(), px, px)} />;

export function SiteGlyph({ site }: { site: Pick<Site, "kind" | "state"> }) {
  return <Glyph of={site.kind + site.state} draw={(context, px) => drawSite(context, palette(), site, px, px, 8)} />;
}
