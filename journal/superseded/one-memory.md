**Superseded** by [sectors](../sectors.md). The last commit with this mechanism is 901194a.

# One memory for each region, and the first rules for seams

These were decided by argument before any code, together with [the grid of versions](../versions.md).

## One step from the last final
Memory advances on finals only, and any open picture is one step from it. A cut therefore holds only immutable things, and can be computed
later, on any core, or never. The price is that revision 0 runs on evidence 11 s old; [audit.md](../audit.md) shows what that cost us. The
alternative, a second memory that follows revision 0, would be fresher, but its ids could part from the finals' for good.

## Seams
- A report is judged in its home region, and copied to a neighbour only once it is saved there. The final is cut half a second after the last
  report could be accepted, and a copy counts until then, so that a report 9.99 s late is not lost to the neighbour.
- The region that shows a vessel is the home of its sharpest *raw* report. Fused positions differ a little between regions, whose audits
  differ; raw reports do not. Our first rule failed for coasting tracks, where the two sides had kept different old labels and both showed
  the id. Those, and tracks of one feed, go by their newest report.
- That report is carried forward to the picture's time first. With all copies lost for 20 s, `bay` in small regions showed an id twice 504 times in
  343,000 track-seconds without this, and 318 with it. So a fault that loses copies can still double a vessel that is on a seam.
- A handover first named its vessel by three labels alone. Our first acceptance run found a label reused within the 10 s, which gave a vessel 7 km
  away the id for good. A handover now says where its vessel should be too.
- A handover takes effect 10 s after the final that made it, which is the slack for logging it. Without faults the handovers are a function of
  the reports, so a recomputation from the reports alone gives the same ids.
- A conflict is seen only by a region that hears both reports. Judging identities by site would need every report logged twice.
  That was wrong, and the rule for who shows a vessel has changed too: see [seams.md](seams.md).
