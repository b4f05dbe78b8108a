package table

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"coastpic/api"
)

// gathering is a group that is not yet written. Its rows must wait to be put in order, and a coast
// has a million of them. So they are rounded as they come, to half the size and without pointers for
// the garbage collector to follow, which also spreads a third of the work over the group's seconds.
type gathering struct {
	Group
	firstStampMs int64
	rows         int
	textBytes    int // that it holds

	scans         []gatheredScan
	sites         []*gatheredSite
	bySite        map[string]*gatheredSite
	verdicts      []api.Verdict
	particulars   []*api.Particulars
	room          []gatheredReport   // for the next scans' reports
	blocks, spare [][]gatheredReport // that it has used, and that the group before did
}

type gatheredScan struct {
	site            *gatheredSite
	sequence        uint64
	stampMs, timeMs int64
	reports         []gatheredReport
	remainders      []byte  // of all its reports
	fixesMs         []int64 // likewise; nil unless it has a late fix
}

type gatheredSite struct {
	name    string
	labels  []gatheredLabel // in the order that they were first seen
	byLabel map[string]int32
	along   uint64 // where its first report lies on a curve that fills the plane
}

type gatheredLabel struct {
	text        string
	rows        int32 // and once they are being ordered, where its next one goes
	particulars int32 // its newest
	follower    int32 // the label that last came after it
}

type gatheredReport struct {
	rounded
	hasHeading    bool
	status        api.Optional[uint8]
	verdict       uint8 // a place in the gathering's list
	label         int32 // a place in the site's list
	particulars   int32 // a place in the gathering's list, from 1
	mmsi          uint32
	remaindersEnd int32
	seenMs        int64
}

func (g *gathering) add(entry *Entry) {
	if len(g.Sizes) == 0 {
		g.FirstSequence, g.firstStampMs = entry.Sequence, entry.StampMs
	}
	g.LastSequence, g.MaxStampMs = entry.Sequence, max(g.MaxStampMs, entry.StampMs)
	g.Sizes = append(g.Sizes, len(entry.Reports()))
	if g.rows += len(entry.Reports()); len(entry.Reports()) == 0 {
		g.Others = append(g.Others, other{entry.StampMs, entry.Record.Append(nil)})
	} else {
		g.addScan(entry)
	}
}

func (g *gathering) addScan(entry *Entry) {
	sent := entry.Record.Scan
	scan := gatheredScan{
		site: g.site(sent.Site), sequence: entry.Sequence, stampMs: entry.StampMs, timeMs: sent.TimeMs,
		reports: g.roomFor(len(sent.Tracks)),
	}
	var previous int32
	for i := range sent.Tracks {
		report, kept := &sent.Tracks[i], &scan.reports[i]
		scan.remainders = kept.round(report, scan.remainders)
		kept.remaindersEnd, kept.mmsi = int32(len(scan.remainders)), report.MMSI
		kept.hasHeading, kept.status, kept.seenMs = report.HeadingDeg.Given, report.Status, report.SeenMs
		labels := len(scan.site.labels)
		kept.verdict, kept.label = g.verdict(entry.Verdicts[i]), scan.site.count(report.Label, previous)
		if len(scan.site.labels) > labels {
			g.textBytes += len(report.Label)
		}
		previous = kept.label
		if report.FixMs != 0 {
			if scan.fixesMs == nil {
				scan.fixesMs = make([]int64, len(sent.Tracks))
			}
			scan.fixesMs[i] = report.FixMs
		}
		if report.Particulars != nil {
			kept.particulars = g.share(report.Particulars, &scan.site.labels[kept.label])
		}
	}
	scan.site.along = cmp.Or(scan.site.along, alongCurve(&scan.reports[0].rounded))
	g.scans = append(g.scans, scan)
}

// roomFor returns some reports that are zero.
func (g *gathering) roomFor(count int) (reports []gatheredReport) {
	const blockReports = 1 << 14
	if count > blockReports/4 {
		return make([]gatheredReport, count)
	}
	if count > len(g.room) {
		if last := len(g.spare) - 1; last >= 0 {
			g.room, g.spare = g.spare[last], g.spare[:last]
		} else {
			g.room = make([]gatheredReport, blockReports)
		}
		g.blocks = append(g.blocks, g.room)
	}
	reports, g.room = g.room[:count], g.room[count:]
	clear(reports)
	return reports
}

