package naming

import (
	"cmp"
	"slices"

	"coastpic/internal/tracking/hull"
	"coastpic/internal/tracking/judge"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/lookup"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
	"coastpic/internal/tracking/trackid"
)

// assignIDs gives every shown vessel an id of its own. A group keeps its id for as long as it lives, so this has only to
// give back the ids of vessels that have returned, take up those that are given from outside, and make new ones. It returns those that it has
// given back.
func assignIDs(
	vessels []state.Vessel, links []link, parted map[int32]trackid.ID, forgotten []state.Gone, s *scene.Scene, sites local.Sites, final *state.Memory, now *state.Moment,
) (matched []trackid.ID) {
	live := now.ClosedMs < now.TimeMs
	claims := make([]claim, len(vessels))
	if live {
		s.Each(func(g int) {
			if v := &vessels[g]; v.Shown {
				claims[g] = heed(&v.Naming, finalName(v, &s.Groups[g], s, sites, final, now), now)
			}
		})
		keepFormerIDsFromParts(claims, vessels)
	}
	claimGiven(claims, vessels, links, s, sites, now)
	matched = claimForgotten(claims, vessels, forgotten, s, sites, now)
	claimKnown(claims, vessels, s, now)
	refusePartners(claims, parted)
	claimForLapsed(claims, vessels, s, now)
	believeGiven(claims, vessels, s)
	deferContested(claims, vessels, now)
	taken := grant(claims, vessels, now.TimeMs)
	for k := range forgotten { // a local track that has been continued would give the same id again, to whichever vessel has it now
		if !forgotten[k].Absorbed {
			taken.Add(forgotten[k].ID)
		}
	}
	noteRenamings(vessels, now)
	for g := range vessels {
		v := &vessels[g]
		if now.TimeMs-v.RenamedMs > state.WasListedMs {
			v.Was, v.Took = [3]trackid.ID{}, nil
		}
		settled := v.ID != 0 && !v.Provisional
		if !v.Shown || settled {
			continue
		}
		first := founder(&s.Groups[g], s, sites)
		// A slow site may bring an earlier local track, and it is from that one that the final will take the id.
		late := first.Vessel == scene.None && first.SinceMs <= v.NamedMs
		// An id that was made up before the sector divided has no title, and the other half has it too.
		shared := max(v.NamedMs, v.RenamedMs) < now.MintedFromMs
		if v.ID != 0 && !late && !shared {
			continue
		}
		id := first.Seed.Minted(now.Mint)
		for id != v.ID && (taken.Has(id) || placeAsleep(now.Excerpt, id) != scene.None) {
			id = id.Mix(0)
		}
		if v.ID == 0 {
			v.NamedMs, v.Provisional = now.TimeMs, live
			if v.Parent != scene.None {
				noteFormer(&v.Naming, vessels[v.Parent].ID, now.TimeMs)
			}
		}
		taken.Add(id)
		rename(&v.Naming, id, v.NamedMs, now.TimeMs)
	}
	return matched
}

// claim is an id that a vessel is to take. Of two claims to one id, the stronger wins.
type claim struct {
	id       trackid.ID
	namedMs  int64
	strength int32
}

// rename gives a vessel another id.
func rename(n *state.Naming, id trackid.ID, namedMs, nowMs int64) {
	former := n.ID
	n.ID, n.NamedMs = id, namedMs
	noteFormer(n, former, nowMs)
}

func noteFormer(n *state.Naming, id trackid.ID, nowMs int64) {
	if id == 0 || id == n.ID {
		return
	}
	n.Took = append(slices.Clip(n.Took), state.Takeover{ID: id})
	if n.RenamedMs = nowMs; !slices.Contains(n.Was[:], id) {
		if n.Was[2] != 0 && n.Was[2] == n.MainlyWas {
			n.Was[1] = n.Was[2]
		}
		n.Was = [3]trackid.ID{id, n.Was[0], n.Was[1]}
	}
}

// The strengths of claims. The weakest is the number of local tracks that bear one out.
const (
	byHolding = 1 << (12 + 4*iota) // is added where the vessel has the id already
	byMatch                        // it is plainly the vessel that had it before an outage
	byName                         // it is given from outside
)

// deferContested has a claim to the id of a vessel that is not awake wait for the next step, in which that one can answer it.
func deferContested(claims []claim, vessels []state.Vessel, now *state.Moment) {
	for g := range claims {
		if id := claims[g].id; id != 0 && id != vessels[g].ID {
			if holder := placeAsleep(now.Excerpt, id); holder != scene.None {
				claims[g], now.Contested = claim{}, append(now.Contested, holder)
			}
		}
	}
}

