import type { ComponentChildren } from "preact";
import { useEffect, useState } from "preact/hooks";
import type { Match, Matches } from "../cluster/messages";
import type { LostVessel, LostVessels } from "../cluster/records";
import type { Desk } from "../desk";
import { readPosition } from "../picture/positions";
import { readVessel } from "../picture/reading";
import * as words from "../picture/words";
import type { Target } from "../tools/tool";
import { Icon, LostGlyph, VesselGlyph } from "./controls";
import { describeGaps } from "./shortfall";

const typingPauseMs = 150;
const searchEveryMs = 3000;
const limit = 8;

interface Result {
  target: Target;
  glyph: ComponentChildren;
  name: string;
  detail: string;
}

interface Found {
  results: Result[];
  caveat?: string;
}

const present = (match: Match): Result => ({
  target: match,
  glyph: <VesselGlyph flags={match.flags} />,
  name: match.particulars?.name ?? match.id,
  detail: match.mmsi ? words.mmsi(match.mmsi) : "no MMSI",
});

const lost = (vessel: LostVessel, nowMs: number): Result => ({
  target: vessel,
  glyph: <LostGlyph />,
  name: words.nameOf(vessel),
  detail: `lost, seen ${words.when(vessel.seen_ms, nowMs)}`,
});

/** Searches the whole coast and the vessels that it has lost, not only the view. */
async function search({ link, picture }: Desk, typed: string): Promise<Found> {
  const [place, q] = [readPosition(typed), readVessel(typed)];
  if (place)
    return {
      results: [{ target: place, glyph: <Icon name="centre" />, name: words.position(place), detail: "go there" }],
    };
  const { replay, moment, nowMs } = picture;
  const then = replay && { time_ms: moment.timeMs, revision: moment.revision };
  const [matches, gone] = await Promise.all([
    link.json<Matches>("/v1/tracks", { q, limit, ...then }).catch(() => undefined),
    link.json<LostVessels>("/v1/lost", { q, limit, at_ms: then?.time_ms }).catch(() => undefined),
  ]);
  const lostByNow = gone?.vessels.filter(({ lost_ms }) => lost_ms <= nowMs) ?? [];
  const returned = await Promise.all(
    lostByNow.map(async ({ returned_as: id }) =>
      id ? (await link.json<Matches>("/v1/tracks", { id, ...then }).catch(() => undefined))?.tracks[0] : undefined,
    ),
  );
  const results = [
    ...(matches?.tracks.map(present) ?? []),
    ...lostByNow.map((vessel, i) =>
      returned[i] ? { ...present(returned[i]), detail: `seems to be ${vessel.id}` } : lost(vessel, nowMs),
    ),
  ];
  if (!matches || !gone) return { results, caveat: "The cluster cannot search everything just now." };
  if (matches.unsearched.length > 0) return { results, caveat: `Could not search ${matches.unsearched.join(", ")}.` };
  if (describeGaps(gone)) return { results, caveat: `Could not search all the lost: ${describeGaps(gone)}.` };
  if (matches.more || gone.vessels.length === limit) return { results, caveat: "There are more. Keep typing." };
  if (results.length > 0) return { results };
  const hint = /\d\D+\d/.test(typed) ? " Write a position as 50 45.07 N 1 13.22 W, or 50.7512, -1.2203." : "";
  return { results, caveat: `No such vessel is in the picture, or lately lost.${hint}` };
}

function useSearch(desk: Desk, text: string): Found | undefined {
  const [last, setLast] = useState<{ text: string; replay: unknown; found: Found }>();
  const { replay } = desk.picture;
  useEffect(() => {
    if (!text) return;
    let wanted = true;
    const ask = async () => {
      const found = await search(desk, text);
      if (!wanted) return;
      setLast({ text, replay, found });
      timer = setTimeout(ask, searchEveryMs);
    };
    let timer = setTimeout(ask, typingPauseMs);
    return () => {
      wanted = false;
      clearTimeout(timer);
    };
  }, [desk, text, replay]);
  return text && last?.text === text && last.replay === replay ? last.found : undefined;
}

export function Search({ desk }: { desk: Desk }) {
  const [text, setText] = useState("");
  const [row, setRow] = useState(0);
  const found = useSearch(desk, text.trim());
  const results = found?.results ?? [];
  const type = (typed: string) => {
    setText(typed);
    setRow(0);
  };
  const choose = (target: Target) => {
    type("");
    desk.show(target);
    document.querySelector<HTMLElement>(".chart")?.focus();
  };
  const press = async ({ key, target: field }: KeyboardEvent) => {
    const typed = () => (field as HTMLInputElement).value.trim();
    if (key === "Enter" && typed()) {
      const asked = typed();
      const result =
        results.length > 0 && asked === text.trim() ? results[row] : (await search(desk, asked)).results[0];
      if (result && asked === typed()) choose(result.target);
    }
    if (key === "Escape") type("");
    if (key === "ArrowDown") setRow(Math.min(results.length - 1, row + 1));
    if (key === "ArrowUp") setRow(Math.max(0, row - 1));
  };
  return (
    <search class="search">
      <Icon name="search" />
      <input
        type="search"
        aria-label="Find a vessel or a position"
        placeholder="Name, MMSI, id or position"
        value={text}
        onInput={(event) => type(event.currentTarget.value)}
        onKeyDown={press}
      />
      {found && (
        <div class="matches">
          {results.map(({ target, glyph, name, detail }, i) => (
            <button
              type="button"
              class="row"
              key={name + detail + i}
              aria-current={i === row}
              onClick={() => choose(target)}
            >
              {glyph}
              <strong>{name}</strong>
              <span class="faint">{detail}</span>
            </button>
          ))}
          {found.caveat && <p class="note">{found.caveat}</p>}
        </div>
      )}
    </search>
  );
}
