import type { Site } from "../cluster/messages";
import type { Desk } from "../desk";
import { duration } from "../picture/words";
import { SiteGlyph } from "./controls";

export function SiteList({ desk }: { desk: Desk }) {
  const { sites } = desk.sites;
  const troubled = sites.filter(({ state }) => state !== "ok");
  return (
    <div class="list">
      {desk.picture.gaps.length > 0 && <p class="notice warning">While the picture is stale, this list may be too.</p>}
      {troubled.length > 0 && <h2>Not to be relied on</h2>}
      {troubled.map((site) => (
        <SiteRow key={site.id} desk={desk} site={site} />
      ))}
      {!desk.picture.replay && <Sharing desk={desk} />}
      <h2>Reporting {!desk.picture.replay && <span>delay</span>}</h2>
      {sites.map((site) => site.state === "ok" && <SiteRow key={site.id} desk={desk} site={site} />)}
    </div>
  );
}

function Sharing({ desk }: { desk: Desk }) {
  const { groups } = desk.sites;
  return (
    <>
      <h2>Sharing inputs</h2>
      {groups.map((group) => (
        <p class="group" key={group[0]}>
          <SiteLinks desk={desk} ids={group} />
        </p>
      ))}
      <p class="note">
        {groups.length === 0 && "None has been noticed. "}
        The picture assumes that any site may be repeating another.
      </p>
    </>
  );
}

function SiteRow({ desk, site }: { desk: Desk; site: Site }) {
  return (
    <button
      type="button"
      class="row"
      aria-current={site.id === desk.selectedSite}
      onClick={() => desk.selectSite(site.id)}
    >
      <SiteGlyph site={site} />
      <strong>
        {site.id}
        {site.state !== "ok" && <small>{site.reason}</small>}
        {site.thinned && <small>thinned: each vessel is sent less often</small>}
        {site.untimed && <small>untimed: its positions may be older than they seem</small>}
      </strong>
      <span class={site.state === "ok" ? "faint" : "alarm"}>
        {site.state === "ok" ? !desk.picture.replay && duration(site.delay_ms) : site.state}
      </span>
    </button>
  );
}

export function SiteLinks({ desk, ids }: { desk: Desk; ids: string[] }) {
  return ids.map((id) => (
    <button type="button" class="chip" key={id} onClick={() => desk.selectSite(id)}>
      {id}
    </button>
  ));
}
