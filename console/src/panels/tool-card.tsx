import type { Desk } from "../desk";
import { EvidenceExport } from "../tools/evidence";
import { ListDraft, TrackDraft } from "../tools/marks";
import { PassageSearch } from "../tools/passages";
import { Ruler } from "../tools/ruler";
import { Merge, Split } from "../tools/ruling";
import { ZoneDraft } from "../tools/zone-draft";
import { ExportCard } from "./export-card";
import { ListCard, TrackCard } from "./mark-cards";
import { PassagesCard } from "./passages-card";
import { RulerCard } from "./ruler-card";
import { MergeCard, SplitCard } from "./ruling-cards";
import { ZoneCard } from "./zone-card";

export function ToolCard({ desk }: { desk: Desk }) {
  const { tool } = desk;
  if (tool instanceof Ruler) return <RulerCard desk={desk} ruler={tool} />;
  if (tool instanceof ZoneDraft) return <ZoneCard desk={desk} draft={tool} />;
  if (tool instanceof Merge) return <MergeCard desk={desk} merge={tool} />;
  if (tool instanceof Split) return <SplitCard desk={desk} split={tool} />;
  if (tool instanceof EvidenceExport) return <ExportCard desk={desk} wanted={tool} />;
  if (tool instanceof TrackDraft) return <TrackCard desk={desk} draft={tool} />;
  if (tool instanceof ListDraft) return <ListCard desk={desk} draft={tool} />;
  if (tool instanceof PassageSearch) return <PassagesCard desk={desk} wanted={tool} />;
  return null;
}
