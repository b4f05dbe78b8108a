package simulate

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"coastpic/internal/coast"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate/chance"
	"coastpic/internal/trial/simulate/plane"
	"coastpic/internal/trial/simulate/world"
	"coastpic/internal/trial/truth"
)

// plan is all that is decided about a site before the run. It is the same in every share.
type plan struct {
	truth.Site // with its faults timed from the start of the run
	index      int
	mast       mast
	habit      scenario.Habit
	loop       []int   // the sites of its relay loop, in order
	joinsMs    int64   // it sends nothing before this
	slowness   float64 // its link's rank among all the links, from 0 to 1
	onBeat     float64 // the share of the way round its beat at which a patrol begins
}

// planNetwork plans each site: first one for each mast, then those that only take a feed.
// What the coast file shows does not depend on the seed, so one cluster can serve any seed's run.
func planNetwork(s scenario.Scenario, w *world.World, seed uint64) ([]plan, error) {
	var plans []plan
	ofKind := map[coast.Kind]int{}
	add := func(m mast) *plan {
		habit := s.Habits[ofKind[m.kind]%len(s.Habits)]
		ofKind[m.kind]++
		id := fmt.Sprintf("%s-%03d", m.kind, ofKind[m.kind])
		plans = append(plans, plan{Site: truth.Site{ID: id}, index: len(plans), mast: m, habit: habit})
		return &plans[len(plans)-1]
	}
	random := chance.New(seed, "network", 0)
	for _, m := range raiseMasts(s, w) {
		p := add(m)
		if m.kind == coast.Radar && p.habit.RotationMs != (scenario.Span{}) {
			p.mast.lookMs = int64(random.In(p.habit.RotationMs))
		}
		p.mast.phaseMs = random.Int64N(p.mast.lookMs)
	}
	masts := len(plans)
	for i := range s.Feeds.Sensors * s.Feeds.Copies {
		shared := (2*(i%s.Feeds.Sensors) + 1) * masts / (2 * s.Feeds.Sensors)
		add(plans[shared].mast).joinsMs = int64(1000*s.Feeds.JoinOverS) * int64(i+1) / int64(s.Feeds.Sensors*s.Feeds.Copies)
	}
	if s.Aggregator.EveryS > 0 {
		// It looks at the end of each second, when every broadcast of that second has been made.
		m := mast{index: masts, kind: coast.AIS, rangeM: s.Sea.LengthM/2 + s.Sea.WidthM, lookMs: 1000, phaseMs: 999, aggregator: s.Aggregator}
		add(m).habit = scenario.Habit{OnMessage: true, SaysSeen: true, ScanEachLook: true}
	}
	for rank, i := range random.Perm(len(plans)) {
		plans[i].slowness = (float64(rank) + random.Float64()) / float64(len(plans))
	}
	joinLoops(plans[:masts], s.Relays, random)
	noteSharing(plans)
	err := assignFaults(plans, s, chance.New(seed, "faults", 0))
	return planProviders(planPatrols(plans, s, w), s), err
}

// HasWrongSite reports whether any site takes one of a scenario's faults, without the cost of a warm-up. A random one must have been drawn.
func HasWrongSite(s scenario.Scenario, seed uint64) bool {
	if len(s.Faults) == 0 {
		return false
	}
	w, err := world.New(s, seed, 0)
	if err != nil {
		return false
	}
	plans, err := planNetwork(s, w, seed)
	return err == nil && slices.ContainsFunc(plans, func(p plan) bool { return len(p.Faults) > 0 })
}

// raiseMasts spreads each kind evenly along the shore, and adds those that have a place of their own.
func raiseMasts(s scenario.Scenario, w *world.World) []mast {
	var masts []mast
	kinds := []coast.Kind{coast.Radar, coast.Camera, coast.AIS}
	for k, model := range []scenario.Sensors{s.Radars, s.Cameras, s.Receivers} {
		random := chance.New(0, "masts", k)
		raise := func(at, facing plane.Vector) {
			rangeM := 100 * math.Ceil(random.In(model.RangeM)/100)
			masts = append(masts, mast{kind: kinds[k], model: model, at: at, facing: facing, rangeM: rangeM, lookMs: 1000})
		}
		for i := range model.Count {
			at := w.Sea.Ashore((float64(i)+random.Between(0.25, 0.75))/float64(model.Count), (i+k)%2 == 1)
			raise(at, w.Sea.Seaward(at))
		}
		b := w.Strait
		for _, place := range model.At {
			at := w.Chart.Point(place[0], place[1])
			facing, _ := w.Chart.Point((b.South+b.North)/2, b.West+b.WidthDeg()/2).Minus(at).Polar()
			raise(at, facing)
		}
	}
	slices.SortStableFunc(masts, func(a, b mast) int { return cmp.Compare(a.at.X, b.at.X) })
	for i := range masts {
		masts[i].index = i
	}
	return masts
}

// joinLoops cuts the coast into equal stretches, and joins some neighbours in each.
func joinLoops(plans []plan, relays scenario.Relays, random chance.Stream) {
	for stretch := range relays.Loops {
		first, end := stretch*len(plans)/relays.Loops, (stretch+1)*len(plans)/relays.Loops
		first += random.IntN(end - first - relays.LoopSites + 1)
		loop := make([]int, relays.LoopSites)
		for i := range loop {
			loop[i] = first + i
			plans[first+i].loop = loop
		}
	}
}

func noteSharing(plans []plan) {
	for i := range plans {
		for j, other := range plans {
			if i != j && (other.mast.index == plans[i].mast.index || slices.Contains(plans[i].loop, j)) {
				plans[i].SharesWith = append(plans[i].SharesWith, other.ID)
			}
		}
	}
}

// upstream returns the site whose tracks this one relays.
func (p *plan) upstream() int {
	return p.loop[(slices.Index(p.loop, p.index)+len(p.loop)-1)%len(p.loop)]
}

func (p *plan) listing(chart plane.Chart) coast.Site {
	if p.mast.kind == coast.Remote {
		return coast.Site{ID: p.ID, Kind: coast.Remote}
	}
	lat, lon, scale := chart.Place(p.mast.at)
	return coast.Site{
		ID: p.ID, Kind: p.mast.kind, Lat: decimals(lat, 1e6), Lon: decimals(lon, 1e6),
		RangeM: math.Round(p.mast.rangeM * scale), Moving: p.mast.moving,
	}
}
