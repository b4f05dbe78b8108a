import { applyPalette, savedPalette } from "../chart/palette";
import type { Desk } from "../desk";
import { overlaps } from "../picture/area";
import { clockTime, date, duration } from "../picture/words";
import { Icon, IconButton } from "./controls";
import { toggleRuler } from "./ruler-card";
import { Search } from "./search";

const replayFromMs = 60_000;

export function TopBar({ desk, signOut }: { desk: Desk; signOut: () => void }) {
  const nowMs = desk.link.clock.nowMs();
  const otherPalette = savedPalette() === "day" ? "night" : "day";
  const changePalette = () => {
    applyPalette(otherPalette);
    desk.set();
  };
  const toggleReplay = () => (desk.replay ? desk.goLive() : desk.startReplay(nowMs - replayFromMs, "shown"));
  return (
    <header class="top-bar">
      <h1>
        <img src="/icon.svg" alt="" width="24" height="24" />
        coastpic <span class="faint">{desk.coast.name}</span>
      </h1>
      <Search desk={desk} />
      <button
        type="button"
        title="Range, bearing and closest approach (R)"
        aria-pressed={!!desk.ruler}
        onClick={() => toggleRuler(desk)}
      >
        <Icon name="ruler" /> Ruler
      </button>
      <button type="button" aria-pressed={!!desk.replay} onClick={toggleReplay}>
        <Icon name="replay" /> Replay
      </button>
      <Freshness desk={desk} />
      <time title={date(nowMs)}>
        {clockTime(nowMs)} <span class="faint">UTC</span>
      </time>
      <IconButton icon={otherPalette} label={`Use the ${otherPalette} palette`} onClick={changePalette} />
      <IconButton icon="leave" label="Sign out" onClick={signOut} />
    </header>
  );
}

/** A healthy picture's age runs from 0.2 to 1.2 s every second. Figures that flicker like that would only draw the eye. */
export function describeAge(ageMs?: number): string {
  if (ageMs === undefined) return "no picture";
  return ageMs < 2000 ? "under 2 s old" : `${duration(ageMs, 0)} old`;
}

/** How old the picture is. It is always in view, and says the worst that is true of any region on the chart. */
function Freshness({ desk }: { desk: Desk }) {
  const { ageMs, gaps, replay, moment } = desk;
  const age = describeAge(ageMs);
  let [state, detail] = ["Live", age];
  if (replay) [state, detail] = ["Replay", moment.timeMs ? `of ${clockTime(moment.timeMs)}` : "loading"];
  else if (gaps.length > 0) [state, detail] = ["Stale", gaps.every((gap) => gap.ageMs) ? age : "no picture"];
  else if (!overlaps(desk.coast.bounds, desk.camera.bounds())) [state, detail] = ["Outside", "the coast: press H"];
  else if (ageMs === undefined) state = "Waiting";
  return (
    <p class={`freshness ${state.toLowerCase()}`} data-testid="freshness" data-time-ms={moment.timeMs}>
      <strong role="status">{state}</strong>
      <span>{detail}</span>
      <span class="node" title="The node that this console is reading from" data-testid="node">
        {state === "Stale" && "trying "}
        {desk.link.node.name}
      </span>
    </p>
  );
}
