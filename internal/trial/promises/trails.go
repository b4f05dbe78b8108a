package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"coastpic/api"
	"coastpic/internal/sector"
	"coastpic/internal/sleep"
)

const (
	trailEvery = 2 * time.Second
	// A trail reaches back past the seconds that are not final yet, and into the files of history.
	trailMs = 40_000
)

type span struct {
	FromMs int64 `json:"from_ms"`
	ToMs   int64 `json:"to_ms"`
}

// trail is a question about one vessel, and a node's answer, whatever was failing then.
type trail struct {
	node, id string
	span     `json:"-"`

	Points         []api.TrailPoint `json:"points"`
	Gaps           []api.TrailGap   `json:"gaps"`
	CompleteFromMs int64            `json:"complete_from_ms"`
	MissingSectors []string         `json:"missing_sectors"`
}

func (o *observer) readTrails() {
	for sleep.For(o.ctx, trailEvery) {
		vessel, n, secondMs := o.vessel.Load(), o.nodes[rand.IntN(len(o.nodes))], nowMs()/1000*1000
		if vessel == nil {
			continue
		}
		t := trail{node: n.name, id: vessel.ID, span: span{max(o.record.startMs, secondMs-trailMs), secondMs - pictureWithinMs}}
		ctx, cancel := context.WithTimeout(o.ctx, actWithin)
		err := n.ask(ctx, http.MethodGet, fmt.Sprintf("/v1/trail?id=%s&from_ms=%d&to_ms=%d", t.id, t.FromMs, t.ToMs), "", nil, &t)
		if cancel(); err == nil {
			o.record.mutex.Lock()
			o.record.trails = append(o.record.trails, t)
			o.record.mutex.Unlock()
		}
	}
}

// checkTrails wants a point, or a word of its lack, for each second whose final shows the id. The trail may have been
// made from revision 0, so a second does not count if that was seen without it. A remote vessel has points only for its fixes.
func (r *record) checkTrails(f *findings) {
	for _, t := range r.trails {
		for timeMs := max(t.FromMs, (t.CompleteFromMs+999)/1000*1000); timeMs <= t.ToMs && len(t.MissingSectors) == 0; timeMs += 1000 {
			region, shown := r.regionShowing(t.id, timeMs, sector.FinalRevision)
			if _, first := r.regionShowing(t.id, timeMs, 0); !shown || !first && r.pictures[pictureName{region, timeMs, 0}] != nil {
				continue
			}
			f.examined(WholeTrails, 1)
			if !slices.ContainsFunc(t.Points, func(p api.TrailPoint) bool { return p.TimeMs == timeMs }) &&
				!slices.ContainsFunc(t.Gaps, func(gap api.TrailGap) bool {
					return gap.Why != api.NotShown && gap.FromMs <= timeMs && timeMs <= gap.ToMs
				}) {
				f.broken(WholeTrails, "%s gave the trail of %s from %d to %d without %d, and with the gaps %v", t.node, t.id, t.FromMs, t.ToMs, timeMs, t.Gaps)
			}
		}
	}
}

func (r *record) regionShowing(id string, timeMs int64, revision int) (region string, shown bool) {
	for _, tile := range r.layout.Regions {
		for _, p := range r.pictures[pictureName{tile.ID, timeMs, revision}] {
			if slices.ContainsFunc(p.tracks, func(t track) bool { return t.id.Value() == id && !t.remote }) {
				return tile.ID, true
			}
		}
	}
	return "", false
}
