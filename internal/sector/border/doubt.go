package border

import (
	"math"
	"slices"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking"
	"coastpic/internal/tracking/geo"
)

// Exactly one sector shows a vessel only once its title is known on both sides. Until then it is better shown twice than
// not at all, and its tracks are flagged border.

// Doubt is the waters in which a neighbour may be showing vessels without the sector's knowledge, since its mail is lacking.
type Doubt []coast.Waters

// With adds all that one of the side's neighbours fuses.
func (d Doubt) With(side *Side, neighbour string) Doubt {
	index, _ := side.layout.SectorIndex(neighbour)
	return append(d, side.layout.Waters(index, ReachM))
}

func (d Doubt) covers(track *api.Track) bool {
	return slices.ContainsFunc(d, func(w coast.Waters) bool { return CourseOf(&track.State).Meets(&w) })
}

// straddles reports whether the box around a track's 99% ellipse lies partly in the sector's waters, and partly in another's.
func (s *Side) straddles(track *api.Track) bool {
	// From further off, the neighbour's claim might never come, or not before a fast craft had been shown twice.
	const chiSquare99, furthestM = 9.21, 350
	scale, cov := geo.ScaleAt(track.Lat), track.WithoutExtent().Cov
	east, north := min(furthestM, math.Sqrt(chiSquare99*cov[0]))/scale.EastM, min(furthestM, math.Sqrt(chiSquare99*cov[4]))/scale.NorthM
	south, west := track.Lat-north, geo.WrapLon(track.Lon-east)
	north, east = track.Lat+north, geo.WrapLon(track.Lon+east)
	return s.own.Meets(south, west, north, east) && (!s.own.Contains(south, west) || !s.own.Contains(north, east))
}

// noteClaimed keeps the labels of the claimed vessels that can be over the border by the live steps' time.
func (v *review) noteClaimed(claims []Claim) {
	for i := range claims {
		if claim := &claims[i]; v.offing.Contains(claim.Lat, claim.Lon) {
			if v.Claimed == nil {
				v.Claimed = map[tracking.Label]string{}
			}
			for _, label := range claim.Labels {
				v.Claimed[label] = claim.ID
			}
		}
	}
}

// mayHaveTwoIDs reports whether a neighbour may have a vessel under another id, though all its mail has come. After a gap each
// sector names the vessel for itself, and the live steps hear of the other's name only through the finals, and then hold out for
// some seconds. So a track is in doubt if the neighbour claims one of its labels under another id. Until the neighbour says that
// it follows the id, so is one that lies in the neighbour's waters, or lists an older id that the neighbour holds.
func (r Register) mayHaveTwoIDs(side *Side, timeMs int64, track *api.Track, own Entry) bool {
	isClaimed := func(s api.Source) bool {
		id, claimed := r.Claimed[tracking.Label{Site: s.Site, Label: s.Label}]
		return claimed && id != track.ID && !side.has(r.Titles[id].regionAt(timeMs))
	}
	switch {
	case side.inland.Contains(track.Lat, track.Lon):
		return false
	case slices.ContainsFunc(track.Sources, isClaimed):
		return true
	case own.FollowedMs != 0 && own.FollowedMs == r.TimeMs:
		return false
	}
	isNeighbours := func(id string) bool {
		entry, titled := r.Titles[id]
		return titled && !side.has(entry.regionAt(timeMs)) && (own.SinceMs == 0 || entry.SinceMs < own.SinceMs)
	}
	const answeredWithinMs = 2 * (NoticeDueAfterMs + 1000) // a claim goes, a final takes up its id, and the word of that comes back
	unanswered := !side.Holds(track.Lat, track.Lon) && r.TimeMs-own.SinceMs >= answeredWithinMs
	return unanswered || slices.ContainsFunc(track.Was, isNeighbours) || slices.ContainsFunc(track.MaybeWas, isNeighbours)
}

// isForsaken reports whether a title is a neighbour's whose newest notice has not claimed it, though it could have.
func (r Register) isForsaken(side *Side, timeMs int64, entry Entry) bool {
	justGiven := side.has(entry.Before) && r.TimeMs < entry.FromMs+NoticeDueAfterMs
	return !side.has(entry.regionAt(timeMs)) && entry.HeardMs < r.TimeMs && !justGiven
}

// Shows reports whether a sector shows a track at a second, and with which flag. It shows those that it owns, and those
// on its border whose titles are not yet known on both sides. It leaves one in its waters to a neighbour only on fresh
// word, or while the picture says that the neighbour is unheard.
func (r Register) Shows(side *Side, doubt Doubt, timeMs int64, track *api.Track) (shown bool, flag api.Flags) {
	if len(side.layout.Sectors) == 1 {
		return true, 0
	}
	entry, titled := r.Titles[track.ID]
	if (!titled || side.has(entry.regionAt(timeMs)) && !side.isTold(entry, timeMs)) && side.straddles(track) {
		return true, api.Border
	}
	if titled && !doubt.covers(track) && r.isForsaken(side, timeMs, entry) && side.titled.Contains(track.Lat, track.Lon) {
		return true, api.Border
	}
	if doubt.covers(track) || r.mayHaveTwoIDs(side, timeMs, track, entry) {
		flag = api.Border
	}
	return r.Owns(side, timeMs, track), flag
}

// Shown returns those of a second's tracks that a sector shows. It does not change the list.
func (r Register) Shown(side *Side, doubt Doubt, timeMs int64, tracks []api.Track) []api.Track {
	if len(side.layout.Sectors) == 1 {
		return tracks
	}
	all := make([]api.Track, 0, len(tracks))
	for i := range tracks {
		if shown, flag := r.Shows(side, doubt, timeMs, &tracks[i]); shown {
			all = append(all, tracks[i])
			all[len(all)-1].Flags |= flag
		}
	}
	return all
}
