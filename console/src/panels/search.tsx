import { useEffect, useState } from "preact/hooks";
import type { Match, Matches } from "../cluster/messages";
import type { Desk } from "../desk";
import { mmsi } from "../picture/words";
import { Icon, VesselGlyph } from "./controls";

const typingPauseMs = 150;

/** Searches the whole coast, not only the view. */
function useMatches(desk: Desk, text: string): Matches | "failed" | undefined {
  const [found, setFound] = useState<{ text: string; matches: Matches | "failed" }>();
  useEffect(() => {
    if (!text) return;
    let wanted = true;
    const timer = setTimeout(async () => {
      const moment = desk.replay && { time_ms: desk.moment.timeMs, revision: desk.moment.revision };
      const matches = await desk.link
        .json<Matches>("/v1/tracks", { q: text, limit: 8, ...moment })
        .catch(() => "failed" as const);
      if (wanted) setFound({ text, matches });
    }, typingPauseMs);
    return () => {
      wanted = false;
      clearTimeout(timer);
    };
  }, [desk, text]);
  return text && found?.text === text ? found.matches : undefined;
}

export function Search({ desk }: { desk: Desk }) {
  const [text, setText] = useState("");
  const [place, setPlace] = useState(0);
  const matches = useMatches(desk, text.trim());
  const tracks = typeof matches === "object" ? matches.tracks : [];
  const type = (typed: string) => {
    setText(typed);
    setPlace(0);
  };
  const choose = (match: Match) => {
    type("");
    desk.show(match);
    document.querySelector<HTMLElement>(".chart")?.focus();
  };
  const press = ({ key }: KeyboardEvent) => {
    if (key === "Enter" && tracks[place]) choose(tracks[place]);
    if (key === "Escape") type("");
    if (key === "ArrowDown") setPlace(Math.min(tracks.length - 1, place + 1));
    if (key === "ArrowUp") setPlace(Math.max(0, place - 1));
  };
  return (
    <search class="search">
      <Icon name="search" />
      <input
        type="search"
        aria-label="Find a vessel"
        placeholder="Name, MMSI or id"
        value={text}
        onInput={(event) => type(event.currentTarget.value)}
        onKeyDown={press}
      />
      {matches && (
        <div class="matches">
          {tracks.map((match, i) => (
            <button type="button" class="row" key={match.id} aria-current={i === place} onClick={() => choose(match)}>
              <VesselGlyph flags={match.flags} />
              <strong>{match.particulars?.name ?? match.id}</strong>
              <span class="faint">{match.mmsi ? mmsi(match.mmsi) : "no MMSI"}</span>
            </button>
          ))}
          <Caveat matches={matches} />
        </div>
      )}
    </search>
  );
}

function Caveat({ matches }: { matches: Matches | "failed" }) {
  if (matches === "failed") return <p class="note">The cluster cannot be searched just now.</p>;
  if (matches.unsearched.length > 0) return <p class="note">Could not search {matches.unsearched.join(", ")}.</p>;
  if (matches.more) return <p class="note">There are more. Keep typing.</p>;
  return matches.tracks.length === 0 ? <p class="note">No such vessel is in the picture.</p> : null;
}
