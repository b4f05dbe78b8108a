import type { ComponentType } from "preact";
import type { Desk } from "../desk";
import { AlertsTab } from "./alerts-tab";
import { Icon } from "./controls";
import { DisplayOptions } from "./display-options";
import { LogTab } from "./log-tab";
import { MarksTab } from "./marks-tab";
import { SiteList } from "./site-list";
import { VesselsTab } from "./vessels-tab";
import { ZonesTab } from "./zones-tab";

const tabs: Record<Desk["tab"], [name: string, ComponentType<{ desk: Desk }>]> = {
  alerts: ["Alerts", AlertsTab],
  vessels: ["Vessels", VesselsTab],
  zones: ["Zones", ZonesTab],
  marks: ["Marks", MarksTab],
  log: ["Log", LogTab],
  sites: ["Sites", SiteList],
  display: ["Display", DisplayOptions],
};

const sharedTabs: Desk["tab"][] = ["alerts", "vessels", "zones", "display"];

const Badge = ({ count = 0 }) => (count > 0 ? <span class="badge">{count > 99 ? "99+" : count}</span> : null);

export function Sidebar({ desk }: { desk: Desk }) {
  const counts: Partial<Record<Desk["tab"], number>> = {
    alerts: desk.logbook.alerts.filter(({ acknowledged }) => !acknowledged).length,
    sites: desk.sites.sites.filter(({ state }) => state !== "ok").length,
  };
  const [, Panel] = tabs[desk.tab];
  return (
    <aside class="sidebar" aria-busy={desk.logbook.polls.some(({ behind }) => behind)}>
      <div role="tablist">
        {(desk.me.scope ? sharedTabs : (Object.keys(tabs) as Desk["tab"][])).map((tab) => (
          <button type="button" role="tab" key={tab} aria-selected={desk.tab === tab} onClick={() => desk.set({ tab })}>
            <Icon name={tab} />
            {tabs[tab][0]}
            <Badge count={counts[tab]} />
          </button>
        ))}
      </div>
      <Panel desk={desk} />
    </aside>
  );
}
