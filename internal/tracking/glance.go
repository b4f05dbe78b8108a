package tracking

import (
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/nearby"
	"coastpic/internal/tracking/parallel"
	"coastpic/internal/tracking/prefetch"
	"coastpic/internal/tracking/scene"
)

// Each step takes a quick consensus of every vessel, with places and velocities apart, and holds each strand against that.
// It only decides which vessels the rules must see, so it may err towards waking them.

// glimpse is a strand at the step's time. It is taken while the strand is in the cache, and spares later stages a pass over those.
type glimpse struct {
	vessel   int32
	standing scene.Standing
	stirs    bool
	sure     bool // its site is, that it exists, and has lately measured it
	sharp    bool // as in repose
	strange  bool // it has an MMSI that is not its vessel's
	owned    bool // as in repose
	asleep   bool // as its strand is. It then has only its vessel and its share
	share    share
}

// lie is how a strand that has not ended lies to its vessel. Only the consensus needs it, so it lies apart from the glimpse.
type lie struct {
	ageMs int32
	say   float32
	// way is from where its vessel was heading: east, north, and the same of velocity.
	way           [4]float32
	cov           [3]float32 // of its place
	speedVariance float32
}

func (l *lie) place() gaussian.Plane {
	return gaussian.Plane{EE: float64(l.cov[0]), EN: float64(l.cov[1]), NN: float64(l.cov[2])}
}

// gathering sums up the glimpses of one vessel.
type gathering struct {
	info            gaussian.Plane
	way             gaussian.Vector // at first the pulls, and then the way to the consensus
	speedInfo       float64
	voices, youngMs int32
	// These are the largest variances among them, east and north.
	vaguestM2     [2]float32
	narrow        bool // only its closest neighbours are in the excerpt
	stirred, sure bool
}

// glance is one step's quick look at every vessel.
type glance struct {
	// rests means that the step may pass some vessels over. If not, the glimpses only say which vessel each strand has.
	rests      bool
	reviews    bool         // every vessel is woken, unless it sleeps
	asleep     []bool       // beside the outlines
	samples    bool         // the sites' pools may go by samples, as they do in a review too
	outlines   []outline    // the last memory's, brought up to the step's time. They become the next one's
	glimpses   [][]glimpse  // by site, and beside its strands
	lies       [][]lie      // beside the glimpses, if the step rests
	ats        [][]int32    // room for the excerpt's
	slidings   []sliding    // by site: of this second
	gatherings []gathering  // beside the outlines
	quarrels   []bool       // by site: its strands fit their vessels worse than honest ones do
	index      nearby.Index // of the outlines
	senders    nearby.Index // of those that rest, and may send another's broadcast
}

var glances scratch[glance]

func newGlance(before *Memory, now *moment) *glance {
	const newVesselsIn = 64
	g, count, seconds := glances.borrow(), len(before.outlines), float64(now.TimeMs-before.timeMs)/1000
	g.samples = now.isMostlySettled(before)
	g.reviews, g.asleep = !g.samples || now.reviewsAll(), emptied(g.asleep, count)[:count]
	g.outlines = make([]outline, count, count+count/newVesselsIn)
	g.glimpses = append(g.glimpses, make([][]glimpse, max(0, len(now.Sites)-len(g.glimpses)))...)[:len(now.Sites)]
	g.lies = append(g.lies, make([][]lie, max(0, len(now.Sites)-len(g.lies)))...)[:len(now.Sites)]
	g.slidings, g.quarrels = make([]sliding, len(now.Sites)), make([]bool, len(now.Sites))
	g.gatherings = emptied(g.gatherings, count)[:count]
	maySleep := now.mayLeaveAsleep(before)
	parallel.Each(count, 4096, func(k int) {
		g.outlines[k], g.gatherings[k] = before.outlines[k], gathering{youngMs: math.MaxInt32}
		g.outlines[k].Advance(seconds, geo.ScaleAt(g.outlines[k].Lat))
		g.asleep[k] = maySleep && g.outlines[k].sleepsAt(now.TimeMs)
	})
	if g.rests = !g.reviews || g.hasManyAsleep(); !g.rests {
		clear(g.asleep)
	}
	return g
}

func (g *glance) putAway() {
	g.outlines = nil
	glances.giveBack(g)
}

// look takes a glimpse of each of a site's strands.
func (g *glance) look(number int, s *site, now *moment) {
	const ahead = 6
	described, heardMs := &now.Sites[number], now.heardMs(s.newestMs)
	g.glimpses[number], g.slidings[number] = emptied(g.glimpses[number], len(s.strands))[:len(s.strands)], sliding{}
	if g.rests {
		g.lies[number] = emptied(g.lies[number], len(s.strands))[:len(s.strands)]
	}
	for k := range s.strands {
		t, seen := &s.strands[k], &g.glimpses[number][k]
		if g.lookAsleep(t, seen) {
			g.slidings[number].note(t.crowding)
			continue
		}
		if seen.vessel, seen.share, seen.owned, seen.asleep = t.vessel, t.share, t.owned, false; !g.rests {
			continue
		}
		if next := &s.strands[min(k+ahead, len(s.strands)-1)]; next.vessel != none {
			prefetch.Value(&g.outlines[next.vessel])
		}
		seen.standing = s.standing(t, described, heardMs)
		if seen.stirs = t.stirred || t.ended != (seen.standing == scene.Ended); t.vessel == none {
			continue
		}
		o, overdue := &g.outlines[t.vessel], !t.ended && t.isOverdue(now.TimeMs)
		seen.stirs = seen.stirs || o.sleepsAt(now.TimeMs) // but this strand does not
		// One of many radars may lose a vessel for a while, and that says nothing while another is sure of it.
		seen.stirs = seen.stirs || !t.ended && overdue != t.overdue && (!o.wellSeen || t.report.sender() != 0)
		seen.sure = !overdue && t.report.Existence >= sureFrom
		if seen.strange = t.report.MMSI != 0 && t.report.MMSI != o.mmsi; o.isSettled() {
			g.slidings[number].note(t.crowding)
		}
		if seen.standing != scene.Ended {
			seen.sharp = t.sharp
			g.lies[number][k].measure(t, o, now)
		}
	}
}

