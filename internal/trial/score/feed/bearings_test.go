package feed

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/formats/fix"
	"coastpic/internal/offline"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate"
	"coastpic/internal/trial/truth"
)

const finderSigmaDeg = 2

// call is one second in which a vessel is heard.
type call struct {
	caller  int32
	vessels map[int32]truth.Vessel
}

// hearing is how the finders' lines stand to the truth.
type hearing struct {
	calls, crossed, inside, listed, named, misnamed int
	candidates, farOff                              int // of lines
}

func bearingOf(site coast.Site, v truth.Vessel) float64 {
	eastM, northM := fix.Offset(&api.State{Lat: site.Lat, Lon: site.Lon}, &api.State{Lat: v.Lat, Lon: v.Lon})
	return math.Atan2(eastM, northM)*180/math.Pi - (v.Lon-site.Lon)/2*math.Sin(site.Lat*math.Pi/180)
}

// hearCalls has two finders south of a strait take a bearing on another of its 200 vessels in each second.
func hearCalls(seed uint64, seconds int) (h hearing) {
	s := must(scenario.Load("small"))
	s.DurationS = seconds
	simulator, random := must(simulate.New(s, simulate.Options{Seed: seed})), rand.New(rand.NewPCG(seed, 0))
	waters, strait := simulator.Coast(), simulator.Strait()
	finders := map[string]coast.Site{}
	for i, lon := range []float64{strait.West - 0.02, strait.East + 0.02} {
		site := coast.Site{ID: []string{"west", "east"}[i], Kind: coast.Finder, Lat: strait.South - 0.04, Lon: lon, RangeM: 20_000}
		waters.Sites, finders[site.ID] = append(waters.Sites, site), site
	}
	calls, origins := map[int64]call{}, map[api.ReportID]int32{}
	run := offline.New(coast.NewLayout(waters), offline.Options{OnPicture: func(made offline.Result) error {
		if c, called := calls[made.Picture.TimeMs]; called && made.Picture.Final {
			h.grade(made.Picture, c, finders, origins)
		}
		return nil
	}})
	for step, more := simulator.Next(); more; step, more = simulator.Next() {
		for _, scan := range step.Truth.Scans {
			for _, o := range scan.Origins {
				origins[api.ReportID{Site: scan.Site, TimeMs: scan.TimeMs, Label: o.Label}] = o.Vessel
			}
		}
		for i := range step.Arrivals {
			must(run.Feed(&step.Arrivals[i]))
		}
		timeMs, caller := step.Truth.TimeMs, step.Truth.Vessels[random.IntN(len(step.Truth.Vessels))]
		if timeMs > simulator.Truth().EndMs {
			continue
		}
		calls[timeMs] = call{caller.ID, map[int32]truth.Vessel{}}
		for _, v := range step.Truth.Vessels {
			calls[timeMs].vessels[v.ID] = v
		}
		for _, id := range []string{"west", "east"} {
			degrees := math.Mod(bearingOf(finders[id], caller)+finderSigmaDeg*random.NormFloat64()+360, 360)
			scan := api.Scan{Site: id, TimeMs: timeMs, Bearings: []api.Bearing{{Label: "16", BearingDeg: degrees, SigmaDeg: finderSigmaDeg}}}
			must(run.Feed(&api.Arrival{ReceivedMs: timeMs, Scan: scan}))
		}
	}
	must(0, run.Finish())
	return h
}

// grade takes a track for the vessel that fed its heaviest source.
func (h *hearing) grade(p *api.Picture, c call, finders map[string]coast.Site, origins map[api.ReportID]int32) {
	vesselOf := map[string]int32{}
	for _, t := range p.Tracks {
		s := heaviestOf(t.Sources)
		vesselOf[t.ID] = origins[api.ReportID{Site: s.Site, TimeMs: s.TimeMs, Label: s.Label}]
	}
	for _, l := range p.Bearings {
		for _, id := range l.Tracks {
			v, isVessel := c.vessels[vesselOf[id]]
			if h.candidates++; isVessel && math.Abs(math.Remainder(bearingOf(finders[l.Site], v)-l.BearingDeg, 360)) > 4*finderSigmaDeg {
				h.farOff++
			}
		}
	}
	fitting, caller := p.Bearings[0].Candidates, c.vessels[c.caller]
	for _, crossing := range p.Bearings[0].Crossings {
		fitting, h.crossed = crossing.Candidates, h.crossed+1
		eastM, northM := fix.Offset(&api.State{Lat: crossing.Lat, Lon: crossing.Lon}, &api.State{Lat: caller.Lat, Lon: caller.Lon})
		if (gaussian.Plane{EE: crossing.Cov[0], EN: crossing.Cov[1], NN: crossing.Cov[2]}).Distance(eastM, northM) < 9.21 {
			h.inside++
		}
	}
	if h.calls++; slices.ContainsFunc(fitting.Tracks, func(id string) bool { return vesselOf[id] == c.caller }) {
		h.listed++
	}
	if fitting.Track != "" {
		if h.named++; vesselOf[fitting.Track] != c.caller {
			h.misnamed++
		}
	}
}

func TestTwoFindersListTheCallerAmongTwoHundredVessels(t *testing.T) {
	t.Parallel()
	h := hearCalls(1, 100)
	if h.calls < 100 || h.crossed < h.calls*9/10 || h.inside < h.crossed*99/100 || h.listed < h.calls*95/100 || h.farOff > 0 || h.misnamed > 0 {
		t.Errorf("%+v", h)
	}
}
