package promises

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"coastpic/api"
	"coastpic/internal/sector"
	"coastpic/internal/sleep"
)

const (
	markEvery = 2 * time.Second
	// markShownWithinMs covers the wait for an act's second of effect.
	markShownWithinMs = 1000 + clockSlackMs
)

// marks has the time at which each of an operator's marks was first confirmed. Its methods are for any goroutine.
type marks struct {
	mutex  sync.Mutex
	own    map[string]int64 // by id, or by MMSI in digits
	manual map[string]int64 // by id
}

func newMarks() *marks { return &marks{own: map[string]int64{}, manual: map[string]int64{}} }

func (m *marks) confirm(kind map[string]int64, name any, atMs int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if kind[fmt.Sprint(name)] == 0 {
		kind[fmt.Sprint(name)] = atMs
	}
}

// isOwn reports whether an id or an MMSI had that class before some time.
func (m *marks) isOwn(name any, beforeMs int64) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	sinceMs, classed := m.own[fmt.Sprint(name)]
	return classed && sinceMs < beforeMs
}

// mark is a second operator's shift: by turns it classes a vessel as own, lists one as own, and enters a track.
func (o *observer) mark() {
	m, list := o.record.marks, api.List{ID: "check", Identity: api.Own}
	for turn := 0; sleep.For(o.ctx, markEvery); turn++ {
		key, vessel := fmt.Sprintf("mark-%d-%d", o.record.startMs, turn), o.vessel.Load()
		switch {
		case vessel == nil:
		case turn%3 == 0:
			entered := api.ManualTrack{Lat: vessel.Lat, Lon: vessel.Lon, SigmaM: 500, Ve: vessel.Ve, Vn: vessel.Vn}
			if o.write(http.MethodPost, "/v1/tracks", key, entered, &entered) {
				m.confirm(m.manual, entered.ID, nowMs())
			}
		case turn%3 == 1 && vessel.MMSI != 0:
			if list.MMSI = append(list.MMSI, vessel.MMSI); o.write(http.MethodPut, "/v1/lists/"+list.ID, key, list, &struct{}{}) {
				m.confirm(m.own, vessel.MMSI, nowMs())
				o.hidden.Store(vessel)
			}
		case o.write(http.MethodPut, "/v1/tracks/"+vessel.ID+"/class", key, map[string]api.Class{"identity": api.Own}, &struct{}{}):
			m.confirm(m.own, vessel.ID, nowMs())
			o.hidden.Store(vessel)
		}
	}
}

// withoutManual leaves out the tracks of which the simulated truth knows nothing.
func withoutManual(p *api.Picture) *api.Picture {
	isManual := func(t api.Track) bool { return t.Flags&api.Manual != 0 }
	if !slices.ContainsFunc(p.Tracks, isManual) {
		return p
	}
	sensed := *p
	sensed.Tracks = slices.DeleteFunc(slices.Clone(p.Tracks), isManual)
	return &sensed
}

// checkMarks reads a last final, since a sector that was down applies an act only when it returns.
func (a audit) checkMarks(ctx context.Context) {
	if len(a.marks.own)+len(a.marks.manual) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, RecoverWithin)
	defer cancel()
	timeMs, name := a.lastMarkedMs(), slices.Min(slices.Collect(maps.Keys(a.nodes)))
	dueMs, shown := timeMs-markShownWithinMs, map[string]int{}
	for _, tile := range a.layout.Regions {
		final, err := a.nodes[name].Picture(ctx, tile.ID, timeMs, sector.FinalRevision)
		if err != nil {
			a.findings.broken(Recovers, "%s does not give the final of %s at %d: %v", name, tile.ID, timeMs, err)
			return
		}
		for i := range final.Tracks {
			t := &final.Tracks[i]
			if shown[t.ID]++; !a.marks.isOwn(t.ID, dueMs) && !a.marks.isOwn(t.MMSI, dueMs) {
				continue
			}
			if a.findings.examined(MarksShown, 1); t.Identity != api.Own {
				a.findings.broken(MarksShown, "%s, with the MMSI %d, was confirmed as own, and is %q at %d", t.ID, t.MMSI, t.Identity, timeMs)
			}
		}
	}
	for id, atMs := range a.marks.manual {
		if atMs >= dueMs {
			continue
		}
		if a.findings.examined(MarksShown, 1); shown[id] != 1 {
			a.findings.broken(MarksShown, "the manual track %s was confirmed at %d, and is shown %d times at %d", id, atMs, shown[id], timeMs)
		}
	}
}

// lastMarkedMs is the newest second of which a final was served while the load ran.
func (r *record) lastMarkedMs() int64 {
	return (r.endMs - finalWithinMs) / 1000 * 1000
}
