package tracking

import (
	"math"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/parallel"
	"coastpic/internal/tracking/portable"
	"coastpic/internal/tracking/scene"
)

// doubts are the reasons to widen a vessel's ellipse, or to flag it.
type doubts struct {
	suspicion
	// confusion is added to the covariance of its radar and camera tracks. Each second finds it afresh, and ambiguous too.
	confusion gaussian.Plane
	ambiguous bool
	// These count the seconds for which sites that should see it have not, and for which one of its sources has been astray.
	unseenS, quarrelS int32
}

const (
	// A vessel is disputed once those counts reach these.
	unseenForS, quarrelForS = 20, 5
	// A source that has drifted this far is disputed at once.
	plainlyApartM = 150
	// It is unseen if this many feeds are silent about it.
	unseenVotes = 1.5
)

func (d *doubts) disputed() bool {
	return d.quarrelS >= quarrelForS || d.unseenS >= unseenForS || d.doubtM2 > 0
}

// doubt finds what stands against each vessel that is reported now.
func doubt(vessels []vessel, s *scene.Scene, sites siteList) {
	shown, dark, drifting := make([]bool, len(vessels)), make([]bool, len(vessels)), make([]bool, len(vessels))
	for g := range vessels {
		v := &vessels[g]
		shown[g], dark[g] = v.shown, v.shown && (s.Groups[g].MMSI == 0 || v.conflict)
		if v.parent != none && v.host != none && s.Groups[g].Standing == scene.Current {
			apart := s.Groups[g].From(&s.Groups[v.host].Point, s.Groups[g].Scale)
			if drifting[v.host] = true; apart.LengthM2() > plainlyApartM*plainlyApartM {
				vessels[v.host].quarrelS = max(vessels[v.host].quarrelS, quarrelForS)
			}
		}
	}
	parallel.Each(len(vessels), 256, func(g int) {
		v, group := &vessels[g], &s.Groups[g]
		if group.Voices == 0 || group.Standing != scene.Current {
			return
		}
		v.confusion, v.ambiguous = confusion(int32(g), shown, s)
		astray := followOffsets(v, group, s, sites)
		v.quarrelS = count(v.quarrelS, astray || drifting[g], 2*quarrelForS)
		lone, pinned := v.mostFeeds < corroborated, v.pinned
		v.unseenS = count(v.unseenS, lone && v.dark && v.silence > unseenVotes, 2*unseenForS)
		if broadcasts := group.MMSI != 0 || group.Passed != 0; lone && broadcasts && v.silence > unseenBroadcast {
			v.suspicion = v.renewed(group, dark, s)
		} else {
			v.suspicion = v.allayed(v.feeds)
		}
		if v.pinned && isUnderWay(group) {
			v.parent = v.twin
		} else if pinned {
			v.parent = none
		}
	})
}

// count counts up while something holds, and down faster when it does not.
func count(before int32, holds bool, most int32) int32 {
	if holds {
		return min(before+1, most)
	}
	return max(before-3, 0)
}

// confusion returns what the chance of a mix-up adds to a covariance: Σ p dd', where d is the way to a neighbour. The sites'
// own trackers confuse close vessels, and so may we, and no report says so. It also reports whether a mix-up is likely.
func confusion(g int32, neighbours []bool, s *scene.Scene) (spread gaussian.Plane, likely bool) {
	// The chance is this much on top of a neighbour, and falls by e with each such squared distance. Beside a broadcast it is
	// put higher: there it costs little area, and tips the gains to the one source that is surely of this vessel.
	const darkChance, broadcastChance, falloff, gate = 0.015, 0.6, 10, 36
	group, mostChance := &s.Groups[g], darkChance
	if group.MMSI != 0 {
		mostChance = broadcastChance
	}
	eastM, northM := math.Sqrt(2*gate*group.Cov[gaussian.EE]), math.Sqrt(2*gate*group.Cov[gaussian.NN])
	for h := range s.Around(&group.Point, group.Scale, eastM, northM) {
		if h == g || !neighbours[h] {
			continue
		}
		d, sum := s.Groups[h].From(&group.Point, group.Scale), group.Cov
		sum.AddScaled(1, &s.Groups[h].Cov)
		if distance, _ := sum.Distance(d); distance < gate {
			spread = spread.Plus(mostChance*portable.Exp(-distance/falloff), gaussian.Outer(d.E, d.N))
			likely = likely || distance < falloff
		}
	}
	return spread, likely
}

// followOffsets brings up to date each source's slow offset from the others, and reports whether any is astray.
// It takes three feeds to say which one is.
func followOffsets(v *vessel, g *scene.Group, s *scene.Scene, sites siteList) (astray bool) {
	const gain, fewestFeeds, astrayAbove = 0.2, 2.5, 12
	for _, i := range g.Members {
		source := &s.Sources[i]
		t := sites.strandOf(source)
		if v.feeds < fewestFeeds || source.Standing != scene.Current {
			t.astray = false
			continue
		}
		d := source.From(&g.Point, g.Scale)
		east, north := float64(t.offset[0]), float64(t.offset[1])
		east, north = east+float64(gain*(d.E-east)), north+float64(gain*(d.N-north))
		t.offset = [2]float32{float32(east), float32(north)}
		t.astray = source.Cov.Position().Plus(1, g.Cov.Position()).Plus(1, g.Spread).Distance(east, north) > astrayAbove
		astray = astray || t.astray
	}
	return astray
}
