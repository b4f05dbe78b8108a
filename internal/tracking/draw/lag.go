package draw

import (
	"slices"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/portable"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// A site that takes a loop's tracks for its echoes lags with the loop. Its own past does not show that: its filter has smoothed the slip away,
// and its noise can be just what it states. Nor does its lying apart from the loop, which any noise or delay brings about.
// But the loop slowly follows its own echoes, so a sensor of the vessel itself lies on the side to which the loop slips, and a follower does not.
// So a site takes on the lag of any track of its vessel, unless it leads so.

// doubtOfLead returns how far, from 0 to 1, the site may only be following.
func doubtOfLead(l *state.Lead) float64 {
	const few, level, leading = 5, 0.15, 0.3
	return portable.Ramp(min(l.Cosines/(l.Count+few), l.Lately), leading, level)
}

// doubtOfFollowing returns how far, from 0 to 1, an input may be made from another site's track.
func (f *fuser) doubtOfFollowing(in *input) float64 {
	if in.bareFix {
		return 0
	}
	return f.traits[in.Site].DoubtOfFollowing
}

// leastDoubtOfPlace allows for a site that has just begun to follow, and goes on seeming to lead for some seconds. Only the coast file
// rules that out. So this doubt never ends, and must spare the velocity: with that wide too, no collision is foreseen in time.
func (f *fuser) leastDoubtOfPlace(in *input) float64 {
	const least = 0.02
	if in.bareFix || f.now.Sites[in.Site].Independent {
		return 0
	}
	return least
}

// loopAmongInputs is what a vessel's inputs say of a loop.
type loopAmongInputs struct {
	lagM2 float64
	worst int32 // the site with that lag
	// mayBeAll means that several sites lag, and that no two others seem to be separate sensors. Else one wrong site could blur what sound ones see.
	mayBeAll bool
}

func (f *fuser) findLoop() (l loopAmongInputs) {
	for k := range f.inputs {
		if in := &f.inputs[k]; in.lagM2 > l.lagM2 {
			if lagM2 := in.lagM2 * f.traits[in.Site].Lagging; lagM2 > l.lagM2 {
				l.lagM2, l.worst = lagM2, in.Site
			}
		}
	}
	outsider := int32(scene.None)
	for k := 0; k < len(f.inputs) && l.lagM2 > 0; k++ {
		switch in, site := &f.inputs[k], &f.memory.Sites[f.inputs[k].Site]; {
		case in.Guest:
		case f.traits[in.Site].Lagging > 0:
			l.mayBeAll = l.mayBeAll || in.Site != l.worst
		case in.Astray, site.Sluggishness.IsSmooth():
		case outsider == scene.None:
			outsider = in.Site
		case !f.now.Knowledge.Likeness.Relate(outsider, in.Site):
			l.mayBeAll = false
			return l
		}
	}
	return l
}

// shareLag gives each of a loop's members at least the lag of the middle one. They hold much the same track, and each one's lag is
// only an estimate, so the weight would otherwise go to whichever happens to be doubted least.
// On few vessels the middle one may be lucky too, so each also gets a share of the worst.
func (f *fuser) shareLag(sharpestM2 float64) {
	const about, plain, most, ofWorst = 9, 4, 16, 0.3
	isMember := func(in *input) bool {
		return in.fused != scene.None && f.traits[in.Site].Blending > 0.5 && in.Report.ClaimedM2() < about*sharpestM2 && !in.bareFix
	}
	lagOf := func(in *input) float64 { return in.lagM2 + float64(f.now.Floors[in.Site]) }
	lags, leastM2 := make([]float64, 0, most), 0.0
	for k := range f.inputs {
		if in := &f.inputs[k]; len(lags) < most && isMember(in) {
			lags = append(lags, lagOf(in))
			leastM2 = max(leastM2, ofWorst*f.traits[in.Site].MayHideLoop*lagOf(in))
		}
	}
	if slices.Sort(lags); len(lags) > 0 {
		leastM2 = max(leastM2, lags[(len(lags)-1)/2])
	}
	if leastM2 < plain*sharpestM2 {
		return
	}
	for k := range f.inputs {
		if in := &f.inputs[k]; lagOf(in) < leastM2 && isMember(in) && !f.standsApart(in) {
			in.addLag(leastM2-lagOf(in), 0)
		}
	}
}

// standsApart reports whether an input only seems a blend, as does a filter that keeps an acceleration, or adds to the covariance that it sends.
// It is corrected as much as it states, anew each time, and its errors are like those of no input that lags.
func (f *fuser) standsApart(in *input) bool {
	if site := &f.memory.Sites[in.Site]; !site.Sluggishness.IsLively() || site.Repeating() > 0 {
		return false
	}
	for k := range f.inputs {
		if other := &f.inputs[k]; other.lagM2 > other.Report.ClaimedM2() && (other.Site == in.Site || f.now.Knowledge.Likeness.Relate(in.Site, other.Site)) {
			return false
		}
	}
	return true
}

// addLag widens an input that is already among the estimates. Its place alone gets placeM2 more.
func (in *input) addLag(lagM2, placeM2 float64) {
	var cov gaussian.Matrix
	cov.SetInverse(&in.info)
	in.Report.AddLag(&cov, lagM2)
	cov.AddRound(placeM2, 0)
	in.info.SetInverse(&cov)
}

// widenFollowers gives each input that may follow a loop the lag that it lacks. A smooth one that is much like the loop always may.
func (f *fuser) widenFollowers() {
	l := f.findLoop()
	for k := 0; k < len(f.inputs) && l.lagM2 > 0; k++ {
		in := &f.inputs[k]
		isKin := f.memory.Sites[in.Site].Sluggishness.IsSmooth() && f.now.Knowledge.Likeness.Relate(in.Site, l.worst)
		lacksM2 := l.lagM2 - in.lagM2 - float64(2*in.Report.ClaimedM2())
		doubt, least := f.doubtOfFollowing(in), f.leastDoubtOfPlace(in)
		if lacksM2 > 0 && max(doubt, least) > 0 && in.fused != scene.None && (l.mayBeAll || isKin) {
			in.addLag(float64(doubt*lacksM2), float64(max(0, least-doubt)*lacksM2))
		}
	}
}
