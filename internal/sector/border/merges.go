package border

import (
	"maps"
	"slices"

	"coastpic/api"
	"coastpic/internal/tracking"
	"coastpic/internal/tracking/geo"
)

// A merge can be undone in any sector, so all that the undo needs goes with the track. Its claim says what has become of both
// vessels, and the id that it hides keeps a title, which is steered and claimed as a shown one's is.

// MergesWith returns the register's merges, with any newer word in some notices.
func (r Register) MergesWith(notices []Notice) tracking.Merges {
	merges := tracking.Merges(maps.Collect(maps.All(r.Merges)))
	for _, notice := range notices {
		for i := range notice.Claims {
			for _, told := range notice.Claims[i].Merges {
				merges[told.Act] = merges[told.Act].With(&told)
			}
		}
	}
	return merges
}

// enterMerges adds the merges to a final's claims.
func (v *review) enterMerges(claims []Claim) []Claim {
	for _, act := range slices.Sorted(maps.Keys(v.Merges)) {
		merge := v.Merges[act]
		for _, side := range merge.Sides {
			if side.Track != "" && side.Track != side.ID && !merge.Undone && claimOf(claims, side.ID) < 0 && !inUse(side.ID, v.tracks) {
				if v.Titles[side.Track].FollowedMs == v.timeMs {
					v.markFollowed([]string{side.ID})
				}
				if claim, made := v.enter(v.hiddenTrack(side)); made {
					claims = append(claims, claim)
				}
			}
			// Its last sight under that id may have been its partner's.
			if entry := v.Titles[side.ID]; merge.Undone && entry.Last != nil && entry.Last.TimeMs-side.Last.TimeMs > establishedMs {
				v.markFound(side.ID)
			}
		}
		if at := max(claimOf(claims, merge.Sides[0].Track), claimOf(claims, merge.Sides[1].Track)); at >= 0 {
			claims[at].Merges = append(claims[at].Merges, merge)
		}
	}
	return claims
}

// hiddenTrack goes where the shown one does, unless that is far off, so that both titles change hands in the same second.
func (v *review) hiddenTrack(side tracking.Side) *api.Track {
	hidden := &api.Track{ID: side.ID, State: side.Last.State, SeenMs: side.Last.TimeMs}
	for i := range v.tracks {
		if t := &v.tracks[i]; t.ID == side.Track && geo.Within(flaggedWithinM, t.Lat, t.Lon, hidden.Lat, hidden.Lon) {
			hidden.State, hidden.SeenMs, hidden.Flags = t.State, t.SeenMs, t.Flags&api.Coasting
		}
	}
	return hidden
}

// isHidden reports whether a track only stands for an id that a merge hides.
func isHidden(track *api.Track) bool { return len(track.Sources) == 0 && track.Existence == 0 }

func claimOf(claims []Claim, id string) int {
	return slices.IndexFunc(claims, func(c Claim) bool { return c.ID == id })
}

// areParted reports whether two ids are those of a merge that has just been undone. A neighbour's claim may be from before that.
func (v *review) areParted(id, other string) bool {
	for _, merge := range v.Merges {
		if a, b := merge.Sides[0].ID, merge.Sides[1].ID; merge.Undone && (a == id && b == other || a == other && b == id) {
			return true
		}
	}
	return false
}
