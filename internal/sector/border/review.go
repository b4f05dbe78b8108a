package border

import (
	"maps"

	"coastpic/api"
	"coastpic/internal/tracking"
	"coastpic/internal/tracking/geo"
)

// review is a register while one final is entered in it.
type review struct {
	Register
	*Side
	timeMs int64
	doubt  Doubt
	tracks []api.Track
	claims map[string]*Claim // the neighbours', by id
	found  []tracking.Renaming
}

// Review returns the register after a final, which has all of a sector's tracks, its neighbours' too. It first takes in
// the notices that are due. It also returns the sector's own notice, which is yet to be signed.
func (r Register) Review(side *Side, doubt Doubt, timeMs int64, tracks []api.Track, notices []Notice) (Register, Notice) {
	v := review{Register: Register{TimeMs: timeMs, Merges: r.Merges, Titles: make(map[string]Entry, len(r.Titles))}, Side: side, timeMs: timeMs, doubt: doubt, tracks: tracks, claims: map[string]*Claim{}}
	maps.Copy(v.Titles, r.Titles)
	v.noteStalls()
	maps.DeleteFunc(v.Titles, func(_ string, e Entry) bool {
		if e.isUntoldAt(timeMs) {
			return false
		}
		if side.has(e.After) && !e.Known && (e.Last == nil || timeMs-e.SeenMs > e.Last.soughtForMs()) {
			return timeMs-e.SeenMs > ownKeptForMs
		}
		return timeMs-e.SeenMs > foreignKeptForMs
	})

	var heard []Claim
	var renamings []tracking.Renaming
	for _, notice := range notices {
		heard, renamings = append(heard, notice.Claims...), append(renamings, notice.Renamings...)
		v.Leaps, v.Silences = append(v.Leaps, notice.Leaps...), append(v.Silences, notice.Silences...)
		v.markFollowed(notice.Followed)
	}
	for i := range heard {
		v.hear(&heard[i])
		v.claims[heard[i].ID] = &heard[i]
	}
	matched := v.match(heard, tracks)

	var claims []Claim
	var followed []string
	for i := range tracks {
		prefetchID(tracks, i)
		track, theirs := &tracks[i], matched[i]
		if theirs != nil && theirs.ID == track.ID {
			followed = append(followed, track.ID)
		}
		yields := theirs != nil && v.yields(track, theirs)
		// A live memory that overtakes reads only some registers. It would get the id from the final, but not the MMSI, so that is given again.
		if yields || theirs != nil && theirs.ID == track.ID && (theirs.MMSI != 0 || theirs.Reacquired) {
			v.rename(track, tracking.Name{ID: theirs.ID, MMSI: theirs.MMSI, Particulars: theirs.Particulars, Reacquired: theirs.Reacquired})
		}
		if yields {
			continue
		}
		if claim, made := v.enter(track); made {
			claims = append(claims, claim)
		}
	}
	claims = v.enterMerges(claims)
	v.noteClaimed(r.Pledges, claims, heard)
	for _, notice := range notices {
		renamings = append(renamings, v.rivals(notice, tracks)...)
	}
	for i := range tracks {
		v.markFound(tracks[i].Was...)
	}
	v.noteNamesakes(r.Namesakes, notices)
	untitled := v.noteUntitled(r.Untitled)
	v.keepHeirs(r.Heirs)
	v.takeRenamings(append(renamings, v.seek(r.Sought, notices, tracks)...), tracks)
	v.keepReturns(r.Returns)
	return v.Register, Notice{
		TimeMs: timeMs, Claims: claims, Untitled: untitled, Followed: followed, Renamings: v.renamingsToTell(tracks),
		Lost: v.lostToTell(), Found: v.found, Kept: v.returnsToTell(), Ships: v.shipsToList(),
	}
}

// hear takes a claim's title if it is newer than the one that is known.
func (v *review) hear(claim *Claim) {
	entry, known := v.Titles[claim.ID]
	// The halves of a sector that has just divided can both give a title to an id that had none. One gives way.
	tied := claim.FromMs == entry.FromMs && claim.After < entry.After && !v.has(claim.After)
	if !known || claim.FromMs > entry.FromMs || tied {
		if entry.Title = claim.Title; v.has(claim.After) {
			entry.Gift = new(claim.Title)
		}
	}
	entry.HeardMs, entry.SeenMs, entry.Known, entry.Last = v.timeMs, v.timeMs, true, nil
	v.Titles[claim.ID] = entry
}

// match returns the claims by the places of their tracks. A claim has most of its track's labels, and
// if two tracks are like that, it is for the one that has its id already, or else more of the labels.
func (v *review) match(claims []Claim, tracks []api.Track) map[int]*Claim {
	byLabel := claimsByLabel(claims)
	type suitor struct{ place, shared int }
	best := map[*Claim]suitor{}
	for i := range tracks {
		track := &tracks[i]
		if !v.Shares(&track.State) {
			continue
		}
		claim, shared := mostShared(track, byLabel)
		if 2*shared <= len(track.Sources) {
			continue
		}
		if track.ID == claim.ID {
			shared = len(byLabel) + 1
		}
		if shared > best[claim].shared {
			best[claim] = suitor{i, shared}
		}
	}
	matched := make(map[int]*Claim, len(best))
	for claim, s := range best {
		matched[s.place] = claim
	}
	return matched
}

