import { useState } from "preact/hooks";
import type { Hindsight, Replay } from "../cluster/replay";
import type { Desk } from "../desk";
import { readTime } from "../picture/reading";
import { clockTime, dateAndTime } from "../picture/words";
import { Choice, IconButton } from "./controls";
import { describeError } from "./deed";

const speeds = [1, 5, 15, 60];
const hindsights: [Hindsight, string][] = [
  ["shown", "As shown then"],
  ["final", "As finally revised"],
];

function TimeField({ timeMs, hold, seek }: { timeMs: number; hold: () => void; seek: (typed: string) => void }) {
  // The replay's time can move by itself. That must not touch the text while the operator is at it.
  const [draft, setDraft] = useState<string>();
  return (
    <input
      type="text"
      class="when"
      aria-label="Date and time, UTC"
      title="Type a date and time, UTC"
      value={draft ?? dateAndTime(timeMs)}
      onFocus={({ currentTarget }) => {
        setDraft(currentTarget.value);
        hold();
      }}
      onInput={({ currentTarget }) => setDraft(currentTarget.value)}
      onChange={({ currentTarget }) => {
        setDraft(undefined);
        seek(currentTarget.value);
      }}
      onBlur={() => setDraft(undefined)}
    />
  );
}

export function ReplayBar({ desk, replay }: { desk: Desk; replay: Replay }) {
  const [complaint, setComplaint] = useState("");
  const change = (changes: Partial<Pick<Replay, "playing" | "speed" | "hindsight">>) => {
    Object.assign(replay, changes);
    if (changes.playing) setComplaint("");
    desk.set();
  };
  const seek = (timeMs: number) => {
    replay.seek(timeMs);
    setComplaint("");
    desk.set();
  };
  const seekTyped = (typed: string) => {
    try {
      const timeMs = readTime(typed, replay.timeMs, desk.link.clock.nowMs());
      seek(timeMs);
      if (Math.abs(replay.timeMs - timeMs) >= 1000)
        setComplaint(`${dateAndTime(timeMs)} is not in the history. This is the nearest.`);
    } catch (error) {
      setComplaint(describeError(error));
    }
  };
  return (
    <section class="replay-bar" aria-label="Replay">
      <IconButton icon="back" label="Back one second" onClick={() => seek(replay.timeMs - 1000)} />
      <IconButton
        icon={replay.playing ? "pause" : "play"}
        label={replay.playing ? "Pause" : "Play"}
        onClick={() => change({ playing: !replay.playing })}
      />
      <IconButton icon="forward" label="Forward one second" onClick={() => seek(replay.timeMs + 1000)} />
      <TimeField timeMs={replay.timeMs} hold={() => change({ playing: false })} seek={seekTyped} />
      <label class="timeline">
        <input
          type="range"
          aria-label="Time"
          min={Math.ceil(replay.earliestMs / 1000)}
          max={Math.floor(replay.latestMs / 1000)}
          value={replay.timeMs / 1000}
          onInput={(event) => seek(1000 * event.currentTarget.valueAsNumber)}
        />
        <span>{dateAndTime(replay.earliestMs)}</span>
        <span class="alarm">
          {complaint ||
            replay.trouble ||
            (replay.unkeptMs && `${dateAndTime(replay.unkeptMs)} is not kept: this is the nearest time`)}
        </span>
        <span>{clockTime(replay.latestMs)}</span>
      </label>
      <Choice
        label="Speed"
        options={speeds.map((speed) => [speed, `${speed}×`])}
        chosen={replay.speed}
        choose={(speed) => change({ speed })}
      />
      <Choice
        label="Revision"
        options={hindsights}
        chosen={replay.hindsight}
        choose={(hindsight) => change({ hindsight })}
      />
      <button type="button" class="primary" onClick={() => desk.travel()}>
        Back to live
      </button>
    </section>
  );
}
