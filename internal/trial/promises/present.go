package promises

import (
	"context"
	"io"
	"math/rand/v2"
	"time"

	"coastpic/api"
	"coastpic/internal/sleep"
)

// The audit's exports come when all is calm. These are of a scan that has just been acknowledged, whatever is failing.

const exportEvery = 3 * time.Second

// freshExport is what a node exported of one scan in one region.
type freshExport struct {
	node     string
	region   int
	scan     *scan
	askedMs  int64
	accepted int
}

func (o *observer) exportThePresent() {
	// Sites scan each second, so a fixed pause would meet the same site every time.
	for sleep.For(o.ctx, exportEvery-rand.N(time.Second)) {
		if saved := o.saved.Swap(nil); saved != nil {
			n := o.nodes[rand.IntN(len(o.nodes))]
			o.record.exportFresh(o.ctx, n.name, n, saved, nowMs()-1) // an answer in this very millisecond may come after
		}
	}
}

// exportFresh records nothing of an export that fails, which any may.
func (r *record) exportFresh(ctx context.Context, name string, n keeper, saved *api.Scan, askedMs int64) {
	ctx, cancel := context.WithTimeout(ctx, attemptsFor)
	defer cancel()
	report := saved.Tracks[rand.IntN(len(saved.Tracks))]
	place, _ := r.layout.SiteIndex(saved.Site)
	home := r.layout.SectorAt(r.layout.Coast.Sites[place].Lat, r.layout.Coast.Sites[place].Lon) // which lists the report, wherever it lies
	fresh := freshExport{node: name, region: r.layout.RegionAt(home, report.Lat, report.Lon), scan: r.scanOf(saved.Site, saved.TimeMs), askedMs: askedMs}
	var e *export
	err := n.Export(ctx, r.layout.Regions[fresh.region].ID, saved.TimeMs, saved.TimeMs, func(body io.Reader) (err error) {
		e, err = readExport(body)
		return err
	})
	if err != nil {
		return
	}
	for _, lines := range e.runs {
		if lines.Site == saved.Site && lines.Verdict == api.Accepted {
			fresh.accepted += len(lines.reports)
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.exports = append(r.exports, fresh)
}

// checkFreshExports is called once the audit's exports have been entered, which say in what region each report is listed.
func (r *record) checkFreshExports(f *findings) {
	for _, e := range r.exports {
		owed := 0
		for _, one := range e.scan.reports {
			if one.accepted > 0 && int(one.home) == e.region && e.scan.timeMs+int64(one.savedMs) <= e.askedMs {
				owed++
			}
		}
		if f.examined(WholeExports, owed); e.accepted < owed {
			f.broken(WholeExports, "%s exported %d reports of %v in %s when asked at %d, and %d had been acknowledged",
				e.node, e.accepted, e.scan, r.layout.Regions[e.region].ID, e.askedMs, owed)
		}
	}
}
