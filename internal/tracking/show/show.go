package show

import (
	"slices"

	"coastpic/internal/coast"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/judge"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// Doubt decides when a track enters the picture. It must not take one out: an operator who has seen a craft would take it to have gone.
// So a track that has been shown stays while one of its own sites believes in it, and states its low existence. See journal/existence.md.

// From the first chance of being only a neighbour's second track, it is listed as a part. From the second, that neighbour is flagged instead.
const likelyLeftOver, plainlyLeftOver = 0.5, 0.9

// Doubtful adds the parts and those tracks to the picture, after the stages that must not build on them.
func Doubtful(vessels []state.Vessel, s *scene.Scene, sites local.Sites, now *state.Moment) ([]state.Vessel, []ListedPart) {
	vessels, parts := listParts(vessels, s, sites, now)
	parts = keepShown(parts, vessels, s, now)
	flagForLeftovers(vessels, s, now)
	parts = showUncovered(parts, vessels, s, now)
	reachNamesakes(vessels, s)
	parts, vessels = showSailedApart(parts, vessels, s, sites, now)
	return vessels, parts
}

// flagForLeftovers marks the vessel nearest to each group that is hidden as a second track, though a site goes on getting echoes of it.
func flagForLeftovers(vessels []state.Vessel, s *scene.Scene, now *state.Moment) {
	for _, g := range state.Where(vessels, func(v *state.Vessel, _ int32) bool { return !v.Shown && v.Host == scene.None }) {
		v, group := &vessels[g], &s.Groups[g]
		if v.LeftOver <= likelyLeftOver || group.Standing == scene.Ended || group.Voices == 0 {
			continue
		}
		if e := judge.EvidenceOf(v, group, s, now); e.IsFollowed(group.Standing) {
			if nearest := nearestShown(g, vessels, s); nearest != scene.None {
				vessels[nearest].Ambiguous = true
			}
		}
	}
}

// keepShown shows the hidden tracks that are to stay. It appends them to the parts, most with no whole.
func keepShown(parts []ListedPart, vessels []state.Vessel, s *scene.Scene, now *state.Moment) []ListedPart {
	first := len(parts)
	for _, g := range state.Where(vessels, func(v *state.Vessel, _ int32) bool { return !v.Shown && v.Host == scene.None }) {
		v, group := &vessels[g], &s.Groups[g]
		if group.Voices == 0 || group.Standing == scene.Ended {
			continue
		}
		past := pastOf(g, vessels, s)
		if past.ID == 0 {
			continue
		}
		e := judge.EvidenceOf(v, group, s, now)
		outvoted := v.Silence >= state.UnseenVotes && e.Claimed < local.SureFrom
		if v.GraceS == 0 && (outvoted || !e.IsFollowed(group.Standing) || isReflection(g, vessels, s, now)) {
			continue
		}
		whole := int32(scene.None)
		if v.LeftOver > likelyLeftOver || !past.EverShown {
			whole = nearestShown(g, vessels, s)
		}
		if whole != scene.None && v.LeftOver <= plainlyLeftOver || whole == scene.None && past.EverShown { // what was only ever a part does not become a vessel
			parts = append(parts, ListedPart{g, whole, scene.None})
		}
	}
	for _, p := range parts[first:] {
		vessels[p.Group].Shown = true
	}
	return parts
}

// pastOf returns the vessel whose id a group will bear. Association may empty a group into its neighbour, and split the same sources
// off again, within one step. They are then a new group, which inherits the id only after the picture has been chosen.
func pastOf(g int32, vessels []state.Vessel, s *scene.Scene) *state.Vessel {
	members := s.Groups[g].Members
	former := s.Sources[members[0]].Former
	isOfAnother := func(i int32) bool { return s.Sources[i].Former != former }
	if vessels[g].ID != 0 || former == scene.None || len(s.Groups[former].Members) > 0 || slices.ContainsFunc(members, isOfAnother) {
		return &vessels[g]
	}
	return &vessels[former]
}

// Returned shows each new group that has a label of a vessel which was cut off, and lies on its course. A site that has been
// quarantined or long silent comes back with new local tracks, and those must not wait as clutter does.
func Returned(cutOff []state.Gone, vessels []state.Vessel, s *scene.Scene, sites local.Sites, now *state.Moment) {
	waiting := map[state.SiteLabel]int{}
	for g := 0; g < len(vessels) && len(cutOff) > 0; g++ {
		v, group := &vessels[g], &s.Groups[g]
		if v.Shown || v.ID != 0 || v.Host != scene.None || group.Standing != scene.Current || now.TimeMs-v.FoundedMs > state.YoungMs || v.LeftOver > likelyLeftOver {
			continue
		}
		for source := range s.Voices(group) {
			if source.Existence >= local.SureFrom {
				waiting[state.SiteLabel{Site: source.Site, Key: sites.TrackOf(source).Key}] = g
			}
		}
	}
	for k := 0; k < len(cutOff) && len(waiting) > 0; k++ {
		then := &cutOff[k]
		for _, label := range then.Marks {
			if g, found := waiting[label]; found && !then.Absorbed && then.OddsByMotion(&vessels[g].Fix, float64(vessels[g].Fix.TimeMs-then.TimeMs)/1000) >= 1 {
				vessels[g].Shown, vessels[g].EverShown = true, true
			}
		}
	}
}

// isReflection reports whether a group is plainly a ship's second bounce: it lies straight behind the ship as its one radar
// sees them, it moves with the ship, and the other radars see nothing there.
func isReflection(g int32, vessels []state.Vessel, s *scene.Scene, now *state.Moment) bool {
	const reachM, gate = 1000, 9
	v, group := &vessels[g], &s.Groups[g]
	if v.MostFeeds >= state.Corroborated || v.Silence <= v.Feeds {
		return false
	}
	for h := range s.Around(&group.Point, group.Scale, reachM, reachM) {
		ship, other := &vessels[h], &s.Groups[h]
		d := group.From(&other.Point, group.Scale)
		if !ship.Shown || ship.LongestM() < state.ShipM || !state.MoveAlike(d, &group.Cov, &other.Cov) {
			continue
		}
		spread := group.Cov.Position().Plus(1, other.Cov.Position()).Plus(1, ship.Hull.Echo())
		for source := range s.Voices(group) {
			mast := now.MastOf(int(source.Site))
			sight := other.From(&gaussian.Point{Lat: mast.Lat, Lon: mast.Lon}, other.Scale)
			behind, aside := float64(d.E*sight.E)+float64(d.N*sight.N), float64(d.E*sight.N)-float64(d.N*sight.E)
			if site := &now.Sites[source.Site]; site.Kind == coast.Radar && !site.Moving && behind > 0 && aside*aside < gate*spread.Quadratic(sight.N, -sight.E) {
				return true
			}
		}
	}
	return false
}
