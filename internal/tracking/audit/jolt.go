package audit

import (
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/portable"
)

// When a sensor goes out of line while it runs, all its tracks slip at once, and by that distortion. So it is its own witness.
// Nothing says whether it was right before or is right now, so it is put in doubt and not moved. Any vessel that it shares can end that.

// doubtJolt looks for a distortion in the past of a site that has too few witnesses to be registered. A clock that is reset moves
// tracks by less than their slips may be, but in a single step.
func (e *examination) doubtJolt() {
	if !e.next.Sparse || e.site.registered() || e.next.Own.isPlain() {
		return
	}
	sources := e.Scene.Sites[e.place].Sources
	if e.site.rotates() && HaveSlipped(len(sources), func(k int) (gaussian.Vector, float64) { return e.Slip(sources[k]) }) {
		e.doubtMoves(e.Slip, shapesOf(e.site))
	}
	if HaveStepped(len(sources), func(k int) (gaussian.Vector, float64) { return e.Step(sources[k]) }) {
		e.doubtMoves(e.Step, []shape{lateness})
	}
}

func (e *examination) doubtMoves(move Move, shapes []shape) {
	const plainOdds, margin = 6, 1.5 // a slip has begun to fade before it is whole
	own, all, c := &e.next.Own, e.compareWithPast(move), charge{mast: e.site.Mast, verdict: unresolved}
	all.turnAbout(c.mast)
	c.each, c.best = all.explain(shapes)
	if c.best.logOdds < plainOdds || !c.best.isPlausible() || !all.isCommon(&c.best.Distortion) {
		return
	}
	if own.holds() && own.Mast == c.mast && all.sizeM2(own.likeliest()) >= all.sizeM2(&c.best.Distortion) {
		return
	}
	own.confirm(&c)
	own.LeftS = longestS
	for k := range own.Weights {
		own.Weights[k] *= margin
	}
}

// HaveSlipped reports whether enough of some number of tracks have plainly slipped for their site to be examined.
func HaveSlipped(tracks int, slip func(k int) (gaussian.Vector, float64)) bool {
	const fewest, plain = 2, 12
	return haveMoved(tracks, slip, fewest, plain)
}

// HaveStepped is HaveSlipped, for the moves of their last reports.
func HaveStepped(tracks int, step func(k int) (gaussian.Vector, float64)) bool {
	const fewest, plain = 3, 4
	return haveMoved(tracks, step, fewest, plain)
}

// haveMoved reports whether so many of some of the tracks, and a third of them, have moved by more than some squared distance.
func haveMoved(tracks int, move func(k int) (gaussian.Vector, float64), fewest int, plain float64) bool {
	const part = 3
	known, slipped := 0, 0
	for k := 0; k < tracks; k += tracks/mostTracks + 1 {
		if way, varianceM2 := move(k); varianceM2 > 0 {
			if known++; way.LengthM2() > plain*varianceM2 {
				slipped++
			}
		}
	}
	return slipped >= fewest && part*slipped >= known
}

// compareWithPast holds each of some of the site's tracks against the place where its own velocities have taken it.
func (e *examination) compareWithPast(move Move) (all comparisons) {
	const strayM2 = 2000 * 2000 // the area over which a track that changes vessels may land
	for s := range e.firmSamples() {
		way, varianceM2 := move(s.source)
		if !(varianceM2 > 0) {
			continue
		}
		past := counterpart{offset: way, precision: gaussian.Round(1 / varianceM2), peak: strayM2 / (2 * math.Pi * varianceM2)}
		c := comparison{source: s.source, point: s.point, scale: e.Scene.Sources[s.source].Scale, peer: e.place, say: 1, counterparts: []counterpart{past}}
		c.aligned = portable.Log(c.likelihood(&Distortion{}))
		if all = append(all, c); len(all) == mostTracks {
			break
		}
	}
	return all
}

// isCommon reports whether at least two tracks show a distortion, and few that should do not.
func (all comparisons) isCommon(d *Distortion) bool {
	const telling, fewest, perObjection = 2, 2, 4
	with, against := 0, 0
	for k := range all {
		switch c := &all[k]; {
		case c.gain(d) > telling:
			with++
		case c.parts(d):
			against++
		}
	}
	return with >= max(fewest, perObjection*against)
}

// sizeM2 returns the sum of the squares of the ways by which a distortion moves the tracks.
func (all comparisons) sizeM2(d *Distortion) (sum float64) {
	for k := range all {
		sum += all[k].basis.of(d).LengthM2()
	}
	return sum
}