// keepFormerIDsFromParts lets no part take up an id of the final's that revision 0 has shown ending in a whole vessel. Its note has gone with that.
func keepFormerIDsFromParts(claims []claim, vessels []state.Vessel) {
	wanting := map[trackid.ID]int{}
	for g := range vessels {
		if v, id := &vessels[g], claims[g].id; v.WholeID != 0 && id != 0 && id != v.ID {
			wanting[id] = g
		}
	}
	for h := 0; h < len(vessels) && len(wanting) > 0; h++ {
		for _, former := range vessels[h].Was {
			if g, wanted := wanting[former]; wanted && vessels[h].Shown && vessels[h].WholeID == 0 {
				claims[g] = claim{vessels[g].ID, vessels[g].NamedMs, 0}
			}
		}
	}
}

func noteRenamings(vessels []state.Vessel, now *state.Moment) {
	if len(now.Renamings) == 0 {
		return
	}
	formers := map[trackid.ID][]state.Renaming{}
	for _, r := range now.Renamings {
		formers[trackid.Parse(r.ID)] = append(formers[trackid.Parse(r.ID)], r)
	}
	delete(formers, 0)
	for g := range vessels {
		for _, r := range formers[vessels[g].ID] {
			if r.Maybe {
				noteCandidates(&vessels[g].Reacquisition, now.TimeMs, state.Candidate{ID: trackid.Parse(r.Was), Odds: cmp.Or(r.Odds, 1)})
			} else {
				noteFormer(&vessels[g].Naming, trackid.Parse(r.Was), now.TimeMs)
			}
		}
	}
}

// founder returns the local track that a group takes a new id from: of those that began in the earliest second, a broadcast
// if it can, and else the first site's.
func founder(g *scene.Group, s *scene.Scene, sites local.Sites) *local.Track {
	rank := func(i int32) int64 {
		source := &s.Sources[i]
		if source.Broadcast {
			return 2 * local.FirstSecond(sites.TrackOf(source).SinceMs)
		}
		return 2*local.FirstSecond(sites.TrackOf(source).SinceMs) + 1
	}
	first := slices.MinFunc(g.Members, func(i, j int32) int { return cmp.Compare(rank(i), rank(j)) })
	return sites.TrackOf(&s.Sources[first])
}

// bequeath hands on the id of each vessel that has ended in another, or that is now its guest. Of two ids, the older stands.
func bequeath(vessels []state.Vessel, s *scene.Scene, nowMs int64) {
	noteOrigins(vessels, s, nowMs)
	heirs := heirsOf(s)
	for g := range int32(len(vessels)) {
		v, heir := &vessels[g], g
		if votes := heirs[g]; votes != nil {
			heir, v.Shown = votes.Winner(), false
		}
		if host := vessels[heir].Host; host != scene.None {
			heir = host
		}
		if heir != g && v.ID != 0 {
			if known := s.Groups[g].Known; len(s.Groups[g].Members) == 0 && known != s.Groups[heir].Known {
				v.MMSI, v.HeardFromMs = known, v.NamedMs // which it lost with its local tracks
			}
			inherit(&vessels[heir], v, nowMs)
		}
	}
}

// unlistShownAgain takes the id of each vessel that was hidden, and is shown again, out of the others' former ones. So it does with
// those that have been matched to their vessels.
func unlistShownAgain(before []*state.Vessel, vessels []state.Vessel, matched []trackid.ID, nowMs int64) {
	back := map[trackid.ID]bool{}
	for _, id := range matched {
		back[id] = true
	}
	for g := range before {
		if isHidden(before[g]) && vessels[g].Shown && vessels[g].ID == before[g].ID {
			back[before[g].ID] = true
		}
	}
	for g := 0; g < len(vessels) && len(back) > 0; g++ {
		for _, id := range vessels[g].Was {
			if back[id] && nowMs-vessels[g].NamedMs <= secondSiteWaitMs && slices.Contains(matched, id) { // the match may be the one that is wrong
				noteCandidates(&vessels[g].Reacquisition, nowMs, state.Candidate{ID: id, Odds: leastOdds})
			}
		}
		_ = slices.DeleteFunc(vessels[g].Was[:], func(id trackid.ID) bool { return back[id] }) // which clears the end
	}
}

// isHidden reports whether a vessel has an id, and is neither shown nor listed with another.
func isHidden(v *state.Vessel) bool { return v.ID != 0 && !v.Shown && v.Host == scene.None }

// bequest is where the best reported of a group's local tracks have gone.
type bequest struct {
	state.Tally
	standing scene.Standing
}

