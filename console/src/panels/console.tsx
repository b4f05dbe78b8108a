import { useEffect, useLayoutEffect, useState } from "preact/hooks";
import { hasToken, readAddress } from "../address";
import type { Desk } from "../desk";
import { Banners } from "./banners";
import { ChartView } from "./chart-view";
import { ReplayBar } from "./replay-bar";
import { toggleRuler } from "./ruler-card";
import { Sidebar } from "./sidebar";
import { SiteCard } from "./site-card";
import { ToolCard } from "./tool-card";
import { TopBar } from "./top-bar";
import { VesselCard } from "./vessel-card";

function useKeys(desk: Desk) {
  useLayoutEffect(() => {
    const actions: Record<string, () => void> = {
      "/": () => document.querySelector<HTMLElement>("input[type=search]")?.focus(),
      "+": () => desk.camera.zoomBy(0.5),
      "=": () => desk.camera.zoomBy(0.5),
      "-": () => desk.camera.zoomBy(-0.5),
      h: () => desk.showCoast(),
      r: () => toggleRuler(desk),
      Escape: () => (desk.tool && desk.tool !== desk.drafts.zone ? desk.set({ tool: undefined }) : desk.select()),
    };
    window.onkeydown = (event) => {
      desk.speaker.wake();
      const key = event.key.length === 1 ? event.key.toLowerCase() : event.key;
      const typing = (event.target as Element).matches("textarea, [type=search], [type=text]");
      if (typing || event.ctrlKey || event.metaKey || event.altKey || !Object.hasOwn(actions, key)) return;
      event.preventDefault();
      actions[key]();
    };
    window.onclick = () => desk.speaker.wake();
    window.onhashchange = () => (hasToken() ? location.reload() : desk.goTo(readAddress()));
    return () => {
      window.onkeydown = window.onclick = window.onhashchange = null;
    };
  }, [desk]);
}

export function Console({ desk, signOut, renew }: { desk: Desk; signOut: () => void; renew: () => Promise<void> }) {
  const [, setChanges] = useState(0);
  useEffect(() => {
    const changed = () => setChanges((changes) => changes + 1);
    desk.watchers.add(changed);
  }, [desk]);
  useKeys(desk);
  const waiting = desk.logbook.present.answer?.alerts.filter(({ acknowledged }) => !acknowledged).length;
  useEffect(() => {
    document.title = `${waiting ? `(${waiting}) ` : ""}${desk.coast.name} · coastpic`;
  }, [desk, waiting]);

  const site = desk.sites.sites.find(({ id }) => id === desk.selectedSite);
  return (
    <div class={desk.picture.replay ? "console replaying" : "console"}>
      <TopBar desk={desk} signOut={signOut} />
      <Sidebar desk={desk} />
      <main>
        <ChartView desk={desk} />
        <Banners desk={desk} renew={renew} />
      </main>
      <div class="cards">
        <ToolCard desk={desk} />
        {desk.selection && <VesselCard key={desk.selection.firstId} desk={desk} selection={desk.selection} />}
        {site && <SiteCard desk={desk} site={site} />}
      </div>
      {desk.picture.replay && <ReplayBar desk={desk} replay={desk.picture.replay} />}
    </div>
  );
}
