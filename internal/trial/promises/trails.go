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
	mmsi     uint32 // of a remote vessel, whose trail is asked for by that, and as far back as its fixes can lie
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
		who := "id=" + t.id
		if vessel.Flags&api.Remote != 0 {
			t.mmsi, t.FromMs, who = vessel.MMSI, secondMs-fixShownForMs, fmt.Sprint("mmsi=", vessel.MMSI)
		}
		ctx, cancel := context.WithTimeout(o.ctx, actWithin)
		err := n.ask(ctx, http.MethodGet, fmt.Sprintf("/v1/trail?%s&from_ms=%d&to_ms=%d", who, t.FromMs, t.ToMs), "", nil, &t)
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
		if t.mmsi != 0 && len(t.MissingSectors) == 0 && !r.barsASite() {
			r.checkFixesIn(&t, f)
		}
		for timeMs := max(t.FromMs, r.startMs, (t.CompleteFromMs+999)/1000*1000); timeMs <= t.ToMs && len(t.MissingSectors) == 0; timeMs += 1000 {
			region, shown := r.regionShowing(t.id, timeMs, sector.FinalRevision)
			if _, first := r.regionShowing(t.id, timeMs, 0); !shown || !first && r.pictures[pictureName{region, timeMs, 0}] != nil {
				continue
			}
			f.examined(WholeTrails, 1)
			if !slices.ContainsFunc(t.Points, func(p api.TrailPoint) bool { return p.TimeMs == timeMs }) && !t.admitsToLacking(timeMs) {
				f.broken(WholeTrails, "%s gave the trail of %s from %d to %d without %d, and with the gaps %v", t.node, t.id, t.FromMs, t.ToMs, timeMs, t.Gaps)
			}
		}
	}
}

func (t *trail) admitsToLacking(secondMs int64) bool {
	return slices.ContainsFunc(t.Gaps, func(gap api.TrailGap) bool {
		return gap.Why != api.NotShown && gap.FromMs <= secondMs && secondMs <= gap.ToMs
	})
}

// checkFixesIn wants a point for each accepted fix, at its own time, unless the trail lacks the final of the second in which it came.
// The points that are over an hour older than the newest may have been thinned.
func (r *record) checkFixesIn(t *trail, f *findings) {
	const wholeMs, thinnedToMs = 3_600_000, fixShownForMs / 3600
	for _, fix := range r.fixes[t.mmsi] {
		cameMs := (fix.cameMs + 999) / 1000 * 1000
		if fix.takenMs < t.FromMs || sector.CutMs(cameMs, sector.FinalRevision) > t.ToMs || cameMs < t.CompleteFromMs || t.admitsToLacking(cameMs) {
			continue
		}
		f.examined(WholeTrails, 1)
		thinned := len(t.Points) > 0 && fix.takenMs < t.Points[len(t.Points)-1].TimeMs-wholeMs
		if !slices.ContainsFunc(t.Points, func(p api.TrailPoint) bool {
			return p.TimeMs == fix.takenMs || thinned && p.TimeMs < fix.takenMs && fix.takenMs-p.TimeMs <= thinnedToMs
		}) {
			f.broken(WholeTrails, "%s gave the trail of %d from %d to %d without its fix of %d, and with the gaps %v", t.node, t.mmsi, t.FromMs, t.ToMs, fix.takenMs, t.Gaps)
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