// heirsOf returns the bequests of the groups that are left with nothing, or with nothing as well reported as what has gone.
func heirsOf(s *scene.Scene) map[int32]*bequest {
	heirs := map[int32]*bequest{}
	var joined []int32
	for g := range s.Groups {
		if !s.Groups[g].Unjoined {
			joined = append(joined, s.Groups[g].Members...)
		}
	}
	slices.Sort(joined)
	for _, i := range joined {
		source := &s.Sources[i]
		former := source.Former
		if former == scene.None || former == source.Group {
			continue
		}
		if left := &s.Groups[former]; len(left.Members) > 0 && (left.Standing <= source.Standing || awaitsFix(left, &s.Groups[source.Group])) {
			continue
		}
		if heirs[former] == nil || source.Standing < heirs[former].standing {
			heirs[former] = &bequest{standing: source.Standing}
		}
		if source.Standing == heirs[former].standing {
			heirs[former].Add(source.Group)
		}
	}
	return heirs
}

// awaitsFix reports whether a group's transponder is only now due to send again, and another group has not taken its name along.
func awaitsFix(g, other *scene.Group) bool {
	return g.Standing == scene.Missed && g.MMSI != 0 && g.MMSI != other.MMSI
}

// noteOrigins has each new group list the id of the one that most of its local tracks have come from. That need not be its parent.
// If the few that are left there have become another vessel's guests, it takes the id, which would otherwise go to that one.
func noteOrigins(vessels []state.Vessel, s *scene.Scene, nowMs int64) {
	for g := range vessels {
		if v := &vessels[g]; v.FoundedMs != nowMs {
			if v.ID == 0 && v.Shown {
				noteDonor(v, int32(g), vessels, s, nowMs)
			}
			continue
		}
		var votes state.Tally
		anyNew := false // a local track that has just begun has come from no other, and so settles a tie
		for _, i := range s.Groups[g].Members {
			if former := s.Sources[i].Former; former != scene.None {
				votes.Add(former)
			} else {
				anyNew = true
			}
		}
		vessels[g].SplitOff = s.Groups[g].Side != 0 && votes.Winner() != scene.None
		switch origin, count := votes.Winner(), int(votes.Most()); {
		case origin == scene.None, 2*count < len(s.Groups[g].Members), 2*count == len(s.Groups[g].Members) && !anyNew, vessels[origin].ID == 0:
		case vessels[origin].Host != scene.None && vessels[g].Host == scene.None && count > len(s.Groups[origin].Members),
			vessels[g].Host == scene.None && vessels[origin].MMSI == 0 && carriesOn(&s.Groups[g], origin, s):
			inherit(&vessels[g], &vessels[origin], nowMs)
		default:
			noteFormer(&vessels[g].Naming, vessels[origin].ID, nowMs)
		}
	}
}

// noteDonor has an older group that is first shown list the id of a vessel that has just given it half of what reported that.
func noteDonor(v *state.Vessel, g int32, vessels []state.Vessel, s *scene.Scene, nowMs int64) {
	formersIn := func(group int32) (votes state.Tally) {
		for _, i := range s.Groups[group].Members {
			if source := &s.Sources[i]; source.Former != scene.None && source.Former != g && source.Standing != scene.Ended {
				votes.Add(source.Former)
			}
		}
		return votes
	}
	if given := formersIn(g); given.Winner() != scene.None {
		if left := formersIn(given.Winner()); given.Most() >= left.Of(given.Winner()) {
			noteFormer(&v.Naming, vessels[given.Winner()].ID, nowMs)
		}
	}
}

// carriesOn reports whether a new group has far more of another's past than is left in that: its local tracks, each for as long as it was there.
// Association moves local tracks one by one, so a vessel's own can all leave a newcomer behind.
// Local tracks that have jumped take no id along, and an operator's split says itself which side stays.
func carriesOn(g *scene.Group, origin int32, s *scene.Scene) bool {
	pastS := func(of *scene.Group) (seconds int32) {
		for _, i := range of.Members {
			if source := &s.Sources[i]; source.Former == origin {
				seconds += source.FormerS
			}
		}
		return seconds
	}
	left := &s.Groups[origin]
	return g.Side == 0 && 2*pastS(g) > 3*pastS(left) && g.From(&left.Point, g.Scale).LengthM2() < hull.LongestM*hull.LongestM
}

