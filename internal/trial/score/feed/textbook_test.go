package feed

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/trial/score"
	"coastpic/internal/trial/simulate"
	"coastpic/internal/trial/truth"
)

func TestTextbookSites(t *testing.T) {
	for name, b := range map[string]*textbook{
		"few vessels, slow errors": {vessels: 50, sites: 10, seconds: 120, sideM: 5000, rangeSigmaM: 15, memory: 0.97},
		"white errors":             {vessels: 200, sites: 10, seconds: 50, sideM: 4500, rangeSigmaM: 15},
		"three vague sites":        {vessels: 200, sites: 3, seconds: 60, sideM: 4500, rangeSigmaM: 25, memory: 0.9},
		"one twice too sure":       {vessels: 200, sites: 10, seconds: 50, sideM: 4500, rangeSigmaM: 15, memory: 0.9, understated: 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, miss := range must(Simulated(t.Context(), b.start(1), score.Options{}, func() {})).Misses() {
				t.Errorf("%s: %s is %.4g, against a limit of %g", miss.Revision, miss.Name, miss.Value, miss.Limit)
			}
		})
	}
}

// No vessel broadcasts, and none has a third feed.
func TestTwoRadarsLearnThatTheirVesselsArePoints(t *testing.T) {
	for seed := range uint64(4) {
		b := &textbook{vessels: 150, sites: 2, seconds: 180, sideM: 10_000, rangeSigmaM: 10, memory: 0.95}
		timeline := must(Simulated(t.Context(), b.start(seed), score.Options{SkipFinals: true}, func() {})).Revisions[0].Timeline
		if late := timeline[b.seconds-10]; !(late.Service.AreaM2 <= 1.3*late.Oracle.AreaM2) {
			t.Errorf("seed %d: the area is still %.2f times the oracle's", seed, late.Service.AreaM2/late.Oracle.AreaM2)
		}
	}
}

// A third site passes on the mean of both radars, and so is like either.
func TestARelayOfBothRadarsDoesNotHideThatTheirVesselsArePoints(t *testing.T) {
	b := &textbook{vessels: 150, sites: 3, seconds: 180, sideM: 10_000, rangeSigmaM: 10, memory: 0.95, lastRelays: true}
	timeline := must(Simulated(t.Context(), b.start(1), score.Options{SkipFinals: true}, func() {})).Revisions[0].Timeline
	if late := timeline[b.seconds-10]; !(late.Service.AreaM2 <= 1.5*late.Oracle.AreaM2) {
		t.Errorf("the area is still %.2f times the oracle's", late.Service.AreaM2/late.Oracle.AreaM2)
	}
}

// textbook is a coast with no trackers: each report is the truth plus an error that has exactly the
// covariance stated. The simulator's sites are a little timid and err together in turns, which would
// hide a service that relied on either.
type textbook struct {
	vessels, sites, seconds int
	sideM, rangeSigmaM      float64
	memory                  float64 // the correlation of an error with the one a second before
	understated             float64 // by the first site, if not 0
	lastRelays              bool    // the last site's errors are the mean of the first two's, and all look from one side

	random  *rand.Rand
	plan    coast.Coast
	run     truth.Run
	fleet   []textbookVessel
	pending []api.Arrival
	second  int
}

type textbookVessel struct {
	east, north, ve, vn float64
	errors              [][4]float64 // for each site, in sigmas
}

const textbookStartMs, textbookLat = 1_800_000_000_000, 35.0

func (b *textbook) start(seed uint64) *textbook {
	b.random = rand.New(rand.NewPCG(seed, 0))
	b.plan.Bounds, b.run.StartMs = coast.Bounds{West: -1, South: textbookLat - 1, East: 1, North: textbookLat + 1}, textbookStartMs
	for i := range b.sites {
		sin, cos := math.Sincos(2 * math.Pi * float64(i) / float64(b.sites))
		lat, lon := textbookPlace(b.sideM*sin, b.sideM*cos)
		b.plan.Sites = append(b.plan.Sites, coast.Site{ID: fmt.Sprintf("s%02d", i), Kind: coast.Radar, Lat: lat, Lon: lon, RangeM: 2 * b.sideM})
		b.run.Sites = append(b.run.Sites, truth.Site{ID: b.plan.Sites[i].ID})
	}
	if b.understated > 0 {
		b.run.Sites[0].Faults = []truth.Fault{{Kind: truth.Understated, Size: b.understated, FromMs: textbookStartMs}}
	}
	for range b.vessels {
		v := textbookVessel{b.sideM * (b.random.Float64() - 0.5), b.sideM * (b.random.Float64() - 0.5), 4 * b.random.NormFloat64(), b.random.NormFloat64(), make([][4]float64, b.sites)}
		b.wander(&v, 0)
		b.fleet = append(b.fleet, v)
	}
	return b
}

