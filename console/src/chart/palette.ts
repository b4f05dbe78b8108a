export type PaletteName = "day" | "night";

const paletteKey = "coastpic.palette";

const colours = [
  "water",
  "shallows",
  "land",
  "shore",
  "grid",
  "ink",
  "faint",
  "paper",
  "broadcast",
  "broadcast-fill",
  "dark",
  "dark-fill",
  "alarm",
  "warning",
  "caution",
  "zone",
  "contour",
  "accent",
  "site",
  "tile-opacity",
] as const;

/** The chart's colours. They are defined with the panels', in style/palettes.css. */
export type Palette = Record<(typeof colours)[number], string>;

export function savedPalette(): PaletteName {
  const usual = matchMedia("(prefers-color-scheme: dark)").matches ? "night" : "day";
  return (localStorage.getItem(paletteKey) ?? usual) === "night" ? "night" : "day";
}

let current: Palette;

export const palette = () => current;

export function applyPalette(name: PaletteName) {
  document.documentElement.dataset.palette = name;
  localStorage.setItem(paletteKey, name);
  const style = getComputedStyle(document.documentElement);
  current = Object.fromEntries(colours.map((colour) => [colour, style.getPropertyValue(`--${colour}`)])) as Palette;
}