// inherit takes over another vessel's id, as its own or as a former one.
func inherit(v *state.Vessel, from *state.Vessel, nowMs int64) {
	if v.MetMs = max(v.MetMs, from.MetMs); v.ID != 0 {
		noteMeeting(v, from, nowMs)
	}
	// An established broadcast that joins a dark neighbour's echoes keeps its id, since they may yet be listed apart from it.
	brings := from.MMSI != 0 && from.MMSI == v.MMSI && v.HeardFromMs > from.HeardFromMs && nowMs-from.HeardFromMs >= state.YoungMs
	if v.ID == 0 || brings || from.NamedMs < v.NamedMs && (nowMs-v.NamedMs < state.YoungMs || v.SplitOff) {
		rename(&v.Naming, from.ID, from.NamedMs, nowMs)
		v.Was = formerOf(v.ID, v.Was, from.Was)
		v.SplitOff, v.MainlyWas = from.SplitOff, from.MainlyWas
		v.Provisional, v.RenamedMs, v.BackMs = from.Provisional, nowMs, max(v.BackMs, min(from.BackMs, nowMs))
		v.FoundedMs, v.MostFeeds = min(v.FoundedMs, from.FoundedMs), max(v.MostFeeds, from.MostFeeds)
		v.Shown, v.EverShown = v.Shown || from.Existence >= judge.ShowAbove && v.Host == scene.None, true
	} else {
		noteFormer(&v.Naming, from.ID, nowMs)
	}
	if nowMs-v.NamedMs <= secondSiteWaitMs || v.ID == from.ID { // it is as new, and so may be whatever the other was
		noteCandidates(&v.Reacquisition, max(v.GuessedMs, from.GuessedMs), from.MaybeWas...)
	}
	if v.ID == from.ID {
		v.UnsureMs = max(v.UnsureMs, from.UnsureMs)
	}
	v.Took = slices.Concat(from.Took, v.Took)
	from.Naming, from.EverShown = state.Naming{}, false
}

// noteMeeting notes that a vessel takes in another, if the two had long been apart.
func noteMeeting(v *state.Vessel, other *state.Vessel, nowMs int64) {
	if nowMs-max(v.FoundedMs, other.FoundedMs) >= 2*state.YoungMs {
		v.MetMs = nowMs
	}
}

// formerOf joins two lists of former ids, as far as there is room.
func formerOf(id trackid.ID, newer, older [3]trackid.ID) (was [3]trackid.ID) {
	count := 0
	for _, former := range append(newer[:], older[:]...) {
		if count < len(was) && former != id && !slices.Contains(was[:], former) {
			was[count] = former
			count++
		}
	}
	return was
}

// heed returns a live vessel's claim, given the id that the final has for it. Either memory may mix up two neighbours for a few
// seconds, and the final sees only what is past. So an established vessel holds its id until the final has caught up, and still differs.
func heed(n *state.Naming, theirs claim, now *state.Moment) claim {
	if n.DisownedS++; theirs.id == n.ID {
		n.DisownedS = 0
	}
	patient := now.TimeMs-n.NamedMs > state.YoungMs && scan.SecondMs*int64(n.DisownedS) <= now.TimeMs-now.ClosedMs
	if !n.Provisional && theirs.id != n.ID && (patient || n.RenamedMs > now.ClosedMs) {
		return claim{n.ID, n.NamedMs, 0}
	}
	return theirs
}

// finalName returns the id that the final memory gives to most of a live vessel's local tracks.
func finalName(v *state.Vessel, g *scene.Group, s *scene.Scene, sites local.Sites, final *state.Memory, now *state.Moment) claim {
	// Two local tracks that bear out the id are enough, which saves looking up the rest.
	const enough = 2
	var votes state.Tally
	for _, i := range g.Members {
		source := &s.Sources[i]
		// A local track that has come from another vessel since would bring that one's id.
		if came := scan.SecondMs*int64(source.TenureS) < now.TimeMs-final.TimeMs; came && !v.Provisional {
			continue
		}
		t := sites.TrackOf(source)
		if source.Standing == scene.Ended || t.SinceMs > final.TimeMs || int(source.Site) >= len(final.Sites) {
			continue
		}
		site := &final.Sites[source.Site]
		k, found := site.FindNear(t.KeyAt(final.TimeMs), int(source.Track-sites[source.Site].First))
		if !found || site.Tracks[k].TimeMs < t.SinceMs {
			continue
		}
		held := counterpartOf(final, v, site.Tracks[k].Vessel)
		if held == scene.None {
			continue
		}
		votes.Add(held)
		if votes.Count == 1 && votes.Most() == enough && final.Vessels[votes.Winner()].ID == v.ID {
			return claim{v.ID, v.NamedMs, int32(len(g.Members))}
		}
	}
	if winner := votes.Winner(); winner != scene.None {
		return claim{final.Vessels[winner].ID, final.Vessels[winner].NamedMs, votes.Most()}
	}
	return claim{}
}

