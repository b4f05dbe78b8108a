package draw

import (
	"math"

	"coastpic/internal/tracking/doubt"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/integrity"
	"coastpic/internal/tracking/portable"
	"coastpic/internal/tracking/predict"
	"coastpic/internal/tracking/scratch"
	"coastpic/internal/tracking/state"
)

// verdictAt returns what the sightings vouch for, of a track that is drawn at some way from their origin.
func (f *fuser) verdictAt(v *state.Vessel, drawn *gaussian.Point, way gaussian.Vector) integrity.Verdict {
	for k := range f.sightings {
		f.sightings[k].E -= way.E
		f.sightings[k].N -= way.N
	}
	most := max(2, int(math.Round(v.Feeds))) // a chain of relays has ends that seem unrelated
	if isUnconfirmed(v) {
		most = 1
	}
	verdict := f.judge.Verdict(f.now.Monitor, f.sightings, most)
	if verdict.Loose && f.sightSpares(v, drawn) {
		verdict = f.judge.Verdict(f.now.Monitor, f.sightings, most)
	}
	if verdict.Witnesses <= 2 && scratch.HasAny(f.sightings, f.isMovedOntoOnlyPeer) || f.restsOnDragged() {
		verdict.Witnesses, verdict.Unchecked = 1, true
	}
	return verdict
}

// sightSpares adds the sightings of a vessel's spares, and reports whether it has any. One may be a witness, or the original of the rest.
func (f *fuser) sightSpares(v *state.Vessel, drawn *gaussian.Point) (found bool) {
	for k := range f.inputs {
		if in := &f.inputs[k]; in.spare {
			predict.SetEstimate(f.now, &in.estimate, in.Track, int(in.Site), in.broadcast, v, f.timeMs)
			f.sight(in, v, drawn, true)
			found = true
		}
	}
	return found
}

// toClaimedPlaceM returns the radius that holds a vessel where it says it is, if its track is drawn on the echoes that its broadcast
// has slowly left. A lie that creeps away gives the same reports as an unseen yacht that overtakes a dark boat.
func (f *fuser) toClaimedPlaceM(v *state.Vessel, drawn *gaussian.Point) (radiusM float64) {
	for k := range f.inputs {
		switch in := &f.inputs[k]; {
		case !in.broadcast || in.Report.MMSI != v.MMSI:
		case !in.Guest:
			return 0
		case !in.Leap.IsPlain():
			e := &in.estimate
			d := e.From(drawn, e.Scale)
			radiusM = max(radiusM, integrity.Radius(d.E, d.N, e.Cov.Position()))
		}
	}
	return radiusM
}

// wayToSlowFix returns dd' for the way from a track to the nearest of its slow fixes, if echoes have drawn it clear of that. They may
// be a passer-by's. A fix that is further off is left to the bound, or the track would be too wide to foresee a collision.
func (f *fuser) wayToSlowFix(v *state.Vessel, drawn *gaussian.Point) gaussian.Plane {
	const clearM, farM = 20, 300
	if v.MMSI == 0 {
		return gaussian.Plane{}
	}
	var way gaussian.Vector
	leastM2 := float64(farM * farM)
	for k := range f.inputs {
		if in := &f.inputs[k]; in.broadcast && !in.spare && in.Report.MMSI == v.MMSI && in.Report.IsStill() && !in.Leap.IsPlain() {
			if d := in.estimate.From(drawn, in.estimate.Scale); d.LengthM2() < leastM2 {
				way, leastM2 = d, d.LengthM2()
			}
		}
	}
	return gaussian.Plane{}.Plus(doubt.EitherWay*portable.Ramp(math.Sqrt(way.LengthM2())-float64(v.Hull.LengthM/2), clearM/2, clearM), gaussian.Outer(way.E, way.N))
}

// isMovedOntoOnlyPeer reports whether a sighting's site was aligned with one other feed. Nothing has checked that one, and both may be out.
func (f *fuser) isMovedOntoOnlyPeer(s *integrity.Sighting) bool {
	if !s.Fused || s.MovedE == 0 && s.MovedN == 0 {
		return false
	}
	record := &f.now.Knowledge.Site(int(s.Site), &f.now.Sites[s.Site]).Record
	return record.IsContested() || record.IsRegisteredOnOneWord() || record.MayBeFramed()
}

// isDrawnWithoutEchoes reports whether all of a broadcast's echoes fit it so badly that they are listed apart. They then bear nothing out.
func (f *fuser) isDrawnWithoutEchoes(v *state.Vessel) bool {
	return v.LacksEchoes && !v.Dark && !scratch.HasAny(f.sightings, func(s *integrity.Sighting) bool { return !s.Named })
}