func (l *lie) measure(t *strand, from *outline, now *moment) {
	const driftM2PerS3 = 0.025
	var point gaussian.Point
	scale := now.setPoint(&point, t.report, t.timeMs, now.TimeMs)
	way, cov := point.From(&from.Point, scale), t.roughly(now.TimeMs)
	l.way = [4]float32{float32(way.E) + t.shiftM[0], float32(way.N) + t.shiftM[1], float32(way.U), float32(way.V)}
	l.cov = [3]float32{float32(cov.EE) + t.extraM2, float32(cov.EN), float32(cov.NN) + t.extraM2}
	l.ageMs, l.say = span(t.timeMs, now.TimeMs), t.say
	drift := float64(driftM2PerS3 * float64(1+l.ageMs/secondMs))
	l.speedVariance = float32(float64((t.report.Cov[gaussian.UU]+t.report.Cov[gaussian.VV])/2) + drift)
}

// gather takes the consensus of each vessel, and holds its strands against that.
func (g *glance) gather(sites siteList, now *moment) {
	for number, glimpses := range g.glimpses {
		for k := range glimpses {
			if seen := &glimpses[k]; seen.vessel != none && !seen.asleep {
				g.gatherings[seen.vessel].add(seen, &g.lies[number][k])
			}
		}
	}
	parallel.Each(len(g.outlines), 4096, func(k int) {
		if a := &g.gatherings[k]; g.asleep[k] && !a.stirred {
			a.doze(&g.outlines[k], now)
		} else {
			a.conclude(&g.outlines[k], now)
		}
	})
	parallel.Each(len(sites), 1, func(number int) { g.quarrels[number] = g.check(g.glimpses[number], g.lies[number]) })
}

func (a *gathering) add(seen *glimpse, l *lie) {
	if a.stirred = a.stirred || seen.stirs; seen.standing == scene.Ended {
		return
	}
	if a.youngMs = min(a.youngMs, l.ageMs); seen.standing == scene.Current {
		a.voices, a.sure = a.voices+1, a.sure || seen.sure
	}
	a.vaguestM2 = [2]float32{max(a.vaguestM2[0], l.cov[0]), max(a.vaguestM2[1], l.cov[2])}
	info, speedInfo := gaussian.Plane{}.Plus(float64(l.say), l.place().Inverse()), float64(l.say/l.speedVariance)
	east, north := info.Times(float64(l.way[0]), float64(l.way[1]))
	a.info, a.speedInfo = a.info.Plus(1, info), a.speedInfo+speedInfo
	a.way = a.way.Plus(1, gaussian.Vector{E: east, N: north}).Plus(speedInfo, gaussian.Vector{U: float64(l.way[2]), V: float64(l.way[3])})
}

// conclude moves an outline to its consensus. That stirs it, if it has jumped or turned, or has lost or gained many voices.
func (a *gathering) conclude(o *outline, now *moment) {
	const gate, slackMps = 9, 0.3
	east, north := a.info.Inverse().Times(a.way.E, a.way.N)
	if a.way = (gaussian.Vector{E: east, N: north, U: a.way.U / a.speedInfo, V: a.way.V / a.speedInfo}); !isFinite(a.way.LengthM2() + a.way.U + a.way.V) {
		a.way, a.stirred = gaussian.Vector{}, true
		return
	}
	o.Move(a.way, geo.ScaleAt(o.Lat))
	o.heardMs = now.TimeMs - int64(a.youngMs)
	turn := gaussian.Vector{E: o.Ve - float64(o.course[0]), N: o.Vn - float64(o.course[1])}
	turned := turn.LengthM2() > gate*(float64(o.speedVariance)+slackMps*slackMps)
	jumped := !(o.place().Distance(east, north) < gate)
	a.stirred = a.stirred || !a.sure || turned || jumped || 4*min(a.voices, o.voices) < 3*max(a.voices, o.voices)
}

// check stirs those of a site's strands that fit their vessels badly, and reports whether too many fit poorly.
func (g *glance) check(glimpses []glimpse, lies []lie) bool {
	// These are squared distances. The third is for a strand that would draw the track far with it.
	const gate, speedGate, fewGate, honestMean = 9, 12, 3, 2
	const fewest, sigmas = 3, 2
	sum, count := 0.0, 0.0
	for k := range glimpses {
		seen, l := &glimpses[k], &lies[k]
		if seen.vessel == none || seen.standing != scene.Current {
			continue
		}
		a, o := &g.gatherings[seen.vessel], &g.outlines[seen.vessel]
		if a.voices < 2 {
			continue
		}
		d := gaussian.Vector{E: float64(l.way[0]), N: float64(l.way[1]), U: float64(l.way[2]), V: float64(l.way[3])}.Plus(-1, a.way)
		misfit := l.place().Plus(1, o.place()).Distance(d.E, d.N)
		turned := gaussian.Vector{E: d.U, N: d.V}.LengthM2() > speedGate*float64(l.speedVariance+o.speedVariance)
		if turned || !(misfit < gate) {
			seen.stirs, misfit = true, gate
		} else if misfit > fewGate && (seen.sharp || !o.wellSeen) {
			seen.stirs = true
		}
		sum, count = sum+misfit, count+1
	}
	return count >= fewest && sum > honestMean*(count+float64(sigmas*math.Sqrt(count)))
}