// counterpartOf returns the vessel of this memory that one of another memory's may be, given where it has one of that one's local tracks;
// or none. The two detach echoes at different times, and a broadcast and its part must not take each other's ids.
func counterpartOf(m *state.Memory, v *state.Vessel, holder int32) int32 {
	switch held := m.Vessels[holder]; {
	case held.Detached && !v.Dark:
		return held.Host
	case v.Detached && !held.Detached:
		return scene.None
	}
	return holder
}

// claimGiven claims each id that is given from outside for the vessel that has most of its labels.
func claimGiven(claims []claim, vessels []state.Vessel, links []link, s *scene.Scene, sites local.Sites, now *state.Moment) {
	if len(now.Names) == 0 {
		return
	}
	numbers := now.Numbers()
	for _, name := range now.Names {
		var votes state.Tally
		for _, label := range name.Labels {
			if number, known := numbers[label.Site]; known {
				if k, found := sites[number].Find(scan.KeyOf(label.Label)); found {
					votes.Add(s.Sources[s.Sites[number].Sources[k]].Group)
				}
			}
		}
		id := trackid.Parse(name.ID)
		switch g := bearerOf(id, votes.Winner(), links, vessels); {
		case g == scene.None || id == 0 || !name.IsNear(now.Place(&s.Groups[g].Point)):
		case name.IfNew && vessels[g].ID != 0 && !vessels[g].Provisional:
		case byName+votes.Most() > claims[g].strength:
			claims[g] = claim{id, now.TimeMs - state.YoungMs, byName + votes.Most()}
			remember(&vessels[g].Identity, &name, now.TimeMs)
		}
	}
}

// remember gives a vessel without an MMSI the one that it had elsewhere, or before an outage.
func remember(i *state.Identity, name *state.Name, nowMs int64) {
	if name.MMSI != 0 && i.MMSI == 0 {
		*i = state.Identity{MMSI: name.MMSI, Particulars: name.Particulars, HeardFromMs: nowMs - state.SteadyMs, HeardUntilMs: nowMs, Dark: true}
	}
}

// believeGiven has a vessel coast that comes with an id and a report which is overdue, since a neighbour has shown it.
func believeGiven(claims []claim, vessels []state.Vessel, s *scene.Scene) {
	const likely = 0.9
	for g := range vessels {
		if v := &vessels[g]; claims[g].strength >= byName && v.Existence == 0 && s.Groups[g].Standing == scene.Missed {
			v.Existence, v.EverShown, v.Shown = likely, true, v.Host == scene.None
		}
	}
}

// claimForLapsed claims another id for each vessel that has a lapsed one, or is about to be given it back.
func claimForLapsed(claims []claim, vessels []state.Vessel, s *scene.Scene, now *state.Moment) {
	for g := 0; g < len(vessels) && now.Lapsed != nil; g++ {
		v, id := &vessels[g], cmp.Or(claims[g].id, vessels[g].ID)
		if id == 0 || !v.Shown {
			continue
		}
		lat, lon := now.Place(&s.Groups[g].Point)
		if next := trackid.Parse(now.Lapsed(id.String(), lat, lon)); next != 0 {
			if claims[g] = (claim{next, now.TimeMs - state.YoungMs, byName}); next != v.ID {
				noteFormer(&v.Naming, id, now.TimeMs)
			}
		}
	}
}

// grant settles the claims, and returns the ids that are then in use. A vessel that has a claim to its own id keeps it
// against all but a far stronger one: the final may not have seen yet that two vessels have parted.
func grant(claims []claim, vessels []state.Vessel, nowMs int64) *lookup.Table[trackid.ID] {
	winners := lookup.New[trackid.ID](len(vessels))
	for g := range claims {
		c := &claims[g]
		if c.id == vessels[g].ID {
			c.strength += byHolding
		}
		if rival, contested := winners.Get(c.id); c.id != 0 && (!contested || c.strength > claims[rival].strength) {
			winners.Put(c.id, g)
		}
	}
	taken := lookup.New[trackid.ID](len(vessels))
	for g := range vessels {
		v, c := &vessels[g], &claims[g]
		if winner, _ := winners.Get(c.id); c.id != 0 && winner == g {
			rename(&v.Naming, c.id, c.namedMs, nowMs)
			v.Provisional = false
		} else if winners.Has(v.ID) {
			rename(&v.Naming, 0, 0, nowMs)
		}
		taken.Add(v.ID)
	}
	return taken
}
