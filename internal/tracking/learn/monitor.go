package learn

import (
	"math"
	"slices"

	"coastpic/internal/coast"
	"coastpic/internal/tracking/audit"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/integrity"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// MonitorOf returns what a moment knows of the sites' alignments and independence. Two sites are taken to share an input
// until the coast file, or comparisons of their tracks, say otherwise.
func MonitorOf(sites local.Sites, now *state.Moment) *integrity.Monitor {
	const enoughComparisons = 8
	described := make([]integrity.Site, len(sites))
	var declared []int
	looped, shadowed := make([]bool, len(sites)), make([]int, len(sites))
	for number := range sites {
		site := &now.Sites[number]
		mast := now.MastOf(number)
		described[number] = integrity.NewSite(site, gaussian.Point{Lat: mast.Lat, Lon: mast.Lon}, &now.Knowledge.Site(number, site).Alignment)
		looped[number], shadowed[number] = sites[number].Lagging() > 0, sites[number].MostlyShadows()
		described[number].Suspect = mayBeInFaultyLoop(now, number, &sites[number])
		described[number].MayBeRelay = !site.Independent && site.Kind == coast.AIS && !sites[number].OwnFixes
		if site.Independent {
			declared = append(declared, number)
		}
	}
	m := integrity.NewMonitor(described)
	families := familiesOf(sites, now)
	for a := range sites {
		first := &now.Sites[a]
		for _, peer := range now.Knowledge.Site(a, first).Record.Peers {
			b, second := peer.Number, &now.Sites[peer.Number]
			mayFollow := looped[a] && !second.Independent || looped[b] && !first.Independent // a follower's own noise makes it look unlike the loop
			shareHung := sites[a].PassesOnHung && b < len(sites) && sites[b].PassesOnHung
			shadows := shadowed[a] == b || b < len(sites) && shadowed[b] == a
			if peer.Count >= enoughComparisons && !mayFollow && !shareHung && !shadows && !families.join(a, b) {
				m.SetApart(a, b)
			}
		}
	}
	for k, a := range declared {
		for _, b := range declared[:k] {
			if !now.Knowledge.Likeness.Share(int32(a), int32(b)) { // or the coast file is plainly wrong
				m.SetApart(a, b)
			}
		}
	}
	return m
}

// families are the sites that one sensor's fault may reach. A relay passes on what it was passed, so that is all to which a chain of related sites
// leads, though its ends seem unlike. A receiver is like any site that passes on broadcasts, so a chain leads through one only if it has other
// tracks too.
type families struct {
	heads   []int  // by site: the first of its family
	reaches []bool // by site and head: whether it is related to any of that family
}

func (f families) join(a, b int) bool {
	return f.reaches[a*len(f.heads)+f.heads[b]] || f.reaches[b*len(f.heads)+f.heads[a]]
}

// FloorsOf returns each site's floor. A radar or camera whose tracks are like those of a site that slips is taken to have its errors,
// until it has had the time to show its own. A receiver is like any site that passes on its broadcasts, so it answers only for itself.
func FloorsOf(sites local.Sites, now *state.Moment) []local.SlipFloor {
	floors := make([]local.SlipFloor, len(sites))
	for slipping := range sites {
		floor := local.SlipFloor(sites[slipping].Slippage.FloorM2)
		for site := 0; site < len(sites) && floor > 0; site++ {
			unproven := sites[site].Slippage.Scans < local.ProvenInScans && now.Sites[site].Kind != coast.AIS
			if site == slipping || unproven && now.Knowledge.Likeness.Relate(int32(site), int32(slipping)) {
				floors[site] = max(floors[site], floor)
			}
		}
	}
	return floors
}

// mayBeInFaultyLoop reports whether a site passes on a hung tracker's tracks, or shows a sign of counting its own again.
func mayBeInFaultyLoop(now *state.Moment, number int, s *local.Site) bool {
	const likely = 0.5
	return s.PassesOnHung || s.Lagging() > 0 || now.DistrustOf(number, s) > likely || s.Sluggishness.Tracks > 0 && s.Multiplying() > likely
}

func familiesOf(sites local.Sites, now *state.Moment) families {
	count := len(now.Sites)
	f := families{heads: slices.Repeat([]int{scene.None}, count), reaches: make([]bool, count*count)}
	masts, mayRelay, carried := make([]audit.Mast, count), make([]bool, count), make([]*audit.Correction, count)
	for number := range sites {
		masts[number] = now.MastOf(number)
		mayRelay[number] = now.Sites[number].Kind != coast.AIS || hasNamelessTracks(&sites[number])
		if c := &now.Knowledge.Site(number, &now.Sites[number]).Record.Correction; c.CarriesAny() {
			carried[number] = c
		}
	}
	carries := func(a, b int) bool { return carried[a] != nil && carried[a].Carries(masts[b]) }
	var gather func(head, a int)
	gather = func(head, a int) {
		f.heads[a] = head
		for b := range now.Sites {
			oneSensor := now.Sites[a].Kind == now.Sites[b].Kind && (masts[a] == masts[b] || now.Sites[a].Kind != coast.AIS && areClose(masts[a], masts[b]))
			if !oneSensor && !now.Knowledge.Likeness.Relate(int32(a), int32(b)) && !carries(a, b) && !carries(b, a) {
				continue
			}
			if f.reaches[b*count+head] = true; f.heads[b] == scene.None && mayRelay[a] && mayRelay[b] {
				gather(head, b)
			}
		}
	}
	for a := range now.Sites {
		if f.heads[a] == scene.None {
			gather(a, a)
		}
	}
	return f
}

// areClose reports whether two masts see so much alike that a wrong bearing which they share would not show.
func areClose(a, b audit.Mast) bool {
	const closeM = 1500
	const leastDegreeM = 110_000
	if math.Abs(a.Lat-b.Lat) > float64(closeM)/leastDegreeM {
		return false
	}
	at := gaussian.Point{Lat: a.Lat, Lon: a.Lon}
	return at.From(&gaussian.Point{Lat: b.Lat, Lon: b.Lon}, geo.ScaleAt(a.Lat)).LengthM2() < closeM*closeM
}

// NoteOwnFixes judges each receiver that has a track which is long enough to be told from a copy. The others keep their findings.
func NoteOwnFixes(l local.Sites, now *state.Moment) {
	for number := range l {
		if s := &l[number]; now.Sites[number].Kind == coast.AIS && hasLongTrack(s) {
			s.OwnFixes = s.MostlyShadows() == scene.None
		}
	}
}

func hasLongTrack(s *local.Site) bool {
	for k := range s.Tracks {
		if s.Tracks[k].HasWandered() {
			return true
		}
	}
	return false
}

func hasNamelessTracks(s *local.Site) bool {
	for k := 0; k < len(s.Tracks); k += len(s.Tracks)/local.EnoughToPool + 1 {
		if s.Tracks[k].Report.MMSI == 0 {
			return true
		}
	}
	return false
}
