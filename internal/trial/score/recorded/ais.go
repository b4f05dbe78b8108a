package recorded

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/recording"
	"coastpic/internal/trial/realdata"
	"coastpic/internal/trial/score"
	"coastpic/internal/trial/score/feed"
	"coastpic/internal/trial/score/reference"
)

// Real AIS has no truth but identity: a track belongs to the MMSIs that its sources broadcast.

const (
	// reportedMs is how long one report counts as news of its vessel. An agent repeats each every 5 s.
	reportedMs = 6000
	// merged is the defect of a track whose sources have different MMSIs.
	merged score.Defect = "merged"
)

// AIS returns a real recording of AIS as three site agents send it, and a coast for them.
func AIS(ctx context.Context, name string, seed uint64) (plan coast.Coast, arrivals []*api.Arrival, err error) {
	n, known := networks[name]
	if !known {
		return plan, nil, fmt.Errorf("there is no recording of AIS %q: give one of %q", name, slices.Sorted(maps.Keys(networks)))
	}
	plan = coast.Coast{Name: name, Bounds: n.bounds}
	for _, a := range agents {
		plan.Sites = append(plan.Sites, coast.Site{ID: a.site, Kind: coast.AIS, Lat: n.lat, Lon: n.lon, RangeM: 60_000})
	}
	path, err := realdata.Path(n.file)
	if err != nil {
		return plan, nil, err
	}
	file, err := os.ReadFile(path)
	if err != nil {
		return plan, nil, err
	}
	sentences, err := n.read(file)
	if err == nil {
		arrivals, err = relay(ctx, sentences, seed)
	}
	if err != nil {
		return plan, nil, fmt.Errorf("%s: %w", path, err)
	}
	return plan, arrivals, nil
}

func (t trial) ais() error {
	plan, arrivals, err := AIS(t.ctx, t.outcome.Scenario, t.outcome.Seed)
	if err != nil {
		return err
	}
	if err := t.write(plan, arrivals); err != nil {
		return err
	}
	revisions, err := t.pictures()
	for _, r := range revisions {
		scoreMMSIs(t.outcome, r, arrivals, plan.Bounds)
	}
	return err
}

func (t trial) write(plan coast.Coast, arrivals []*api.Arrival) error {
	out, err := recording.Create(t.paths.Recording)
	if err != nil {
		return err
	}
	for _, arrival := range arrivals {
		err = cmp.Or(err, out.Write(arrival))
	}
	return cmp.Or(err, out.Close(), feed.WriteCoast(t.paths.Coast, plan))
}

// transponder is one MMSI.
type transponder struct {
	label   string
	shared  bool // it was heard in two places, by one agent or by two, so that it may rightly have two tracks
	first   api.State
	firstMs int64
	heardAt map[int64]bool // the seconds in which it counts as reported
	spell   spell
	name    name
}

// isOutOfReach reports whether nothing afloat could have come to a place from where the transponder was first heard.
func (v *transponder) isOutOfReach(at api.State, timeMs int64) bool {
	const fastestMps, slackM = 50, 10_000
	plane := reference.PlaneAt(v.first)
	return math.Hypot(plane.OffsetM(at.Lat, at.Lon)) > slackM+fastestMps*math.Abs(float64(timeMs-v.firstMs))/1000
}

// airwaves is what the agents said, within the coast's bounds.
type airwaves struct {
	transponders map[uint32]*transponder
	mmsiOf       map[string]uint32 // by label, which is the same at every agent
	fromMs, toMs int64
}

func listen(r revision, arrivals []*api.Arrival, bounds coast.Bounds) airwaves {
	air := airwaves{map[uint32]*transponder{}, map[string]uint32{}, arrivals[0].Scan.TimeMs, 0}
	for _, a := range arrivals {
		air.toMs = max(air.toMs, a.Scan.TimeMs)
		knownMs := (r.knownMs(a) + 999) / 1000 * 1000
		for _, report := range a.Scan.Tracks {
			if !bounds.Contains(report.Lat, report.Lon) {
				continue
			}
			air.mmsiOf[report.Label] = report.MMSI
			if air.transponders[report.MMSI] == nil {
				air.transponders[report.MMSI] = &transponder{label: report.Label, first: report.State, firstMs: a.Scan.TimeMs, heardAt: map[int64]bool{}}
			}
			v := air.transponders[report.MMSI]
			v.shared = v.shared || report.Label != v.label || v.isOutOfReach(report.State, a.Scan.TimeMs)
			for timeMs := knownMs; timeMs < knownMs+reportedMs; timeMs += 1000 {
				v.heardAt[timeMs] = true
			}
		}
	}
	return air
}