func textbookPlace(east, north float64) (lat, lon float64) {
	scale := geo.ScaleAt(textbookLat)
	return textbookLat + north/scale.NorthM, east / scale.EastM
}

func (b *textbook) wander(v *textbookVessel, memory float64) {
	for site := range v.errors {
		for k, before := range v.errors[site] {
			v.errors[site][k] = memory*before + math.Sqrt(1-memory*memory)*b.random.NormFloat64()
		}
	}
	for k := 0; b.lastRelays && k < len(v.errors[0]); k++ {
		v.errors[b.sites-1][k] = (v.errors[0][k] + v.errors[1][k]) / 2
	}
}

func (b *textbook) Coast() coast.Coast { return b.plan }
func (b *textbook) Truth() truth.Run   { return b.run }

func (b *textbook) Next() (*simulate.Step, bool) {
	if b.second++; b.second > b.seconds && len(b.pending) == 0 {
		return nil, false
	}
	step := &simulate.Step{Truth: truth.Second{TimeMs: textbookStartMs + 1000*int64(b.second)}}
	for i := range b.fleet {
		v := &b.fleet[i]
		v.ve, v.vn = v.ve+0.1*b.random.NormFloat64(), v.vn+0.1*b.random.NormFloat64()
		v.east, v.north = v.east+v.ve, v.north+v.vn
		b.wander(v, b.memory)
		lat, lon := textbookPlace(v.east, v.north)
		step.Truth.Vessels = append(step.Truth.Vessels, truth.Vessel{ID: int32(i), Lat: lat, Lon: lon, Ve: v.ve, Vn: v.vn, Strata: truth.Dark | truth.InStrait})
	}
	for site := 0; site < b.sites && b.second <= b.seconds; site++ {
		b.scan(site, &step.Truth)
	}
	slices.SortStableFunc(b.pending, func(x, y api.Arrival) int { return cmp.Compare(x.ReceivedMs, y.ReceivedMs) })
	for len(b.pending) > 0 && b.pending[0].ReceivedMs <= step.Truth.TimeMs {
		step.Arrivals, b.pending = append(step.Arrivals, b.pending[0]), b.pending[1:]
	}
	return step, true
}

// scan makes a site's scan, a little before the second. Its ellipses are twice as long across the line of sight.
func (b *textbook) scan(site int, second *truth.Second) {
	const speedSigma = 0.5
	earlyS := float64(site) / float64(b.sites)
	scan := api.Scan{Site: b.plan.Sites[site].ID, TimeMs: second.TimeMs - int64(1000*earlyS)}
	record := truth.Scan{Site: scan.Site, TimeMs: scan.TimeMs}
	sin, cos := math.Sincos(2 * math.Pi * float64(site) / float64(b.sites))
	along, across := b.rangeSigmaM*(1+float64(site%3)/2), b.rangeSigmaM*(2+float64(site%3))
	if b.lastRelays {
		sin, cos, along, across = 0, 1, b.rangeSigmaM, b.rangeSigmaM
	}
	claim := 1.0
	if site == 0 && b.understated > 0 {
		claim = 1 / b.understated
	}
	for i, v := range b.fleet {
		e := v.errors[site]
		report := api.Report{Label: strconv.Itoa((i*7919 + site*104_729) % 1_000_003), Existence: 0.95}
		report.Lat, report.Lon = textbookPlace(v.east-earlyS*v.ve+along*e[0]*sin+across*e[1]*cos, v.north-earlyS*v.vn+along*e[0]*cos-across*e[1]*sin)
		report.Ve, report.Vn = v.ve+speedSigma*e[2], v.vn+speedSigma*e[3]
		a, c, speed := claim*along*along, claim*across*across, claim*speedSigma*speedSigma
		report.Cov = [10]float64{0: a*sin*sin + c*cos*cos, 1: (a - c) * sin * cos, 4: a*cos*cos + c*sin*sin, 7: speed, 9: speed}
		scan.Tracks, record.Origins = append(scan.Tracks, report), append(record.Origins, truth.Origin{Label: report.Label, Vessel: int32(i)})
	}
	second.Scans = append(second.Scans, record)
	b.pending = append(b.pending, api.Arrival{ReceivedMs: scan.TimeMs + 50 + int64(site*site*350%8000), Scan: scan})
}
