import { applyPalette, savedPalette } from "../chart/palette";
import type { Desk } from "../desk";
import { clockTime, date, roles } from "../picture/words";
import { EvidenceExport } from "../tools/evidence";
import { PassageSearch } from "../tools/passages";
import { Ruler } from "../tools/ruler";
import { IconButton, ToggleButton } from "./controls";
import { toggleRuler } from "./ruler-card";
import { Search } from "./search";

const replayFromMs = 60_000;

export function TopBar({ desk, signOut }: { desk: Desk; signOut: () => void }) {
  const { link, picture, speaker, tool, me } = desk;
  const nowMs = link.clock.nowMs();
  const otherPalette = savedPalette() === "day" ? "night" : "day";
  const changePalette = () => {
    applyPalette(otherPalette);
    desk.set();
  };
  const toggleSound = () => {
    speaker.muted = !speaker.muted;
    desk.set();
  };
  const toggleReplay = () =>
    desk.travel(picture.replay ? undefined : { timeMs: nowMs - replayFromMs, hindsight: "shown" });
  const exporting = tool instanceof EvidenceExport;
  const toggleExport = () =>
    desk.set({ tool: exporting ? undefined : new EvidenceExport(link, picture.replay?.timeMs) });
  const searching = tool instanceof PassageSearch;
  const togglePassages = () =>
    desk.set({ tool: searching ? undefined : new PassageSearch(link, picture.replay?.timeMs) });
  return (
    <header class="top-bar">
      <h1>
        <img src="/icon.svg" alt="" width="24" height="24" />
        <b>coastpic</b> <span class="faint">{desk.coast.name}</span>
      </h1>
      <Search desk={desk} />
      <ToggleButton icon="ruler" name="Ruler" on={tool instanceof Ruler} toggle={() => toggleRuler(desk)} />
      <ToggleButton icon="replay" name="Replay" on={!!picture.replay} toggle={toggleReplay} />
      <ToggleButton icon="passages" name="Passages" on={searching} toggle={togglePassages} />
      {!me.scope && <ToggleButton icon="save" name="Evidence" on={exporting} toggle={toggleExport} />}
      <Freshness desk={desk} />
      <time title={date(nowMs)}>
        {clockTime(nowMs)} <span class="faint">UTC</span>
      </time>
      <IconButton
        icon={speaker.muted ? "muted" : "sound"}
        label={speaker.muted ? "Alerts are muted: let them sound" : "Mute alerts"}
        onClick={toggleSound}
      />
      <IconButton icon={otherPalette} label={`Use the ${otherPalette} palette`} onClick={changePalette} />
      <p class="me" data-testid="me" title={me.name}>
        {me.name} {me.name !== roles[me.role] && <small>{roles[me.role]}</small>}
      </p>
      <IconButton icon="leave" label="Sign out" onClick={signOut} />
    </header>
  );
}

/** How far the picture can be trusted. It is always in view. */
function Freshness({ desk }: { desk: Desk }) {
  const [state, detail] = desk.freshness;
  return (
    <p class={`freshness ${state.toLowerCase()}`} data-testid="freshness" data-time-ms={desk.picture.moment.timeMs}>
      <strong role="status">{state}</strong>
      <span>{detail}</span>
      <span class="node" title="The node that this console is reading from" data-testid="node">
        {state === "Stale" && "trying "}
        {desk.picture.node.name}
      </span>
    </p>
  );
}
