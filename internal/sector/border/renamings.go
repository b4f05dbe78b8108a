package border

import (
	"slices"

	"coastpic/api"
	"coastpic/internal/identity"
	"coastpic/internal/tracking"
)

// When two sectors have shown one vessel, the one that gives way renames a track that it then no longer shows. So the other
// must list that id among its track's former ones. It learns it from the rival's notices while it is still shown or, if that was lost, from a later notice.

// renamingsToTell returns the ids that the sector has shown, and that have ended in a neighbour's track.
func (v *review) renamingsToTell(tracks []api.Track) (renamings []tracking.Renaming) {
	for i := range tracks {
		for _, was := range tracks[i].Was {
			if former, titled := v.Titles[was]; (titled && v.has(former.Before) || v.Untitled[was] != 0) && !v.Owns(v.Side, v.timeMs, &tracks[i]) && !inUse(was, tracks) {
				renamings = append(renamings, tracking.Renaming{ID: tracks[i].ID, Was: was})
			}
		}
	}
	return renamings
}

// Listing returns the register for a live step, whose tracks also list the ids that neighbours' live pictures have had for them.
func (r Register) Listing(shown []identity.Finding) Register {
	r.shownAbroad = make(map[string][]string, len(shown))
	for _, track := range shown {
		r.shownAbroad[track.ID] = track.Was
	}
	return r
}

// noteUntitled keeps each id that the sector shows without a claim, for as long as a track can list it. It returns this final's.
func (v *review) noteUntitled(before map[string]int64) (shown []Claim) {
	note := func(id string, shownMs int64) {
		if v.Untitled == nil {
			v.Untitled = map[string]int64{}
		}
		v.Untitled[id] = shownMs
	}
	for id, shownMs := range before {
		if v.timeMs-shownMs <= ownKeptForMs {
			note(id, shownMs)
		}
	}
	for i := range v.tracks {
		t := &v.tracks[i]
		if _, titled := v.Titles[t.ID]; !titled && (v.Holds(t.Lat, t.Lon) || v.straddles(t) || v.owes(v.Side, v.timeMs, t)) {
			note(t.ID, v.timeMs)
			shown = append(shown, Claim{ID: t.ID, Lat: t.Lat, Lon: t.Lon, Labels: labelsOf(t)})
		}
	}
	return shown
}

// takeRenamings takes those that concern the sector's own tracks, and that these do not list yet.
func (v *review) takeRenamings(renamings []tracking.Renaming, tracks []api.Track) {
	if len(renamings) == 0 {
		return
	}
	byID := make(map[string]*api.Track, len(tracks))
	for i := range tracks {
		byID[tracks[i].ID] = &tracks[i]
	}
	for _, r := range renamings {
		track := byID[r.ID]
		if track == nil || v.areParted(r.ID, r.Was) {
			continue
		}
		if byID[r.Was] == nil && v.Owns(v.Side, v.timeMs, track) && !slices.Contains(track.Was, r.Was) && (!r.Maybe || !slices.Contains(track.MaybeWas, r.Was)) {
			v.Renamings = append(v.Renamings, r)
		}
	}
}

func inUse(id string, tracks []api.Track) bool {
	return slices.ContainsFunc(tracks, func(t api.Track) bool { return t.ID == id })
}

// labelsFromSitesOf counts a track's labels from the sites that a claim has. If the claim lacks many of them, its sender has
// those on another vessel, as on the ship beside a tug. It may not have heard the other sites at all.
func labelsFromSitesOf(claim *Claim, track *api.Track) (count int) {
	for _, source := range track.Sources {
		if slices.ContainsFunc(claim.Labels, func(l tracking.Label) bool { return l.Site == source.Site }) {
			count++
		}
	}
	return count
}

// rivals returns the ids that will give way to a track, once their sender hears of that: the two share most of their labels, and
// the track has the older title, or the only one. None will if the sender follows that track already, as another vessel.
func (v *review) rivals(notice Notice, tracks []api.Track) (renamings []tracking.Renaming) {
	byLabel := claimsByLabel(slices.Concat(notice.Untitled, notice.Claims))
	if len(byLabel) == 0 {
		return nil
	}
	for i := range tracks {
		track := &tracks[i]
		if !v.Shares(&track.State) {
			continue
		}
		claim, shared := mostShared(track, byLabel)
		if claim == nil || claim.ID == track.ID || 2*shared <= max(len(claim.Labels), labelsFromSitesOf(claim, track)) {
			continue
		}
		if (claim.Title == Title{} || !v.yields(track, claim)) && !slices.Contains(notice.Followed, track.ID) {
			renamings = append(renamings, tracking.Renaming{ID: track.ID, Was: claim.ID})
		}
	}
	return renamings
}
