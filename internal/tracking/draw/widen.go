package draw

import (
	"cmp"
	"math"

	"coastpic/internal/tracking/doubt"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/portable"
	"coastpic/internal/tracking/predict"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// widen adds the errors that only fusion allows for, since association would follow them to a neighbour.
func (f *fuser) widen(e *predict.Estimate, in *input, v *state.Vessel) {
	e.Cov.AddPosition(e.Doubt)
	widenForWeaving(v, e, f.timeMs-in.TimeMs)
	if in.Report.Sender() != 0 {
		in.WidenForTurnBetweenFixes(&e.Cov, f.timeMs)
	}
	f.widenForPast(e, in)
}

// widenForPast adds what a local track's own past, and its site's, say against its claim.
func (f *fuser) widenForPast(e *predict.Estimate, in *input) {
	site, inflation := &f.memory.Sites[in.Site], max(1, e.Inflation)
	ordinary := f.isOrdinaryFix(in)
	if ordinary {
		inflation = max(inflation, e.Widened)
	}
	if factor := max(understatementOf(f.now, in.Track, int(in.Site), site), site.Sluggishness.Jumpiness(in.Track)); factor > inflation {
		e.Cov.AddScaled(factor-inflation, (*gaussian.Matrix)(&in.Report.Cov))
	}
	in.WidenForSticking(&e.Cov, site)
	in.WidenForIdling(&e.Cov)
	in.Report.AddLag(&e.Cov, in.lagM2)
	if floor := f.now.Floors[in.Site]; floor > 0 && !ordinary {
		(floor - f.now.JoiningFloor(int(in.Site))).Widen(&e.Cov, float64(max(0, f.timeMs-in.TimeMs))/1000)
		in.WidenForSlipping(&e.Cov, floor, f.timeMs, site.Origin.Scripted)
	}
}

// witness is an input that would not lag with another's loop: it is a bare fix, or it follows its echoes. The latter speaks only of an unrelated site's.
type witness struct{ *input }

// sharpest is the least variance that any site claims of a vessel, and the least that any other site does.
type sharpest struct {
	site              int32
	firstM2, secondM2 float64
}

// isEchoed reports whether another site claims about as much as an input does, or more. Sites that blend each other's tracks
// may differ further, since each is at its sharpest just after its own look.
func (s sharpest) isEchoed(in *input, blending float64) bool {
	about := 2 + float64(4*blending)
	if in.Site == s.site {
		return s.secondM2 < about*in.Report.ClaimedM2()
	}
	return true
}

// lagM2 returns the variance by which an input may be behind its vessel, by its own past and its site's.
func (f *fuser) lagM2(in *input, echoed bool) float64 {
	traits := &f.traits[in.Site]
	site := traits.Site
	if site.Origin.Scripted && site.Slippage.Distrust == 0 && traits.UsualLag == 0 || f.isOrdinaryFix(in) {
		return 0
	}
	filtering := traits.Filtering
	if in.Report.MMSI != 0 && !in.bareFix { // its site's corrections count only on tracks with no MMSI
		filtering = max(filtering, in.Report.Filtering())
	}
	return in.OwnLagM2(local.Suspicions{
		Distrust: traits.Distrust, Probation: site.ProbationOf(in.Track), Filtering: filtering,
		Multiplying: max(traits.Multiplying, traits.Distrust),
		Echoed:      echoed, HasKin: in.Claims.StiffM2 > 0 && f.hasKin(in),
		Site: traits, Sources: len(f.inputs), YoungLagM2: f.youngLagM2(in),
	}, func() float64 { return f.witnessedLagM2(in) })
}

// witnessedLagM2 returns the variance by which an input may be further out than it claims, given its way from its best witness and how vague that is.
// Without a witness it is infinite.
func (f *fuser) witnessedLagM2(in *input) float64 {
	const besideEcho, besideFix = 3, 5 // times its claim, which pass. An echo's own error can hide a lag.
	if len(f.witnesses) == 0 {
		f.findWitnesses()
	}
	leastM2, lagging, claimedM2 := math.Inf(1), f.traits[in.Site].Lagging, in.Report.ClaimedM2()
	for _, other := range f.witnesses {
		follows := lagging*f.traits[other.Site].DoubtOfFollowing > 0.5
		if !other.bareFix && (follows || f.now.Knowledge.Likeness.Relate(in.Site, other.Site)) {
			continue
		}
		usual := float64(besideEcho)
		if other.broadcast {
			usual = besideFix
		}
		leastM2 = min(leastM2, in.estimate.From(&other.estimate.Point, in.estimate.Scale).LengthM2()+other.vagueM2-float64(usual*claimedM2))
	}
	return max(0, leastM2)
}

func (f *fuser) findWitnesses() {
	for k := range f.inputs {
		in := &f.inputs[k]
		if in.Guest || in.Astray || in.spare {
			continue
		}
		of := &f.traits[in.Site] // a young loop's members are still lively, and not yet known to be related
		if in.bareFix || of.Site.Sluggishness.IsLively() && of.UsualLag == 0 && f.youngLagM2(in) < in.Report.ClaimedM2() {
			f.witnesses = append(f.witnesses, witness{in})
		}
	}
}

// hasKin reports whether another of the vessel's inputs comes from a site that may pass on this one's tracks, or the other way round.
func (f *fuser) hasKin(in *input) bool {
	for k := range f.inputs {
		if other := f.inputs[k].Site; other != in.Site && f.now.Knowledge.Likeness.Relate(in.Site, other) {
			return true
		}
	}
	return false
}

func sharpestOf(inputs []input) sharpest {
	s := sharpest{scene.None, math.Inf(1), math.Inf(1)}
	for k := range inputs {
		switch claimedM2 := inputs[k].Report.ClaimedM2(); {
		case inputs[k].Site == s.site:
			s.firstM2 = min(s.firstM2, claimedM2)
		case claimedM2 < s.firstM2:
			s = sharpest{inputs[k].Site, claimedM2, s.firstM2}
		default:
			s.secondM2 = min(s.secondM2, claimedM2)
		}
	}
	return s
}

// discountForMixing widens a mixed input's velocity, and returns the share of its worth that is left beside the vessel's clearest.
// Otherwise the tracks of two neighbours would each be made of both, and be drawn together.
func (f *fuser) discountForMixing(e *predict.Estimate, in *input) float64 {
	if in.Mixing == 0 {
		return 1
	}
	least := in.Mixing
	for k := range f.inputs {
		if other := &f.inputs[k]; !other.Guest && !other.Astray && other.standing == scene.Current {
			least = min(least, other.Mixing)
		}
	}
	scene.AllowForSliding(&e.Cov, (*gaussian.Matrix)(&in.Report.Cov).Position(), in.Mixing)
	return float64((1 + least) / (1 + in.Mixing))
}

// doubtOfSeduced returns what to add to an input that may be seduced, and is fused for want of a better. It reaches the vessel
// that it left. If its site drags tracks it may have left any, as far as other feeds miss this one.
func (f *fuser) doubtOfSeduced(in *input, v *state.Vessel) gaussian.Plane {
	spread := gaussian.Plane{}.Plus(doubt.EitherWay, gaussian.Outer(float64(in.BackM[0]), float64(in.BackM[1])))
	if f.mayBeDragged(in) {
		return spread.Plus(v.ShareUnseen(), gaussian.Round(state.DraggedFarM*state.DraggedFarM))
	}
	return spread
}

func (f *fuser) mayBeDragged(in *input) bool {
	return in.Astray && !in.broadcast && f.memory.Sites[in.Site].Drags(f.now.TimeMs)
}

// restsOnDragged reports whether a track has had to fuse an input that may be dragged.
func (f *fuser) restsOnDragged() bool {
	for k := range f.inputs {
		if in := &f.inputs[k]; in.fused != scene.None && f.mayBeDragged(in) {
			return true
		}
	}
	return false
}

// understatementOf returns the factor by which a local track is taken to understate, or 0. A satellite fix's error lasts, so its corrections
// show only a part of it. Once a site has been caught, or claims far less than is believed of it, its fixes are taken for ordinary ones.
func understatementOf(now *state.Moment, t *local.Track, number int, s *local.Site) float64 {
	const most = 100
	freshM2 := min(t.Report.ClaimedM2(), cmp.Or(float64(t.Claims.SharpestM2), math.Inf(1)))
	if t.Report.MMSI == 0 || freshM2 >= local.FixM*local.FixM {
		return s.Surprise.Factor
	}
	if s.Surprise.Factor == 0 && 2*freshM2 >= now.Knowledge.Site(number, &now.Sites[number]).Record.SharpestM2 {
		return 0
	}
	return max(s.Surprise.Factor, min(most, local.FixM*local.FixM/freshM2))
}

// isOrdinaryFix reports whether all that is held against an input is explained by its being a satellite fix that understates. It is then scaled
// once, by the most that any check asks, and has no lag. A loop filters its tracks, claims less than any fix can, or slips by more.
func (f *fuser) isOrdinaryFix(in *input) bool {
	const sharpestM, widestFloorM = 1.5, 2 * local.FixM
	return in.broadcast && !in.Claims.Filtered && in.Claims.SharpestM2 >= sharpestM*sharpestM &&
		f.now.Floors[in.Site] <= widestFloorM*widestFloorM && f.traits[in.Site].Filtering == 0 && in.bareFix
}

func latestSpeed2(c *state.Latest) float64 { return gaussian.Vector{E: c.Ve, N: c.Vn}.LengthM2() }

// widenForWeaving adds to an estimate of some age the turns that a vessel which weaves goes on making. Its newest velocity is then
// far from its mean one, and the white acceleration that would take it so far in the time that the mean spans is added.
func widenForWeaving(v *state.Vessel, e *predict.Estimate, ageMs int64) {
	if ageMs <= 0 {
		return
	}
	if weaving := v.Weaving(); weaving.EE > 0 {
		var added gaussian.Matrix
		added.Predict(float64(ageMs)/1000, weaving)
		e.Cov.AddScaled(1, &added)
	}
}

// lagInTurns returns how far the radars' trackers may all trail a very fast craft that weaves, since its turns are harder than they allow for.
func lagInTurns(v *state.Vessel) gaussian.Plane {
	const fastMps, lagS = 20, 10
	if v.Precision == 0 || v.Latest.Variance == 0 {
		return gaussian.Plane{}
	}
	// A tracker cuts the corners, and so understates the speed in a turn.
	fastness := min(1, (latestSpeed2(&v.Latest)+v.Swing().LengthM2())/(fastMps*fastMps))
	return gaussian.Round(fastness * fastness * fastness * lagS * lagS * v.Swing().LengthM2())
}

// youngLagM2 returns that lag's variance for an input. An honest blend claims little more than its best source, so a site
// with many tracks is doubted only where no plain filter or fix of the vessel claims about as much.
func (f *fuser) youngLagM2(in *input) float64 {
	const crossed, beyond = 2, 4 // ellipses that cross have an intersection of about half their area
	site := &f.traits[in.Site]
	lag := site.YoungLag
	if lag <= 0 {
		return 0
	}
	if f.unblendedM2 == 0 {
		f.unblendedM2 = f.leastUnblendedM2()
	}
	unexplained := max(site.MayHideLoop, portable.Ramp(f.unblendedM2/in.Report.AreaM2(), crossed, beyond))
	return unexplained * lag * in.Report.Filtering() * in.Report.ClaimedM2()
}

// leastUnblendedM2 returns the least area that is claimed by an input which is no blend. It is infinite if there is none.
func (f *fuser) leastUnblendedM2() float64 {
	leastM2 := math.Inf(1)
	for k := range f.inputs {
		in := &f.inputs[k]
		if of := &f.traits[in.Site]; !in.Guest && (of.Site.Surprise.All.Count > 0 && of.MayBlend == 0 || in.bareFix) {
			leastM2 = min(leastM2, in.Report.AreaM2())
		}
	}
	return leastM2
}
