package sector

import (
	"slices"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector/border"
	"coastpic/internal/tracking"
)

// On a long coast most sectors have nothing to say to each other. A sector is far from another if their waters do not adjoin, none
// of its sites has the other in range, and it has not lately reported anything there all the same. Only the sender knows all that,
// so its watermarks say so. Nothing then waits for it, and it writes only when it has news. See journal/far-sectors.md.

const (
	// A sector that has reported a vessel in another's waters stays its neighbour for as long as that can remember the report.
	wroteLastsMs = tracking.ForgetAfterMs + outboxMs
	// A far sector's watermark goes this often. That is well within outboxMs, or it would seem to have given mail up.
	farWatermarkEveryMs = 10_000
)

// written has, by region, the newest second of the sector's reports that lie within its reach, and far from the sector's own waters.
// It is nil until there is one. Snapshots share the list, so it is only ever replaced.
type written []int64

// noteWritten takes the reports of a letter.
func (s *Sector) noteWritten(scan *api.Scan) {
	secondMs, regions := secondOf(scan.TimeMs), len(s.layout.Regions)
	note := func(region int) {
		if len(s.post.Written) != regions || s.post.Written[region] < secondMs {
			next := make(written, regions)
			copy(next, s.post.Written)
			next[region] = max(next[region], secondMs)
			s.post.Written = next
		}
	}
	for i := range scan.Tracks {
		s.side.EachDistantRegion(&scan.Tracks[i].State, note)
	}
}

func (w written) newestIn(regions []int) (secondMs int64) {
	for _, region := range regions {
		if region < len(w) {
			secondMs = max(secondMs, w[region])
		}
	}
	return secondMs
}

// outlook is what an outbox needs to tell which sectors are far.
type outlook struct {
	side    *border.Side // nil before the first record
	sites   Sites
	written written
	forked  bool // lately, so that any sector may keep reports which were not far from the whole
}

func (s *Sector) outlook() outlook {
	return outlook{s.side, s.sites, s.post.Written, s.isNewlyForked(s.now.ClockMs - outboxMs)}
}

// rangeCheck remembers whether any of a sector's sites has another in range, which changes only with the sites or a division.
type rangeCheck struct {
	layout  *coast.Layout
	side    *border.Side
	edition int64
	inRange bool
}

// IsFar reports whether one of a layout's sectors, to which the route leads, need not wait for an outbox.
func (r *Route) IsFar(o *Outbox, layout *coast.Layout, to int) bool {
	if o.side == nil || o.forked || o.side.Adjoins(layout.Sectors[to].Bounds()) {
		return false
	}
	if wroteMs := o.written.newestIn(layout.Sectors[to].Regions); wroteMs != 0 && o.LettersThroughMs() <= wroteMs+wroteLastsMs {
		return false
	}
	if c := &r.ranges; c.layout != layout || c.side != o.side || c.edition != o.sites.Edition() {
		*c = rangeCheck{layout, o.side, o.sites.Edition(), slices.ContainsFunc(o.sites.Own(), func(site coast.Site) bool {
			site.RangeM += border.ReachM
			return isInRange(layout, to, &site)
		})}
	}
	return !r.ranges.inRange
}

// fromAfar returns the mail without what only a neighbour can use.
func (m Mail) fromAfar() Mail {
	far := Mail{Standings: m.Standings}
	for _, letter := range m.Letters {
		letter.Moves = nil
		if !letter.empty() || len(letter.Scan.Calls)+len(letter.Scan.Bearings) > 0 {
			far.Letters = append(far.Letters, letter)
		}
	}
	for _, notice := range m.Notices {
		notice.Followed, notice.Renamings, notice.Shown = nil, nil, nil
		notice.LackedMs, notice.MissedMs, notice.UpstreamMs = 0, 0, 0
		far.Notices = append(far.Notices, notice)
	}
	return far
}