func claimsByLabel(claims []Claim) map[tracking.Label]*Claim {
	byLabel := map[tracking.Label]*Claim{}
	for i := range claims {
		for _, label := range claims[i].Labels {
			byLabel[label] = &claims[i]
		}
	}
	return byLabel
}

func mostShared(track *api.Track, byLabel map[tracking.Label]*Claim) (best *Claim, shared int) {
	counts := map[*Claim]int{}
	for _, label := range labelsOf(track) {
		if claim := byLabel[label]; claim != nil && claim.isAt(track) { // or its site has given the label to another since
			if counts[claim]++; counts[claim] > shared {
				best, shared = claim, counts[claim]
			}
		}
	}
	return best, shared
}

func (c *Claim) isAt(track *api.Track) bool {
	const furthestM = 600
	return geo.Within(furthestM, c.Lat, c.Lon, track.Lat, track.Lon)
}

// yields reports whether a track is to take a claim's id. Both sectors compare the same two titles, so only one does.
func (v *review) yields(track *api.Track, claim *Claim) bool {
	own, titled := v.Titles[track.ID]
	spokenFor := v.has(own.regionAt(v.timeMs)) || v.has(own.After) || own.HeardMs == v.timeMs
	switch {
	case track.ID == claim.ID, v.areParted(track.ID, claim.ID), v.isOutOfSight(claim.Title, v.timeMs, track.Lat, track.Lon):
		return false
	case !titled, !spokenFor:
		return true
	case own.SinceMs != claim.SinceMs:
		return claim.SinceMs < own.SinceMs
	}
	return claim.ID < track.ID
}

func (v *review) rename(track *api.Track, name tracking.Name) {
	name.Labels, name.Lat, name.Lon = labelsOf(track), track.Lat, track.Lon
	v.Names = append(v.Names, name)
}

// enter brings a track's title up to date, and returns a claim if a neighbour needs one.
func (v *review) enter(track *api.Track) (_ Claim, made bool) {
	entry, titled := v.Titles[track.ID]
	if !titled {
		if !v.titled.Contains(track.Lat, track.Lon) {
			return Claim{}, false
		}
		home := v.layout.RegionAt(v.index, track.Lat, track.Lon)
		entry.Title = Title{Before: home, After: home, FromMs: v.timeMs, SinceMs: v.timeMs}
	}
	if titled && entry.SeenMs < v.timeMs-1000 {
		entry.BackMs = v.timeMs
	}
	own := v.has(entry.regionAt(v.timeMs))
	switch {
	case !own:
		v.lapse(track, entry)
	case v.timeMs >= entry.FromMs:
		entry.Title, entry.HeardMs = v.steer(entry.Title, track, entry.FollowedMs == v.timeMs), v.timeMs
	}
	v.tellOfReturn(track, entry)
	entry.SeenMs, entry.Last = v.timeMs, v.lastSight(track, entry)
	v.Titles[track.ID] = entry
	if !own || v.unclaimed.Contains(track.Lat, track.Lon) {
		return Claim{}, false
	}
	claim := Claim{ID: track.ID, Title: entry.Title, Lat: track.Lat, Lon: track.Lon, Labels: labelsOf(track)}
	claim.Reacquired = track.Flags&api.Reacquired != 0 && track.Flags&api.Dark != 0 && !v.has(entry.After)
	if track.Flags&api.Dark != 0 && track.MMSI != 0 {
		claim.MMSI, claim.Particulars = track.MMSI, track.Particulars
	}
	return claim, true
}

// steer keeps an own title with the region in which its vessel lies, and gives it away if that is about to be a neighbour's.
func (v *review) steer(title Title, track *api.Track, followed bool) Title {
	title.Before = v.layout.RegionAt(v.index, track.Lat, track.Lon)
	title.After = title.Before
	const givenS, holdsCourseS = GivenAfterMs / 1000, 80
	scale := geo.ScaleAt(track.Lat)
	after := func(seconds float64) (lat, lon float64) {
		return track.Lat + float64(seconds*track.Vn)/scale.NorthM, geo.WrapLon(track.Lon + float64(seconds*track.Ve)/scale.EastM)
	}
	// One that is lost beyond the border will most likely return there. Both sectors would then show it, if the title stayed.
	lat, lon := after(givenS)
	sailsOn := v.timeMs-track.SeenMs <= NoticeDueAfterMs && !v.kept.Contains(after(holdsCourseS))
	leaves := followed && !v.titled.Contains(lat, lon) && (track.Flags&api.Coasting != 0 || sailsOn)
	if leaves || !v.kept.Contains(lat, lon) {
		title.After, title.FromMs = v.layout.Locate(lat, lon), v.timeMs+GivenAfterMs
	}
	return title
}

func labelsOf(track *api.Track) []tracking.Label {
	labels := make([]tracking.Label, len(track.Sources))
	for i, source := range track.Sources {
		labels[i] = tracking.Label{Site: source.Site, Label: source.Label}
	}
	return labels
}
