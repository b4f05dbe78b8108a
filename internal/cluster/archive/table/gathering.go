package table

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"coastpic/api"
	"coastpic/internal/cluster/archive/columnar"
	"coastpic/internal/cluster/packed"
)

// gathering is a group that is not yet written. Its rows must wait to be put in order, and a coast has a million of them.
// So it keeps the records as the log has them, which a replica that computes holds in any case.
type gathering struct {
	Group
	firstStampMs int64
	rows, bytes  int
	sites        map[string]*gatheredSite
}

type gatheredSite struct {
	along uint64 // where its first report lies on a curve that fills the plane
	scans []gatheredScan
}

type gatheredScan struct {
	sequence uint64
	stampMs  int64
	reports  int
	record   []byte
	verdicts []api.Verdict // only one, if all are the same
}

func (g *gathering) add(entry *Entry) {
	if len(g.Sizes) == 0 {
		g.FirstSequence, g.firstStampMs, g.sites = entry.Sequence, entry.StampMs, map[string]*gatheredSite{}
	}
	reports := entry.Record.Reports()
	g.LastSequence, g.MaxStampMs = entry.Sequence, max(g.MaxStampMs, entry.StampMs)
	g.Sizes, g.rows = append(g.Sizes, reports), g.rows+reports
	if reports == 0 {
		g.Others = append(g.Others, other{entry.StampMs, entry.Record.Append(nil)})
		return
	}
	scan := gatheredScan{entry.Sequence, entry.StampMs, reports, entry.Record.Packed.Record, entry.Verdicts}
	if scan.record == nil {
		scan.record = slices.Clone(packed.Append(nil, entry.Record)) // without the room that it had to spare
	}
	if !slices.ContainsFunc(scan.verdicts, func(v api.Verdict) bool { return v != scan.verdicts[0] }) {
		scan.verdicts = scan.verdicts[:1]
	}
	scan.verdicts = slices.Clone(scan.verdicts)
	site := g.siteOf(entry, scan.record)
	site.scans, g.bytes = append(site.scans, scan), g.bytes+len(scan.record)
}

func (g *gathering) siteOf(entry *Entry, record []byte) *gatheredSite {
	name, _ := packed.SiteOf(record)
	scan := entry.Record.Scan
	if scan != nil {
		name = scan.Site
	}
	site := g.sites[name]
	if site != nil {
		return site
	}
	if scan != nil {
		site = &gatheredSite{along: alongCurve(scan.Tracks[0].Lat, scan.Tracks[0].Lon)}
	} else {
		site = &gatheredSite{along: alongCurve(packed.FirstPosition(record))}
	}
	g.sites[strings.Clone(name)] = site // a scan's strings share their memory
	return site
}

// mostInSheaf bounds the reports that are unpacked at once, but for one scan.
const mostInSheaf = 100_000

// sheaves returns the scans site by site. Neighbouring sites lie together, and a box's export then reads few pages.
func (g *gathering) sheaves() (sheaves [][]gatheredScan) {
	names := slices.SortedFunc(maps.Keys(g.sites), func(a, b string) int {
		return cmp.Or(cmp.Compare(g.sites[a].along, g.sites[b].along), cmp.Compare(a, b))
	})
	for _, name := range names {
		scans, first, reports := g.sites[name].scans, 0, 0
		for i, scan := range scans {
			if reports += scan.reports; reports >= mostInSheaf || i == len(scans)-1 {
				sheaves, first, reports = append(sheaves, scans[first:i+1]), i+1, 0
			}
		}
	}
	return sheaves
}

func alongCurve(lat, lon float64) uint64 {
	digits := func(deg float64) int32 { return int32(roundAt(deg, -degreePlaces).digits) }
	return columnar.AlongCurve(digits(lat), digits(lon))
}
