package border

import (
	"math"
	"slices"
	"strings"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/prefetch"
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

func (d Doubt) covers(track *api.Track) bool { return len(d) > 0 && d.meets(CourseOf(&track.State)) }

func (d Doubt) meets(c Course) bool {
	return slices.ContainsFunc(d, func(w coast.Waters) bool { return c.Meets(&w) })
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

// mayHaveTwoIDs reports whether a neighbour may have a vessel under another id, though all its mail has come. After a gap each
// sector names the vessel for itself, and the live steps hear of the other's name only through the finals, and then hold out for
// some seconds. So a track is in doubt if the neighbour must show one of its labels: by a claim, or since an unclaimed one lies in its waters.
// Until the neighbour says that it follows the id, so is any that lies there, or lists an older id that the neighbour holds.
func (r Register) mayHaveTwoIDs(side *Side, timeMs int64, track *api.Track, own Entry) bool {
	if side.inland.Contains(track.Lat, track.Lon) {
		return false
	}
	switch owed, others := r.duties(side, timeMs, track); {
	case !side.offing.Contains(track.Lat, track.Lon), others > 0, owed < len(track.Sources) && !side.Holds(track.Lat, track.Lon) && !side.wasWholeAt(r.TimeMs-NoticeDueAfterMs):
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

// Shows reports whether a sector shows a track at a second, and makes the track as it is shown. A sector shows those that it owns,
// those for which no claim vouches, under other ids, and those on its border whose titles are not yet known on both sides.
func (r Register) Shows(side *Side, doubt Doubt, timeMs int64, track *api.Track) bool {
	if len(side.layout.Sectors) == 1 {
		return true
	}
	if r.HasNamesake(side, timeMs, track) {
		track.Flags |= api.MMSIConflict
	}
	for _, id := range r.shownAbroad[track.ID] {
		if !slices.Contains(track.Was, id) {
			track.Was = append(slices.Clip(track.Was), id)
		}
	}
	entry, titled := r.Titles[track.ID]
	switch next := r.Lapsed[track.ID]; {
	case next != "" && timeMs == r.TimeMs:
		track.ID, track.Was = next, append(slices.Clip(track.Was), track.ID)
	case (!titled || side.has(entry.regionAt(timeMs)) && !side.isTold(entry, timeMs)) && side.straddles(track):
	case r.Owns(side, timeMs, track):
		if !doubt.covers(track) && !r.mayHaveTwoIDs(side, timeMs, track, entry) {
			return true
		}
	case !r.owes(side, timeMs, track):
		return false
	case titled && !side.has(entry.regionAt(timeMs)):
		track.ID, track.Was = tracking.AnotherID(track.ID, side.Mint, entry.SinceMs-1), append(slices.Clip(track.Was), track.ID)
	}
	track.Flags |= api.Border
	return true
}

// ShownNearABorder returns the id under which a sector shows a track that a neighbour may have too, or "".
func (r Register) ShownNearABorder(side *Side, doubt Doubt, timeMs int64, track *api.Track) string {
	if len(side.layout.Sectors) == 1 || !side.Shares(&track.State) {
		return ""
	}
	if shown := *track; r.Shows(side, doubt, timeMs, &shown) {
		return shown.ID
	}
	return ""
}

// Shown returns those of a second's tracks that a sector shows, in order of id. It does so in place, unless the coast has one sector.
func (r Register) Shown(side *Side, doubt Doubt, timeMs int64, tracks []api.Track) []api.Track {
	if len(side.layout.Sectors) == 1 {
		return tracks
	}
	all := tracks[:0]
	for i := range tracks {
		if prefetchID(tracks, i); !r.Shows(side, doubt, timeMs, &tracks[i]) {
			continue
		}
		if all = all[:len(all)+1]; len(all) <= i {
			all[len(all)-1] = tracks[i]
		}
	}
	for i := 1; i < len(all); i++ {
		if all[i].ID < all[i-1].ID { // some have taken other ids
			slices.SortStableFunc(all, func(a, b api.Track) int { return strings.Compare(a.ID, b.ID) })
			break
		}
	}
	return all
}

// prefetchID asks memory for the id of a track that comes a little after one, since each is looked up among the titles.
func prefetchID(tracks []api.Track, i int) {
	const ahead = 8
	prefetch.Head(&tracks[min(i+2*ahead, len(tracks)-1)])
	prefetch.Text(tracks[min(i+ahead, len(tracks)-1)].ID)
}
