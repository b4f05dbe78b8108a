package siege

import (
	"errors"
	"os"
	"runtime"
	"slices"

	"github.com/shirou/gopsutil/v4/process"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
	"coastpic/internal/trial/simulate"
)

// calmS lets the honest tracks form before the attack begins.
const calmS = 6

// Cost is what an attack adds to a sector's work, and takes from its picture.
type Cost struct {
	WorstCPUMs float64 `json:"worst_cpu_ms"` // of any one second: admission, both steps, the watch and their pictures
	MeanCPUMs  float64 `json:"mean_cpu_ms"`
	HeapMiB    float64 `json:"heap_mib"` // held at the end
	Hidden     int     `json:"hidden"`   // the most honest vessels that a revision 0 lacks
	Accepted   int     `json:"accepted"` // reports
	Shown      int     `json:"shown"`    // tracks, at the end
}

// Ground is some seconds of a coast's honest traffic, and what comes of them without an attack.
type Ground struct {
	layout  *coast.Layout
	steps   []*simulate.Step
	vessels [][]api.Track // revision 0 of each second
	calm    Cost
}

// NewGround runs a simulation for so many seconds.
func NewGround(simulator *simulate.Simulator, seconds int) (*Ground, error) {
	g := &Ground{layout: coast.NewLayout(simulator.Coast())}
	if len(g.layout.Sectors) > 1 {
		return nil, errors.New("the scenario must be of one sector")
	}
	for step, more := simulator.Next(); more && len(g.steps) < calmS+seconds; step, more = simulator.Next() {
		g.steps = append(g.steps, step)
	}
	var err error
	g.calm, err = g.run(nil, func(_ int, tracks []api.Track) { g.vessels = append(g.vessels, tracks) })
	return g, err
}

// Measure must have the process to itself. An error is a step's panic.
func (g *Ground) Measure(a Attack) (Cost, error) {
	most := 0
	cost, err := g.run(&a, func(second int, tracks []api.Track) { most = max(most, Hidden(g.vessels[second], tracks)) })
	cost.WorstCPUMs, cost.MeanCPUMs = cost.WorstCPUMs-g.calm.MeanCPUMs, cost.MeanCPUMs-g.calm.MeanCPUMs
	cost.HeapMiB, cost.Hidden = cost.HeapMiB-g.calm.HeapMiB, most
	return cost, err
}

func (g *Ground) run(a *Attack, onPicture func(second int, tracks []api.Track)) (cost Cost, err error) {
	before, s := heapMiB(), sector.New(g.layout, 0)
	for second, step := range g.steps {
		nowMs, arrivals := step.Truth.TimeMs, slices.Clip(step.Arrivals)
		if a != nil && second >= calmS {
			arrivals = append(arrivals, g.hostile(a, second)...)
		}
		beganMs := cpuMs()
		var cuts []*sector.Cut
		for _, arrival := range arrivals {
			outcome := g.apply(s, &arrival)
			if cuts = append(cuts, outcome.Cuts...); arrival.Scan.Site == SiteID {
				cost.Accepted += len(slices.DeleteFunc(outcome.Verdicts, func(v api.Verdict) bool { return v != api.Accepted }))
			}
		}
		var newest *sector.Cut
		for _, cut := range append(cuts, s.Apply(nowMs+sector.GraceMs, sector.Record{}).Cuts...) {
			if !cut.Eager() {
				continue
			}
			if cut.Digest(); cut.Err() != nil {
				return cost, cut.Err()
			}
			if cut.Watched() {
				newest = cut
			}
		}
		tookMs := cpuMs() - beganMs
		if second >= calmS {
			cost.WorstCPUMs, cost.MeanCPUMs = max(cost.WorstCPUMs, tookMs), cost.MeanCPUMs+tookMs/float64(len(g.steps)-calmS)
		}
		onPicture(second, newest.LiveTracks())
		cost.Shown = len(newest.LiveTracks())
	}
	cost.HeapMiB = heapMiB() - before
	runtime.KeepAlive(s)
	return cost, nil
}

// hostile returns the attack's arrivals of a second. The first adds its site.
func (g *Ground) hostile(a *Attack, second int) (arrivals []api.Arrival) {
	nowMs := g.steps[second].Truth.TimeMs
	if second == calmS {
		put := &api.Act{ID: SiteID, Kind: api.PutSite, Site: new(a.Site(g.layout.Coast.Bounds))}
		arrivals = append(arrivals, api.Arrival{ReceivedMs: nowMs, Act: put})
	}
	for _, scan := range a.Second(nowMs, g.vessels[second]) {
		arrivals = append(arrivals, api.Arrival{ReceivedMs: nowMs, Scan: *scan})
	}
	return arrivals
}

func (g *Ground) apply(s *sector.Sector, arrival *api.Arrival) sector.Outcome {
	if arrival.Act != nil {
		return s.Apply(arrival.ReceivedMs, sector.Record{Act: arrival.Act})
	}
	sound, _ := sector.Screen(g.layout.Coast.Bounds, &arrival.Scan, new(api.Acknowledgement)) // without one, the record is a tick
	return s.Apply(arrival.ReceivedMs, sector.Record{Scan: sound})
}

// Hidden counts the vessels that have no track of their own in a picture under attack. One that is new, or that its sites
// are about to drop, may differ between any two runs, so only those that are sure and reported count.
func Hidden(vessels, attacked []api.Track) (hidden int) {
	type label struct{ site, label string }
	holders, taken := map[label]string{}, map[string]bool{}
	for i := range attacked {
		for _, source := range attacked[i].Sources {
			holders[label{source.Site, source.Label}] = attacked[i].ID
		}
	}
	for i := range vessels {
		own := slices.ContainsFunc(vessels[i].Sources, func(source api.Source) bool {
			id := holders[label{source.Site, source.Label}]
			free := id != "" && !taken[id]
			taken[id] = true
			return free
		})
		if sure := vessels[i].Existence >= 0.9 && vessels[i].Flags&api.Coasting == 0; sure && !own {
			hidden++
		}
	}
	return hidden
}

func cpuMs() float64 {
	times, err := (&process.Process{Pid: int32(os.Getpid())}).Times()
	if err != nil {
		return 0
	}
	return 1000 * (times.User + times.System)
}

func heapMiB() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc) / (1 << 20)
}
