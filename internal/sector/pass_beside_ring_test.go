package sector_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking/gaussian"
)

// ringScene is pairs of dark boats that turn, and from straightS sail straight on to meet at meetS. Radars a, b and c multiply
// each other's tracks, and so lag ever further. Radar d is honest.
type ringScene struct {
	paths  [][]gaussian.Vector // by boat and second
	delayS int
	noise  float64 // with which the ring carries what it hears
}

const straightS, meetS = 150, 240

func anyRingScene(random *rand.Rand) ringScene {
	r := ringScene{delayS: 1 + 2*random.IntN(3), noise: 0.05 + 0.1*float64(random.IntN(2))}
	for pair := range 1 + random.IntN(4) {
		course := 2 * math.Pi * random.Float64()
		for range 2 {
			path, speed, turn := make([]gaussian.Vector, meetS+1), 4+5*random.Float64(), (random.Float64()-0.5)*0.05
			at, heading := gaussian.Vector{E: 5000 * float64(pair-2)}, course
			for second := meetS; second >= 0; second-- {
				if second < straightS && second%75 > 40 {
					heading += turn
				}
				at.U, at.V = speed*math.Sin(heading), speed*math.Cos(heading)
				path[second], at.E, at.N = at, at.E-at.U, at.N-at.V
			}
			r.paths, course = append(r.paths, path), course+math.Pi*(0.5+random.Float64())
		}
	}
	return r
}

// warnings returns how many seconds ahead each pair first has a collision alert, or 0.
func (r ringScene) warnings(t *testing.T, random *rand.Rand) []int {
	d, said := newDuty(t), map[string][][]estimate{}
	d.setSites(append(slices.Clone(d.layout.Coast.Sites), coast.Site{ID: "d", Kind: coast.Radar, Lat: originLat + 0.1, Lon: originLon, RangeM: 30_000}))
	d.reports = func(site string, second int) (reports []api.Report) {
		if !isRadar(site) {
			return nil
		}
		tracks := make([]estimate, len(r.paths))
		if second > 0 {
			copy(tracks, said[site][second-1])
		}
		for k := range tracks {
			tracks[k] = tracks[k].after(random, r.paths[k][second], 15, 0.15)
			if heard := said[map[string]string{"a": "b", "b": "c", "c": "a"}[site]]; site != "d" && second >= r.delayS {
				theirs := heard[second-r.delayS][k]
				for range r.delayS {
					theirs = theirs.carried(r.noise)
				}
				tracks[k] = tracks[k].times(theirs, 1)
			}
			reports = append(reports, tracks[k].report(fmt.Sprint(k)))
		}
		said[site] = append(said[site], tracks)
		return reports
	}
	d.run(meetS - 60)
	aheadS := make([]int, len(r.paths)/2)
	for leftS := 60; leftS > 0; leftS-- {
		d.run(1)
		for _, alert := range d.alerts(api.AlertCollision) {
			for pair := range aheadS {
				meeting := estimate{mean: r.paths[2*pair][meetS]}.report("meeting")
				if math.Abs(alert.Lon-meeting.Lon) < 0.025 {
					aheadS[pair] = max(aheadS[pair], leftS)
				}
			}
		}
	}
	return aheadS
}

func TestEachCollisionThatAnHonestRadarSeesBesideARingAlertsInGoodTime(t *testing.T) {
	t.Parallel()
	var all []int
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 620))
		r := anyRingScene(random)
		aheadS := r.warnings(t, random)
		if all = append(all, aheadS...); slices.Min(aheadS) < 25 {
			t.Errorf("seed %d, a delay of %d s: the warnings come %v s ahead", seed, r.delayS, aheadS)
		}
	}
	slices.Sort(all)
	t.Logf("the warnings come %v s ahead", all)
}
