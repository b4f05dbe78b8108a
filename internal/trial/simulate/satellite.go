package simulate

import (
	"fmt"
	"math"
	"strconv"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate/chance"
	"coastpic/internal/trial/simulate/plane"
	"coastpic/internal/trial/simulate/tracker"
	"coastpic/internal/trial/simulate/world"
	"coastpic/internal/trial/truth"
)

// provider sells what satellites hear. All providers have the same broadcasts, each after a delay of its own.
type provider struct {
	scenario.Satellites
	passes, delays chance.Stream
	nextMs         []int64 // by vessel: when it is next heard; 0 until it has broadcast
	dueBySecond    map[int64][]heardFix
}

type heardFix struct {
	api.Report
	vessel int32
}

// planProviders comes after all else, since a provider has no mast, relays nothing and has no faults.
func planProviders(plans []plan, s scenario.Scenario) []plan {
	for i := range s.Satellites.Providers {
		m, habit := mast{index: len(plans), kind: coast.Remote}, scenario.Habit{PartTracks: 1000}
		plans = append(plans, plan{Site: truth.Site{ID: fmt.Sprintf("remote-%03d", i+1)}, index: len(plans), mast: m, habit: habit})
	}
	return plans
}

func newProvider(p plan, r *run) *provider {
	return &provider{
		Satellites: r.scenario.Satellites, dueBySecond: map[int64][]heardFix{},
		passes: chance.New(r.Seed, "satellites", 0), delays: chance.New(r.Seed, "provider", p.index),
	}
}

// listen takes the newest broadcast of each vessel that a satellite passes in this second.
func (p *provider) listen(w *world.World, r *run) {
	for v := range w.Each {
		if v.Message.MMSI == 0 || w.NowMs <= 0 || p.Vessels > 0 && v.ID >= p.Vessels {
			continue
		}
		p.nextMs = append(p.nextMs, make([]int64, max(0, int(v.ID)+1-len(p.nextMs)))...)
		next := &p.nextMs[v.ID]
		if *next == 0 {
			*next = w.NowMs + int64(1000*p.passes.Between(0, p.EveryS[0]))
		}
		if *next > w.NowMs {
			continue
		}
		*next = w.NowMs + int64(1000*p.passes.In(p.EveryS))
		dueS := w.NowMs/1000 + int64(math.Ceil(p.delays.In(p.DelayS)))
		p.dueBySecond[dueS] = append(p.dueBySecond[dueS], heardFix{fixOf(v, w.Chart, r), v.ID})
	}
}

// fixOf gives a vessel at its berth that status, unless it is a recording's: nobody knows what that one said.
func fixOf(v *world.Vessel, chart plane.Chart, r *run) api.Report {
	const existence, moored = 0.99, 5
	m := &v.Message
	t := tracker.Track{Existence: existence}
	t.Motion, t.MMSI, t.Particulars, t.HeadingDeg, t.Status = m.Motion, m.MMSI, v.Particulars, m.HeadingDeg, m.Status
	t.Cov = plane.Blocks{PP: plane.Round(world.FixSigmaM * world.FixSigmaM), VV: plane.Round(world.FixSigmaMps * world.FixSigmaMps)}
	if m.Moored && !m.Status.Given && r.scenario.Recorded.Bounds == nil {
		t.Status = api.Some[uint8](moored)
	}
	fix := report(&t, chart, r.scenario.FullPrecision)
	fix.Label, fix.FixMs = fmt.Sprint(v.ID, "@", strconv.FormatInt(m.AtMs, 36)), r.StartMs+m.AtMs
	return fix
}

// sendFixes is scan, for a provider.
func (s *site) sendFixes(w *world.World, timeMs int64) {
	s.provider.listen(w, s.run)
	fixes := s.provider.dueBySecond[w.NowMs/1000]
	delete(s.provider.dueBySecond, w.NowMs/1000)
	if s.link == nil || timeMs <= 0 {
		return
	}
	scan, origins := api.Scan{Site: s.ID, TimeMs: s.run.StartMs + timeMs}, []truth.Origin{}
	for _, fix := range fixes {
		scan.Tracks, origins = append(scan.Tracks, fix.Report), append(origins, truth.Origin{Label: fix.Label, Vessel: fix.vessel})
	}
	s.link.send(scan, scan.TimeMs)
	if !s.run.NoTruth {
		s.scans = append(s.scans, truth.Scan{Site: s.ID, TimeMs: scan.TimeMs, Origins: origins})
	}
}
