package border

import (
	"maps"
	"math"
	"slices"

	"coastpic/api"
	"coastpic/internal/tracking"
	"coastpic/internal/tracking/geo"
)

// While it is unreported or mail is stalled, a vessel can sail right out of one sector's sight, and get a new id in the next. No claim then ever
// brings the two ids together. So a sector goes on telling of each vessel that it lost before any neighbour had taken up its id.

const (
	// lostToldForMs is how long a stall may last, and lostToldEveryMs how often the word is repeated.
	lostToldForMs, lostToldEveryMs = 10 * 60_000, 5000
	// An id that is younger than this may change without a word.
	establishedMs  = 15_000
	mostLostLabels = 8
)

// Lost is a vessel as its sector last saw it.
type Lost struct {
	ID     string           `json:"id"`
	TimeMs int64            `json:"time_ms"`
	Lat    float64          `json:"lat"`
	Lon    float64          `json:"lon"`
	Ve     float64          `json:"ve"`
	Vn     float64          `json:"vn"`
	MMSI   uint32           `json:"mmsi,omitempty"`
	Labels []tracking.Label `json:"labels"`
}

// lastSight returns what would have to be told of a track if it were lost now, or nil.
func (v *review) lastSight(track *api.Track, entry Entry) *Lost {
	if entry.Known || v.timeMs-entry.SinceMs < establishedMs || v.remote.Contains(track.Lat, track.Lon) {
		return nil
	}
	labels := labelsOf(track)
	return &Lost{track.ID, v.timeMs, track.Lat, track.Lon, track.Ve, track.Vn, track.MMSI, labels[:min(len(labels), mostLostLabels)]}
}

// markKnown notes that a neighbour has some ids, which so need never be told of.
func (v *review) markKnown(ids []string) {
	for _, id := range ids {
		if entry, titled := v.Titles[id]; titled {
			entry.Known, entry.Last, entry.FollowedMs = true, nil, v.timeMs
			v.Titles[id] = entry
		}
	}
}

func (v *review) lostToTell() (lost []Lost) {
	if v.timeMs%lostToldEveryMs != 0 {
		return nil
	}
	byID := map[string]*Lost{}
	for id, entry := range v.Titles {
		if entry.Last != nil && entry.SeenMs < v.timeMs && v.timeMs-entry.SeenMs <= lostToldForMs {
			byID[id] = entry.Last
		}
	}
	for _, id := range slices.Sorted(maps.Keys(byID)) {
		lost = append(lost, *byID[id])
	}
	return lost
}

// heirsOf returns the tracks that may be a neighbour's lost vessel. One that has its MMSI, or most of its labels, is sure.
func (v *review) heirsOf(lost *Lost, tracks []api.Track) (heirs []tracking.Renaming) {
	const slackM, fastestMps, nearM, driftMps = 500, 25, 200, 1
	if _, heardOf := v.Titles[lost.ID]; heardOf {
		return nil
	}
	scale, seconds := geo.ScaleAt(lost.Lat), float64(v.timeMs-lost.TimeMs)/1000
	speed := math.Sqrt(float64(lost.Ve*lost.Ve) + float64(lost.Vn*lost.Vn))
	reachM, onCourseM := slackM+float64(fastestMps*seconds), nearM+float64((driftMps+float64(speed/2))*seconds)
	for i := range tracks {
		t := &tracks[i]
		north := float64((t.Lat-lost.Lat)*scale.NorthM) - float64(lost.Vn*seconds)
		if math.Abs(north) > reachM {
			continue
		}
		east := float64(geo.WrapLon(t.Lon-lost.Lon)*scale.EastM) - float64(lost.Ve*seconds)
		offM, heir := math.Sqrt(float64(east*east)+float64(north*north)), tracking.Renaming{ID: t.ID, Was: lost.ID}
		switch {
		case lost.MMSI != 0 && t.MMSI == lost.MMSI && t.Flags&api.MMSIConflict == 0 && offM <= reachM:
			return []tracking.Renaming{heir}
		case offM > onCourseM, t.MMSI != 0:
		case 2*lost.labelsIn(t) > len(lost.Labels):
			heir.Maybe = !v.reach.Contains(lost.Lat, lost.Lon) // it has come a long way unseen, and labels are reused
			return []tracking.Renaming{heir}
		case v.Holds(lost.Lat, lost.Lon) && !v.Titles[t.ID].Known:
			heir.Maybe = true
			heirs = append(heirs, heir)
		}
	}
	return heirs
}

func (l *Lost) labelsIn(track *api.Track) (count int) {
	for _, label := range labelsOf(track) {
		if slices.Contains(l.Labels, label) {
			count++
		}
	}
	return count
}
