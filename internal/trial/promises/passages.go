package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
	"coastpic/internal/sleep"
)

// passages is a question about a box, and a node's answer, whatever was failing then.
type passages struct {
	node string
	box  coast.Bounds
	span
	answer api.Passages
}

func (o *observer) readPassages() {
	const reachM = 1000
	for sleep.For(o.ctx, trailEvery) {
		vessel, n, secondMs := o.vessel.Load(), o.nodes[rand.IntN(len(o.nodes))], nowMs()/1000*1000
		if vessel == nil {
			continue
		}
		b := around(&track{lat: float32(vessel.Lat), lon: float32(vessel.Lon)}, reachM)
		p := passages{node: n.name, box: b, span: span{max(o.record.startMs, secondMs-trailMs), secondMs}}
		ctx, cancel := context.WithTimeout(o.ctx, actWithin)
		path := fmt.Sprintf("/v1/passages?bbox=%v,%v,%v,%v&from_ms=%d&to_ms=%d", b.West, b.South, b.East, b.North, p.FromMs, p.ToMs)
		err := n.ask(ctx, http.MethodGet, path, "", nil, &p.answer)
		if cancel(); err == nil {
			o.record.mutex.Lock()
			o.record.passages = append(o.record.passages, p)
			o.record.mutex.Unlock()
		}
	}
}

// checkPassages holds each second that an answer does not list as a gap against that second's finals.
func (r *record) checkPassages(f *findings) {
	for _, asked := range r.passages {
		for timeMs := asked.FromMs; timeMs <= asked.ToMs; timeMs += 1000 {
			if slices.ContainsFunc(asked.answer.Gaps, func(gap api.TrailGap) bool { return gap.FromMs <= timeMs && timeMs <= gap.ToMs }) {
				continue
			}
			for _, tile := range r.layout.Regions {
				for _, final := range r.pictures[pictureName{tile.ID, timeMs, sector.FinalRevision}] {
					asked.holdTo(final, f)
				}
			}
		}
	}
}

func (p passages) holdTo(final *picture, f *findings) {
	const roundingM = 2
	listed := map[string]bool{}
	for _, one := range p.answer.Passages {
		listed[one.ID] = listed[one.ID] || one.EnteredMs <= final.timeMs && final.timeMs <= one.LeftMs
	}
	for i := range final.tracks {
		t := &final.tracks[i]
		if !listed[t.id.Value()] && !p.box.Contains(float64(t.lat), float64(t.lon)) {
			continue
		}
		near := around(t, roundingM)
		inside := p.box.Contains(near.South, near.West) && p.box.Contains(near.North, near.East)
		if f.examined(TruePassages, 1); inside && !listed[t.id.Value()] || !p.box.Overlaps(near) {
			f.broken(TruePassages, "%s's passages through %v from %d to %d are wrong about %v at %d", p.node, p.box, p.FromMs, p.ToMs, shownTrack{t, final}, final.timeMs)
		}
	}
}
