package audit

import (
	"math"
	"slices"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/portable"
	"coastpic/internal/tracking/scene"
)

// sample is one of the site's sources, uncorrected, and what other feeds say of its vessel.
type sample struct {
	source int32
	point  gaussian.Point
	cov    gaussian.Matrix
	found  bool    // it has a reference
	weight float64 // in the site's spread
	reference
}

type reference struct {
	group     int32
	witnesses int
	offset    gaussian.Vector // of the sample from it
	cov       gaussian.Matrix
}

const (
	samplesPerSecond = 48
	// A site that may be overconfident is sampled this many times as much, to find out soon.
	closerLook   = 4
	maxWitnesses = 16
	// Variances that are allowed between any two sensors, which see different parts of a vessel.
	slackM2, slackSpeed2 = 2, 0.02
)

// sample takes some of the site's current sources, different ones each second.
func (e *examination) sample() {
	e.reliance = make([]float64, len(e.Sites))
	sources := e.Scene.Sites[e.place].Sources
	wanted := samplesPerSecond
	if e.site.Inflation == 0 && e.site.Evidence > 0 && e.site.Spread.ratio(0) > 1 {
		wanted *= closerLook
	}
	stride := len(sources)/wanted + 1
	e.samples = make([]sample, 0, min(wanted, len(sources)))
	for k := int(uint64(e.TimeMs/1000) % uint64(stride)); k < len(sources); k += stride {
		i := sources[k]
		if source := &e.Scene.Sources[i]; source.Standing == scene.Current {
			s := sample{source: i}
			s.point, s.cov = e.Uncorrected(i)
			s.reference, s.found = e.refer(&s, e.Host(source.Group), e.reliance)
			e.samples = append(e.samples, s)
		}
	}
}

type witness struct {
	source, site int32
	broadcast    bool
	area         float64
}

// refer combines what the other feeds in a group say. No witness is taken to be sharper than the
// middle one, or the most overconfident would be the reference; and a feed's copies share one vote.
// It adds each site's share of the vote to reliance, unless that is nil.
func (e *examination) refer(s *sample, g int32, reliance []float64) (reference, bool) {
	var store [maxWitnesses]witness
	witnesses := e.witnesses(store[:0], g)
	if len(witnesses) == 0 {
		return reference{}, false
	}
	claimed := math.Sqrt(s.cov.PositionDet())
	witnesses, middle := withoutRivals(e.withoutKin(witnesses, &e.Scene.Sources[s.source], claimed), claimed)

	var info gaussian.Matrix
	var pull gaussian.Vector
	var votes [maxWitnesses]float64
	total, level, scale := 0.0, 0.0, e.Scene.Sources[s.source].Scale
	for k, w := range witnesses {
		source := &e.Scene.Sources[w.source]
		tempering := min(1, w.area/middle)
		weight := tempering / e.copiesAmong(source, witnesses)
		pull = pull.Plus(weight, source.Info.Times(s.point.From(&source.Point, scale)))
		info.AddScaled(weight, &source.Info)
		votes[k] = weight / w.area
		total += votes[k]
		level += float64(votes[k] * tempering * e.Sites[source.Site].level())
	}
	for k, w := range witnesses {
		if reliance != nil {
			reliance[w.site] += votes[k] / total
		}
	}
	r := reference{group: g, witnesses: len(witnesses)}
	r.cov.SetInverse(&info)
	r.offset = r.cov.Times(pull)
	r.cov.Scale(level / total)
	r.cov.AddRound(slackM2, slackSpeed2)
	r.cov.AddPosition(e.Scene.Groups[g].Spread)
	return r, true
}

// withoutKin leaves out the witnesses that a claim of some area may have been made from, if there are
// others. They share its error, and so would hide it.
func (e *examination) withoutKin(witnesses []witness, own *scene.Source, claimed float64) []witness {
	const aboutAsSharp = 1.5
	isKin := func(w witness) bool {
		return claimed < aboutAsSharp*w.area && (own.MMSI != 0 && w.broadcast || e.Scene.Likeness.Relate(e.place, w.site))
	}
	if slices.ContainsFunc(witnesses, func(w witness) bool { return !isKin(w) }) {
		return slices.DeleteFunc(witnesses, isKin)
	}
	return witnesses
}

// withoutRivals returns the witnesses that can check a claim of some area, and the middle one's area.
// Relays in a loop all claim to be far sharper than the ordinary sensors, and by their own claims do
// not look alike; so a claim of that kind is checked against the ordinary sensors alone.
func withoutRivals(witnesses []witness, claimed float64) (kept []witness, middle float64) {
	const farSharper = 3
	// They are in order of source, and so few that this is the fastest way to sort them.
	for i, w := range witnesses {
		for ; i > 0 && witnesses[i-1].area > w.area; i-- {
			witnesses[i] = witnesses[i-1]
		}
		witnesses[i] = w
	}
	sharp := witnesses[2*(len(witnesses)-1)/3].area / farSharper
	for claimed < sharp && witnesses[0].area < sharp {
		witnesses = witnesses[1:]
	}
	return witnesses, witnesses[(len(witnesses)-1)/2].area
}

func (e *examination) witnesses(list []witness, g int32) []witness {
	for _, i := range e.Scene.Groups[g].Members {
		if source := &e.Scene.Sources[i]; source.Standing == scene.Current && !e.sharing[source.Site] && len(list) < cap(list) {
			list = append(list, witness{i, source.Site, source.Broadcast, source.Area})
		}
	}
	return list
}

// copiesAmong counts the witnesses that have a source's feed, itself included.
func (e *examination) copiesAmong(source *scene.Source, witnesses []witness) float64 {
	copies := 0
	for _, w := range witnesses {
		if e.Scene.Likeness.Share(source.Site, w.site) || source.Broadcast && w.broadcast {
			copies++
		}
	}
	return float64(copies)
}

// measureQuarrel keeps the samples that have a reference, and measures how far they are from it under
// the site's present correction. The measure grows as a logarithm, so that no few vessels decide it.
func (e *examination) measureQuarrel() {
	e.samples = slices.DeleteFunc(e.samples, func(s sample) bool { return !s.found })
	for k := range e.samples {
		s := &e.samples[k]
		source := &e.Scene.Sources[s.source]
		d, sum := source.From(&s.point, source.Scale), source.Cov
		d = d.Plus(1, s.offset)
		sum.AddScaled(1, &s.reference.cov)
		distance, _ := sum.Distance(d)
		e.quarrel += portable.Log(1+float64(distance/4)) / float64(len(e.samples))
	}
}