// next returns an empty gathering with the room of one that has been written. It keeps the labels too, if they are of the kind that
// comes again and again: to enter them anew was half of the garbage of writing.
func (g *gathering) next() gathering {
	labels := 0
	for _, site := range g.sites {
		labels += len(site.labels)
		for i := range site.labels {
			site.labels[i].rows = 0
		}
	}
	if max(labels, len(g.particulars)) > g.rows/2 || g.textBytes > maxGroupTextBytes/2 {
		return gathering{bySite: map[string]*gatheredSite{}, spare: g.blocks}
	}
	return gathering{sites: g.sites, bySite: g.bySite, particulars: g.particulars, textBytes: g.textBytes, spare: g.blocks}
}

// Strings are cloned here and below, since each is a slice of all the text of its scan.
func (g *gathering) site(name string) *gatheredSite {
	if g.bySite[name] == nil {
		site := &gatheredSite{name: strings.Clone(name), byLabel: map[string]int32{}}
		g.bySite[site.name], g.sites = site, append(g.sites, site)
	}
	return g.bySite[name]
}

// count notes a report of a label, which came after that of another. Most sites list their tracks in the
// same order every time, so the map is seldom needed.
func (s *gatheredSite) count(label string, previous int32) (place int32) {
	if len(s.labels) > 0 {
		place = s.labels[previous].follower
	}
	if len(s.labels) == 0 || s.labels[place].text != label {
		place = s.find(label)
		s.labels[previous].follower = place
	}
	s.labels[place].rows++
	return place
}

func (s *gatheredSite) find(label string) (place int32) {
	place, seen := s.byLabel[label]
	if !seen {
		place, label = int32(len(s.labels)), strings.Clone(label)
		s.byLabel[label], s.labels = place, append(s.labels, gatheredLabel{text: label})
	}
	return place
}

func (g *gathering) verdict(verdict api.Verdict) uint8 {
	if place := slices.Index(g.verdicts, verdict); place >= 0 {
		return uint8(place)
	}
	g.verdicts = append(g.verdicts, verdict)
	return uint8(len(g.verdicts) - 1)
}

// share keeps one copy of a label's particulars for as long as they stay the same.
func (g *gathering) share(p *api.Particulars, label *gatheredLabel) int32 {
	if label.particulars == 0 || *g.particulars[label.particulars-1] != *p {
		own := *p
		own.Name, own.CallSign, own.Destination = strings.Clone(p.Name), strings.Clone(p.CallSign), strings.Clone(p.Destination)
		g.particulars = append(g.particulars, &own)
		g.textBytes += len(p.Name) + len(p.CallSign) + len(p.Destination)
		label.particulars = int32(len(g.particulars))
	}
	return label.particulars
}

// position names one report among a gathering's scans.
type position struct{ scan, place int32 }

// byLabel orders the reports so that those of one site's label, which are much alike, lie together.
// So do those of neighbouring sites, and a region's export then reads few pages. It is a counting sort, and uses the counts up.
func (g *gathering) byLabel() []position {
	slices.SortStableFunc(g.sites, func(a, b *gatheredSite) int { return cmp.Compare(a.along, b.along) })
	var end int32
	for _, site := range g.sites {
		for i := range site.labels {
			site.labels[i].rows, end = end, end+site.labels[i].rows
		}
	}
	order := make([]position, end)
	for s, scan := range g.scans {
		for place := range scan.reports {
			next := &scan.site.labels[scan.reports[place].label].rows
			order[*next] = position{int32(s), int32(place)}
			*next++
		}
	}
	return order
}

// alongCurve interleaves the bits of a position (Morton's order).
func alongCurve(r *rounded) (along uint64) {
	lat, lon := uint64(int64(r.fixed[0])-math.MinInt32), uint64(int64(r.fixed[1])-math.MinInt32)
	for bit := 31; bit >= 0; bit-- {
		along = along<<2 | lat>>bit&1<<1 | lon>>bit&1
	}
	return along
}
