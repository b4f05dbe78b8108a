# Standing a watch

**The problem.** Tried in a browser as an operator would use it, the console misled or lost work in 18 ways. Most came from four causes.

## An empty sea meant three things
It could be empty, unwatched, or never shown. With the only radar silent, its vessels vanished under a green Live.

- *Going by the `blind` alert* was rejected without a trial. It waits 30 s and for a quarter of a site's waters, and has no shape.
- *Nominal ranges* are used: water is hatched where a site that is out reaches and no working site of its class does. This misses water
  that a working radar has in range but behind a headland. Nothing better is known of a site's cover.
- For a replay, the watch's memory already had each site's last scan, so `/v1/sites?at_ms=` stores nothing new. It has the scan's own time
  and not its arrival, so silence takes 15 s there against 10 s live. It has no audits, so a site is never `suspect` in the past.
- After an outage, every fifth second had a revision 0, because one flag meant both "too late to show" and "needs no step".
  The two are now apart: such a second has its step and its alerts, and is neither published nor stored. Files written before keep theirs.

## The last save won
`If-Match` names the act that made the version being edited. It is checked at the desk, not in the log: sectors log acts in different orders,
so a refusal there could differ between them. Two saves within one second can both pass, so each looks for a rival afterwards, and is told.
A desk's own earlier keys are listed too, or the correction of a slow save would conflict with that save.

## What was typed lived in the form
So anything that removed the form lost it. Drafts now belong to the desk, and are kept in the tab's storage under the person's id, as are the watched waters.

## Rows moved under the pointer
Holding a list's order is not enough, since a row above can grow. A button now also refuses a mouse click unless the pointer was moved onto it.

## Smaller choices
- **Sign out.** Ending the provider's session needs a further registered address, and does nothing for a person who only closes the tab. `prompt=login` on every sign-in covers both, and costs a password every 14 hours.
- **179 acknowledgements took 98 s,** since each waits for the next second's step, three at a time. One act now names them all.
- **A rash merge** is questioned in the console only. To refuse it at the route would break programs that merge a ship with its mistyped MMSI.
- **`seen_ms` went back** by 15 s in a scripted sinking, as the radar dropped the ship while a receiver reckoned on. The vessel now remembers its newest measurement.