// mmsiTally counts MMSI-seconds.
type mmsiTally struct {
	*Outcome
	revision revision
	due      int
	counts   map[score.Defect]int
}

func scoreMMSIs(o *Outcome, r revision, arrivals []*api.Arrival, bounds coast.Bounds) {
	air, t := listen(r, arrivals, bounds), mmsiTally{Outcome: o, revision: r, counts: map[score.Defect]int{}}
	mmsis := slices.Sorted(maps.Keys(air.transponders))
	for timeMs := air.fromMs; timeMs <= air.toMs; timeMs += 1000 {
		shown := t.handOut(timeMs, air.mmsiOf)
		for _, mmsi := range mmsis {
			t.count(mmsi, air.transponders[mmsi], timeMs, shown[mmsi])
		}
	}
	add := func(short, title string, count int, limit float64) {
		o.Checks = append(o.Checks, score.Measure{Name: title, Short: short, Unit: score.Count}.Check(r.name, float64(count), limit))
	}
	o.Checks = append(o.Checks, score.Measure{Name: "MMSI-seconds due", Short: "due", Unit: score.Count, AtLeast: true}.Check(r.name, float64(t.due), 1))
	add("miss", "seconds without a track", t.counts[score.Missed], 0)
	add("dbl", "seconds with two tracks", t.counts[score.Doubled], 0)
	add("merged", "seconds in a track with another MMSI", t.counts[merged], 0)
	add("mmsi", "seconds under a wrong MMSI, or none", t.counts[score.WrongMMSI], 0)
	add("ids15", "changes of id after a track's first 15 s", t.counts[score.RenamedLate], 0)
	add("ids", "changes of id before that", t.counts[score.Renamed], score.NoLimit)
	add("flag", "seconds flagged", t.counts[score.NeedlessFlag], score.NoLimit)
	add("mmsis", "MMSIs", len(mmsis), score.NoLimit)
	add("shared", "MMSIs in two places", len(slices.DeleteFunc(mmsis, func(m uint32) bool { return !air.transponders[m].shared })), score.NoLimit)
}

// handOut gives each track to every MMSI among its sources.
func (t *mmsiTally) handOut(timeMs int64, mmsiOf map[string]uint32) map[uint32][]*api.Track {
	shown := map[uint32][]*api.Track{}
	for i := range t.revision.tracks[timeMs] {
		track := &t.revision.tracks[timeMs][i]
		var mmsis []uint32
		for _, source := range track.Sources {
			if mmsi := mmsiOf[source.Label]; !slices.Contains(mmsis, mmsi) {
				mmsis, shown[mmsi] = append(mmsis, mmsi), append(shown[mmsi], track)
			}
		}
		if len(mmsis) > 1 {
			t.found(merged, mmsis[0], timeMs, []*api.Track{track})
		} else if !slices.Contains(mmsis, track.MMSI) {
			t.found(score.WrongMMSI, track.MMSI, timeMs, []*api.Track{track})
		}
	}
	return shown
}

func (t *mmsiTally) count(mmsi uint32, v *transponder, timeMs int64, tracks []*api.Track) {
	if v.spell.isDue(timeMs, v.heardAt[timeMs]) {
		t.due++
		if len(tracks) == 0 {
			t.found(score.Missed, mmsi, timeMs, nil)
		}
	}
	if v.shared {
		return
	}
	if !v.heardAt[timeMs] {
		v.name = name{} // after a silence it may come back as a new track
	}
	if len(tracks) > 1 {
		t.found(score.Doubled, mmsi, timeMs, tracks)
	}
	if slices.ContainsFunc(tracks, func(track *api.Track) bool { return track.Flags&score.Warnings != 0 }) {
		t.found(score.NeedlessFlag, mmsi, timeMs, tracks)
	}
	if !v.heardAt[timeMs] {
		return
	}
	if former, changed := v.name.follow(timeMs, tracks); changed && timeMs-former.sinceMs > score.YoungMs {
		t.found(score.RenamedLate, mmsi, timeMs, tracks)
	} else if changed {
		t.found(score.Renamed, mmsi, timeMs, tracks)
	}
}

func (t *mmsiTally) found(defect score.Defect, mmsi uint32, timeMs int64, tracks []*api.Track) {
	t.counts[defect]++
	t.note(t.revision, defect, "MMSI %d at %d%s", mmsi, timeMs, describe(tracks))
}
