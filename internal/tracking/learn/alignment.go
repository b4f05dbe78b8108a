package learn

import (
	"math"

	"coastpic/internal/coast"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/integrity"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/predict"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// SetSighting sets a sighting to an estimate of a local track as it was before the audit's corrections, seen from an origin.
func SetSighting(
	now *state.Moment, s *integrity.Sighting, e *predict.Estimate, t *local.Track, site int32, broadcast bool, v *state.Vessel, origin *gaussian.Point,
) {
	d, cov := e.From(origin, e.Scale).Plus(-1, e.Corrected), e.Claimed
	if !broadcast {
		cov = cov.Plus(1, now.EchoOf(v))
	}
	if stuckS := float64(t.Slip.StuckMs) / 1000; stuckS > 0 { // even if it may be a script's
		cov = cov.Plus(stuckS*stuckS/4, gaussian.Round(t.Report.Speed2()))
	}
	described := &now.Sites[site]
	s.Site, s.Origin, s.Place, s.Scale, s.E, s.N = site, state.Origin(t, site, now), e.Point, e.Scale, d.E, d.N
	s.MovedE, s.MovedN, s.Cov, s.SharpestM2 = e.Corrected.E, e.Corrected.N, cov.Plus(1, e.OnHull), float64(t.Claims.SharpestM2)
	s.Named, s.Noisy, s.Late = t.Report.MMSI != 0, t.Report.GrowthM2() > 0, t.MayBeLateCopy(described)
	s.Relayed = t.Report.ViaAIS || t.Report.MMSI == 0 && described.Kind == coast.AIS || isFarBeyond(now, site, &e.Point, e.Scale)
	atItsWord := broadcast && !now.Monitor.Sites[site].MayBeRelay
	s.Broadcast, s.Fix, s.New, s.Independent, s.Fused = atItsWord, atItsWord && t.IsPlainlyUnfiltered(), !t.HasWandered(), described.Independent, false
}

// isFarBeyond reports whether a radar or a camera cannot have seen a point for itself, by the range that the coast file gives it.
func isFarBeyond(now *state.Moment, site int32, p *gaussian.Point, scale geo.Scale) bool {
	reachM := 2 * now.Sites[site].RangeM
	return now.Sites[site].Kind != coast.AIS && !now.Sites[site].Moving && reachM > 0 && now.SightOf(site, p, scale).LengthM2() > reachM*reachM
}

// alignmentAfter returns a site's alignment, with a sample of its tracks held against their sharpest witnesses.
func alignmentAfter(now *state.Moment, number int, vessels []state.Vessel, s *scene.Scene, sites local.Sites) integrity.Alignment {
	const mostCompared, lastingS = 24, 20 // a track's error stays much the same for that long
	const mostRepeats = 4 * mostCompared  // or all the tracks of a relay would be tried
	// Its errors drift in seconds, so no comparison holds for long.
	if now.Sites[number].Moving {
		return integrity.Alignment{}
	}
	alignment := now.Knowledge.Site(number, &now.Sites[number]).Alignment
	alignment.Age(float64(now.TimeMs-now.Knowledge.TimeMs)/1000, &now.Sites[number])
	if sites[number].Glanced {
		alignment.Hold(&now.Knowledge.Site(number, &now.Sites[number]).Alignment)
	}
	var seen [2]integrity.Sighting
	sight := func(into *integrity.Sighting, source *scene.Source) *integrity.Sighting {
		t, v := sites.TrackOf(source), &vessels[source.Group]
		e := predict.EstimateOf(now, t, int(source.Site), source.Broadcast, v, now.TimeMs)
		SetSighting(now, into, &e, t, source.Site, source.Broadcast, v, &s.Groups[source.Group].Point)
		return into
	}
	if sites[number].Partial || !sites[number].Roused && !now.IsTurnOf(int64(number)) {
		return alignment
	}
	sources, paired, parted, repeats := s.Sites[number].Sources, 0, 0, 0
	for k := 0; k < len(sources) && paired+parted < mostCompared && repeats < mostRepeats; k++ {
		own := &s.Sources[sources[(k+int(now.Knowledge.Seconds)*mostCompared)%len(sources)]]
		if own.Standing != scene.Current {
			continue
		}
		if witness := sharpestWitness(now, own, &s.Groups[own.Group], s); witness != nil {
			if ours, theirs := sight(&seen[0], own), sight(&seen[1], witness); !ours.MayRepeat(theirs) && !theirs.MayRepeat(ours) {
				alignment.Compare(&now.Monitor.Sites[number], ours, theirs, float64(state.ReviewEveryS)/lastingS)
				paired++
			} else {
				repeats++
			}
		} else if isParted(now, own, s) {
			parted++
		}
	}
	alignment.Review(paired, parted)
	return alignment
}

// isParted reports whether a source with no witness may have been parted from one by its site's offsets: some group within
// their tolerance moves like it and has a witness, but nothing from its site.
func isParted(now *state.Moment, own *scene.Source, s *scene.Scene) bool {
	const gate, mostTried = 12, 16
	within := now.Monitor.Sites[own.Site].ToleranceAt(&integrity.Sighting{Place: own.Point, Scale: own.Scale}).Plus(1, own.Cov.Position())
	tried := 0
	for g := range s.Around(&own.Point, own.Scale, math.Sqrt(gate*within.EE), math.Sqrt(gate*within.NN)) {
		if tried++; tried > mostTried {
			break
		}
		other := &s.Groups[g]
		if s.Reports(other, own.Site) || sharpestWitness(now, own, other, s) == nil {
			continue
		}
		if d := other.From(&own.Point, own.Scale); within.Plus(1, other.Cov.Position()).Distance(d.E, d.N) < gate && state.MoveAlike(d, &own.Cov, &other.Cov) {
			return true
		}
	}
	return false
}

func sharpestWitness(now *state.Moment, own *scene.Source, g *scene.Group, s *scene.Scene) (sharpest *scene.Source) {
	const mostTried = 64
	for _, i := range g.Members[:min(len(g.Members), mostTried)] {
		other := &s.Sources[i]
		sound := other.Standing == scene.Current && !other.Discredited && !other.Stuck && !now.Sites[other.Site].Moving
		if sound && (own.MMSI == 0 || other.MMSI == 0) && (sharpest == nil || other.Area < sharpest.Area) &&
			now.Monitor.ChainsApart(own.Site, own.Origin, other.Site, other.Origin) && !isFarBeyond(now, other.Site, &other.Point, other.Scale) {
			sharpest = other
		}
	}
	return sharpest
}
