import type { Desk } from "../desk";
import { AttentionTab } from "./attention-tab";
import { DisplayOptions } from "./display-options";
import { SiteList } from "./site-list";

export function Sidebar({ desk }: { desk: Desk }) {
  const warnings = desk.attention.reduce((sum, { concern, count }) => sum + (concern === "dark" ? 0 : count), 0);
  const troubled = desk.sites.sites.filter(({ state }) => state !== "ok").length;
  const tab = (id: Desk["tab"], name: string, count = 0) => (
    <button type="button" role="tab" aria-selected={desk.tab === id} onClick={() => desk.set({ tab: id })}>
      {name} {count > 0 && <span class="badge">{count}</span>}
    </button>
  );
  return (
    <aside class="sidebar">
      <div role="tablist">
        {tab("attention", "Attention", warnings)}
        {tab("sites", "Sites", troubled)}
        {tab("display", "Display")}
      </div>
      {desk.tab === "attention" && <AttentionTab desk={desk} />}
      {desk.tab === "sites" && <SiteList desk={desk} />}
      {desk.tab === "display" && <DisplayOptions desk={desk} />}
    </aside>
  );
}
