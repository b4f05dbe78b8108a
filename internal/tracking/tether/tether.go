package tether

import (
	"cmp"
	"math"
	"slices"

	"coastpic/internal/tracking/associate"
	"coastpic/internal/tracking/extent"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/lookup"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// Some groups are too far from a vessel to be fused with it, and are still that vessel: a source that drifts, a
// tracker's double, one end of a long hull. Such a group is a guest. It is not shown, and its host lists its sources,
// at no weight unless they are of its hull.

// A group's parent is forgotten once the two have seemed to be different vessels for this long.
const mostStrayS = 10

// FindHosts finds each vessel's host. No host has a host.
func FindHosts(vessels []state.Vessel, s *scene.Scene, sites local.Sites, now *state.Moment) {
	followPartings(vessels, s, now.TimeMs)
	hosts := slices.Repeat([]int32{scene.None}, len(vessels))
	s.EachGroup(func(g int) {
		v := &vessels[g]
		if hosts[g] = scene.None; hasDrifted(vessels, s, int32(g), now.TimeMs) {
			hosts[g], v.StrayS = v.Parent, 0
		} else if v.StrayS++; v.StrayS > mostStrayS {
			v.Parent, v.StrayS = scene.None, 0
		}
		if hosts[g] == scene.None && s.Groups[g].Standing != scene.Ended {
			hosts[g] = doubled(vessels, s, int32(g), now)
		}
	})
	tetherPieces(hosts, vessels, s, now)
	tetherStale(hosts, vessels, s, sites)
	tetherDisplaced(hosts, vessels, s)
	freeSenders(hosts, s)
	for g := range int32(len(vessels)) {
		if vessels[g].Host = hostAtEnd(hosts, g); vessels[g].Host == g {
			vessels[g].Host = scene.None
		} else {
			s.Groups[g].Passive, s.Groups[vessels[g].Host].Passive = false, false
		}
	}
}

// freeSenders undoes the ties that would leave a transponder with no track, since a track bears one MMSI, or move a call for help to an echo.
func freeSenders(hosts []int32, s *scene.Scene) {
	borne := map[int32]uint32{}
	for g := range int32(len(hosts)) {
		if hosts[g] == scene.None {
			continue
		}
		group, host := &s.Groups[g], hostAtEnd(hosts, g)
		own, hostsOwn := cmp.Or(group.MMSI, group.Passed), s.Groups[host].MMSI
		switch {
		case hasCall(group, s) && own != cmp.Or(hostsOwn, s.Groups[host].Passed), group.MMSI != 0 && own != cmp.Or(hostsOwn, borne[host], own):
			hosts[g] = scene.None
		case group.MMSI != 0:
			borne[host] = own
		}
	}
}

// hasCall reports whether one of a group's own sources asks for help. A guest has no identity to say so.
func hasCall(g *scene.Group, s *scene.Scene) bool {
	return g.Beacon || g.MayBeCalling() && slices.ContainsFunc(g.Members, func(i int32) bool { return s.Sources[i].Calling && s.Sources[i].Standing != scene.Ended })
}

// areHeardApart reports whether one receiver has reported a broadcast of one group while it held one of another under another label.
func areHeardApart(a, b *scene.Group, s *scene.Scene) bool {
	for one := range s.Voices(a) {
		for _, i := range s.MembersFrom(b, one.Site) {
			if other := &s.Sources[i]; one.Broadcast && other.Broadcast && other.Standing != scene.Ended &&
				min(one.AgeMs+one.HeldMs, other.AgeMs+other.HeldMs) >= max(one.AgeMs, other.AgeMs) {
				return true
			}
		}
	}
	return false
}

// tetherStale finds the groups that are only an old fix of a vessel, reckoned on by receivers that have missed its newer ones;
// or its antenna, from receivers that have not been told where on the hull that is.
func tetherStale(hosts []int32, vessels []state.Vessel, s *scene.Scene, sites local.Sites) {
	freshest := lookup.New[uint32](len(hosts))
	for g := range int32(len(hosts)) {
		group := &s.Groups[g]
		h, known := freshest.Get(group.MMSI)
		switch {
		case group.MMSI == 0, group.Standing == scene.Ended:
		case group.MMSI == scan.Nameless: // only their having been one vessel says that two such are one
			for _, h := range [...]int32{vessels[g].Host, vessels[g].Parent} {
				if h != scene.None && s.Groups[h].MMSI == scan.Nameless && s.Groups[h].Standing != scene.Ended && !areHeardApart(group, &s.Groups[h], s) {
					tetherNamesakes(g, h, hosts, vessels, s, sites)
				}
			}
		case known:
			freshest.Put(group.MMSI, int(tetherNamesakes(g, int32(h), hosts, vessels, s, sites)))
		default:
			freshest.Put(group.MMSI, int(g))
		}
	}
}

// tetherNamesakes makes one of two groups the other's guest, if one transponder may have sent both. It returns the one with the fresher fix.
func tetherNamesakes(g, h int32, hosts []int32, vessels []state.Vessel, s *scene.Scene, sites local.Sites) int32 {
	group := &s.Groups[g]
	stale, fresh, gapMs := g, h, extent.NewestBroadcast(&s.Groups[h], sites).SeenMs()-extent.NewestBroadcast(group, sites).SeenMs()
	if gapMs < 0 {
		stale, fresh, gapMs = h, g, -gapMs
	}
	lengthM, apartM := max(vessels[g].Hull.LengthM, vessels[h].Hull.LengthM), math.Sqrt(group.From(&s.Groups[h].Point, group.Scale).LengthM2())
	switch {
	case apartM > max(state.MixedUpM, RunM(group, gapMs)+lengthM), hostAtEnd(hosts, fresh) == hostAtEnd(hosts, stale):
	case apartM > max(state.MixedUpM, lengthM) && areHeardApart(group, &s.Groups[h], s):
	case OnlyBroadcasts(&s.Groups[stale], s):
		hosts[stale] = fresh
	case OnlyBroadcasts(&s.Groups[fresh], s) && apartM < lengthM:
		hosts[fresh] = stale
	}
	return fresh
}

// RunM returns how far a vessel can get in some time from where it would have been, by turning about.
func RunM(g *scene.Group, timeMs int64) float64 {
	const fastestMps = 15
	return max(fastestMps, 2*math.Sqrt(g.Speed2())) * float64(timeMs) / 1000
}

// OnlyBroadcasts reports whether each of a group's sources has an MMSI, or has ended.
func OnlyBroadcasts(g *scene.Group, s *scene.Scene) bool {
	return !slices.ContainsFunc(g.Members, func(i int32) bool { return s.Sources[i].MMSI == 0 && s.Sources[i].Standing != scene.Ended })
}

// hostAtEnd follows hosts from a group until one has none. They never go round in a circle.
func hostAtEnd(hosts []int32, g int32) int32 {
	for hosts[g] != scene.None {
		g = hosts[g]
	}
	return g
}

// leadsTo reports whether following hosts from one group comes to another.
func leadsTo(hosts []int32, from, to int32) bool {
	for from != scene.None && from != to {
		from = hosts[from]
	}
	return from == to
}

// Outranks reports whether one group has more behind it than another. A broadcast counts for more than one radar, and less than two.
func Outranks(vessels []state.Vessel, s *scene.Scene, a, b int32) bool {
	rank := func(g int32) float64 {
		const perSource, mostSources, broadcast = 0.05, 6, 0.6
		rank := vessels[g].Feeds + float64(perSource*float64(min(s.Groups[g].Voices, mostSources)))
		if s.Groups[g].MMSI != 0 {
			return rank + broadcast
		}
		return rank
	}
	return rank(a) > rank(b)
}

// hasDrifted reports whether a group is still best explained as one feed's wrong idea of its parent: nobody else
// sees it, it keeps station, and its sites do not see the parent besides, unless they are only passing on a broadcast.
func hasDrifted(vessels []state.Vessel, s *scene.Scene, g int32, nowMs int64) bool {
	v, group := &vessels[g], &s.Groups[g]
	if v.Parent == scene.None || v.PasserBy && nowMs-v.FoundedMs > state.YoungMs || group.Voices == 0 || v.Feeds >= state.Corroborated || v.HasSailedFrom(v.Parent) || hasCall(group, s) {
		return false
	}
	parent := &s.Groups[v.Parent]
	if parent.Standing != scene.Current || Outranks(vessels, s, g, v.Parent) || associate.Distinct(group, parent) {
		return false
	}
	if group.MMSI != 0 && (v.SteersFrom(v.Parent) || state.IsLeftByEcho(group, s)) || leavesAfterMeeting(v, &vessels[v.Parent], v.Parent) { // a dragged track may state its drag
		return false
	}
	if vessels[v.Parent].Sightings == 0 && group.MMSI == parent.MMSI && v.Latest.FromMs < vessels[v.Parent].Latest.FromMs {
		return false // it is only an older fix
	}
	seesBoth := func(i int32) bool {
		return s.Sources[i].Standing == scene.Current && s.Reports(parent, s.Sources[i].Site)
	}
	if group.MMSI == 0 && slices.ContainsFunc(group.Members, seesBoth) {
		return false
	}
	d := group.From(&parent.Point, group.Scale)
	leaptFromAnother := v.Leap.IsPlain() && d.Plus(1, v.Leap.Back()).LengthM2() > d.LengthM2()
	if leaptFromAnother || group.MMSI != 0 && v.ClaimedCourse(group).PartsFrom(&vessels[v.Parent].Course) {
		return false // it is a false fix that only passed over that vessel
	}
	return d.LengthM2() < local.JumpM*local.JumpM && state.MoveAlike(d, &group.Cov, &parent.Cov)
}

// doubled returns the vessel that a group without a broadcast is only a second track of, or none.
func doubled(vessels []state.Vessel, s *scene.Scene, g int32, now *state.Moment) int32 {
	// One feed's track is held against its neighbours up to this squared distance.
	const shadowGate, longestHalfM, typicalM2 = 120, 250, 10 * 10
	// But a double soon dies or comes back. What a site goes on holding beyond this, well clear of the neighbour or beside its own track of that,
	// is a small craft. Beyond the second it is clear however near it lies.
	const apartGate, plainlyApartGate = 10, 20
	group := &s.Groups[g]
	if group.Voices == 0 || group.MMSI != 0 || vessels[g].Feeds >= state.Corroborated {
		return scene.None
	}
	eastM := max(longestHalfM, math.Sqrt(shadowGate*(group.Cov[gaussian.EE]+typicalM2)))
	northM := max(longestHalfM, math.Sqrt(shadowGate*(group.Cov[gaussian.NN]+typicalM2)))
	host, least := int32(scene.None), math.Inf(1)
	for h := range s.Around(&group.Point, group.Scale, eastM, northM) {
		const rounding = 1.01
		other := &s.Groups[h]
		if !group.MayMeet(&other.Consensus, other.Spread, rounding*shadowGate) || vessels[h].Feeds < state.Corroborated {
			continue
		}
		if other.Standing != scene.Current || !Outranks(vessels, s, h, g) || associate.Distinct(group, other) {
			continue
		}
		d, sum := group.From(&other.Point, group.Scale), group.Cov
		sum.AddScaled(1, &other.Cov)
		sum.AddPosition(other.Spread)
		distance, _ := sum.Distance(d)
		if distance >= least {
			continue
		}
		isOff := distance > plainlyApartGate || vessels[g].IsApart(&vessels[h], d)
		isClear := vessels[g].HasSailedFrom(h) || isOff && now.Hulls.Suspected == 0 // among hulls it is listed as a part
		if distance > apartGate && now.TimeMs-vessels[g].FoundedMs > state.YoungMs && (isClear || s.Reports(other, s.Sources[group.Members[0]].Site)) {
			continue
		}
		if distance < shadowGate && associate.Poll(s, group, other, 0) < 0 {
			host, least = h, distance
		}
	}
	return host
}
