package border

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/identity"
	"coastpic/internal/tracking"
	"coastpic/internal/tracking/geo"
)

// While it is unreported or mail is stalled, a vessel can sail right out of one sector's sight, and get a new id in the next.
// No claim then ever brings the two ids together. So a sector tells of each vessel that it loses while no neighbour follows it,
// and the neighbours seek it among their newcomers.

const (
	// rememberedMs is as long as the tracker remembers a vessel.
	rememberedMs = 30 * 60_000
	// The word is repeated in case it was missed: often for a vessel on the border, which only stalled mail leaves unfollowed.
	nearToldEveryMs, farToldEveryMs = 5000, 120_000
	// An id that is younger than this may change without a word.
	establishedMs = 15_000
	// MostLostLabels are told of a vessel.
	MostLostLabels = 8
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
	// Heir is the track that a sector which seeks it has taken for it.
	Heir string `json:"-"`
}

// soughtForMs is longer for an MMSI, which can be known again for as long as any title is kept.
func (l *Lost) soughtForMs() int64 {
	if l.MMSI != 0 {
		return foreignKeptForMs
	}
	return rememberedMs
}

// lastSight returns what would have to be told of a track if it were lost now, or nil.
func (v *review) lastSight(track *api.Track, entry Entry) *Lost {
	followed := entry.Known && (!v.has(entry.After) || v.timeMs-entry.FollowedMs <= lapsesAfterMs && entry.isFamiliar())
	young := v.timeMs-entry.SinceMs < establishedMs && !v.wasWholeAt(entry.SinceMs)
	if followed || young || isHidden(track) || v.remote.Contains(track.Lat, track.Lon) {
		return nil
	}
	labels := labelsOf(track)
	return &Lost{track.ID, v.timeMs, track.Lat, track.Lon, track.Ve, track.Vn, track.MMSI, labels[:min(len(labels), MostLostLabels)], ""}
}

// Divided returns one half's register, with titles for the vessels that the whole remembered and did not show. Either half may find those again.
func (r Register) Divided(side *Side, whole *tracking.Fleet) Register {
	r.Titles, r.Sought = maps.Collect(maps.All(r.Titles)), slices.Clip(r.Sought)
	missing := slices.Clip(whole.Vessels)
	for _, gap := range whole.Gaps {
		if _, titled := r.Titles[gap.ID]; !titled && gap.BackMs == 0 {
			missing = append(missing, tracking.Vessel{ID: gap.ID, Absorbed: gap.Absorbed, MMSI: gap.MMSI, Last: gap.Last})
		}
	}
	entered := map[string]bool{}
	for _, vessel := range missing {
		entry, titled := r.Titles[vessel.ID]
		if vessel.ID == "" || vessel.Shown || vessel.Absorbed || entered[vessel.ID] {
			continue
		}
		entered[vessel.ID] = true
		last := vessel.Last
		lost := Lost{ID: vessel.ID, TimeMs: last.TimeMs, Lat: last.Lat, Lon: last.Lon, Ve: last.Ve, Vn: last.Vn, MMSI: vessel.MMSI}
		for _, track := range vessel.Tracks {
			lost.Labels = append(lost.Labels, tracking.Label{Site: track.Site, Label: track.Label})
		}
		if home := side.layout.Locate(last.Lat, last.Lon); !titled {
			entry.Title = Title{Before: home, After: home, FromMs: last.TimeMs, SinceMs: last.TimeMs}
		}
		if entry.SeenMs, entry.Known = whole.TimeMs, true; !side.has(entry.After) {
			r.Sought, entry.Last = append(r.Sought, lost), nil
		}
		r.Titles[vessel.ID] = entry
	}
	return r
}

// markFollowed notes that a neighbour has tracks with some ids, which so need not be told of.
func (v *review) markFollowed(ids []string) {
	for _, id := range ids {
		if entry, titled := v.Titles[id]; titled {
			if entry.Known, entry.FollowedMs, entry.MetMs = true, v.timeMs, cmp.Or(entry.MetMs, v.timeMs); entry.isFamiliar() {
				entry.Last = nil
			}
			v.Titles[id] = entry
		}
	}
}

func (e Entry) isFamiliar() bool { return e.Gift != nil || e.FollowedMs-e.MetMs >= establishedMs }

// markFound notes that the vessels of some ids go on under others.
func (v *review) markFound(ids ...string) {
	for _, id := range ids {
		if entry := v.Titles[id]; entry.Last != nil && entry.SeenMs < v.timeMs {
			entry.Last = nil
			v.Titles[id] = entry
		}
	}
}

// tellOfReturn ends the neighbours' searches for a track's id, if that is back, and for those of theirs that it has taken over.
func (v *review) tellOfReturn(track *api.Track, entry Entry) {
	if entry.SeenMs < v.timeMs-1000 && (entry.Last != nil || v.WasShared(v.Side, track.ID)) {
		v.found = append(v.found, tracking.Renaming{ID: track.ID, Was: track.ID})
	}
	for _, was := range track.Was {
		if former := v.Titles[was]; former.SeenMs < v.timeMs-1000 && !former.isFound() && v.WasShared(v.Side, was) && !inUse(was, v.tracks) {
			former.FoundMs = v.timeMs
			v.Titles[was] = former
			v.tellOfHeir(tracking.Renaming{ID: track.ID, Was: was})
		}
	}
}

// keepReturns keeps each for as long as live steps can be ahead of the finals, and so take to learn of it.
func (v *review) keepReturns(before []identity.Finding) {
	isNew := map[string]bool{}
	for _, found := range v.found {
		v.Returns, isNew[found.Was] = append(v.Returns, identity.Finding{ID: found.ID, Was: []string{found.Was}, TimeMs: v.timeMs}), true
	}
	for _, found := range before {
		if v.timeMs-found.TimeMs <= alerts.LongestShadowMs && !isNew[found.Was[0]] {
			v.Returns = append(v.Returns, found)
		}
	}
}

func (v *review) returnsToTell() (returns []identity.Finding) {
	for _, found := range v.Returns {
		if v.timeMs-found.TimeMs <= establishedMs || v.timeMs%nearToldEveryMs == 0 {
			returns = append(returns, found)
		}
	}
	return returns
}

// IsSpent reports whether the vessel of an id that went at some time has turned up under another or, if it is dark, has been claimed
// long since. Its labels may then be any vessel's.
func (r Register) IsSpent(id string, goneMs int64, dark bool) bool {
	entry := r.Titles[id]
	return entry.isFound() || dark && entry.Known && entry.HeardMs-goneMs > alerts.LongestShadowMs
}

func (e Entry) isFound() bool { return e.FoundMs > e.SeenMs }

// noteStalls keeps each loss for as long as a neighbour that may have the vessel cannot be heard, while there is room.
func (v *review) noteStalls() {
	const mostTitles = 100_000
	if len(v.doubt) == 0 || len(v.Titles) > mostTitles {
		return
	}
	for id, entry := range v.Titles {
		if l := entry.Last; l != nil && v.timeMs-max(entry.SeenMs, entry.StalledMs) <= l.soughtForMs() && v.doubt.meets(Course{l.Lat, l.Lon, l.Lat, l.Lon}) {
			entry.StalledMs = v.timeMs
			v.Titles[id] = entry
		}
	}
}

func (e Entry) isUntoldAt(timeMs int64) bool {
	return e.Last != nil && e.StalledMs != 0 && timeMs-e.StalledMs <= ownKeptForMs
}

func (v *review) lostToTell() (lost []Lost) {
	for _, entry := range v.Titles {
		if entry.Last == nil {
			continue
		}
		everyMs, ageMs := int64(nearToldEveryMs), v.timeMs-entry.SeenMs
		if v.unclaimed.Contains(entry.Last.Lat, entry.Last.Lon) {
			everyMs = farToldEveryMs
		}
		if ageMs%everyMs == 1000 && (ageMs <= entry.Last.soughtForMs() || entry.isUntoldAt(v.timeMs)) {
			lost = append(lost, *entry.Last)
		}
	}
	slices.SortFunc(lost, func(a, b Lost) int { return cmp.Compare(a.ID, b.ID) })
	return lost
}

// seek brings the sought vessels up to date, and returns the tracks that may be those.
func (v *review) seek(before []Lost, notices []Notice, tracks []api.Track) (heirs []tracking.Renaming) {
	var told []Lost
	outdated := map[string]bool{}
	for _, notice := range notices {
		for _, lost := range notice.Lost {
			told, outdated[lost.ID] = append(told, lost), true
		}
		for _, found := range notice.Found {
			if entry, titled := v.Titles[found.Was]; titled && found.ID != found.Was && notice.TimeMs > entry.SeenMs {
				entry.Known, entry.FoundMs = true, notice.TimeMs
				v.Titles[found.Was] = entry
			}
			if !found.Maybe {
				outdated[found.Was] = true
				v.markFound(found.Was)
			}
		}
	}
	v.Sought = slices.DeleteFunc(slices.Clone(before), func(l Lost) bool {
		return outdated[l.ID] || v.timeMs-l.TimeMs > l.soughtForMs() || v.Titles[l.ID].SeenMs == v.timeMs
	})
	if len(v.Sought)+len(told) == 0 {
		v.Sought = nil // as it is after a snapshot
		return nil
	}
	mmsis, labels := map[uint32]bool{}, map[tracking.Label]bool{}
	for i := range told {
		mmsis[told[i].MMSI] = told[i].MMSI != 0
		for _, label := range told[i].Labels {
			labels[label] = true
		}
	}
	isTold := func(s api.Source) bool { return labels[tracking.Label{Site: s.Site, Label: s.Label}] }
	var near, young []newcomer
	for i := range tracks {
		inReach := mmsis[tracks[i].MMSI] || !v.remote.Contains(tracks[i].Lat, tracks[i].Lon) || len(labels) > 0 && tracks[i].MMSI == 0 && slices.ContainsFunc(tracks[i].Sources, isTold)
		if entry, titled := v.Titles[tracks[i].ID]; titled && v.has(entry.regionAt(v.timeMs)) && inReach {
			if near = append(near, newcomer{&tracks[i], entry.SinceMs}); v.timeMs-entry.SinceMs < establishedMs {
				young = append(young, newcomer{&tracks[i], entry.SinceMs})
			}
		}
	}
	for i := range v.Sought {
		heirs = append(heirs, v.find(&v.Sought[i], young)...)
	}
	for i := range told {
		heirs = append(heirs, v.find(&told[i], near)...)
	}
	v.Sought = append(v.Sought, told...)
	return heirs
}

// find returns a sought vessel's heirs. If there is plainly one, the neighbours are told.
func (v *review) find(lost *Lost, tracks []newcomer) []tracking.Renaming {
	if lost.Heir != "" {
		return nil
	}
	heirs := v.heirsOf(lost, tracks)
	if len(heirs) == 1 && (!heirs[0].Maybe || heirs[0].Odds != 0) {
		lost.Heir = heirs[0].ID
		v.tellOfHeir(heirs[0])
	}
	return heirs
}

// tellOfHeir tells the neighbours, and the sector's own watch.
func (v *review) tellOfHeir(heir tracking.Renaming) {
	v.Heirs = slices.DeleteFunc(v.Heirs, func(f identity.Finding) bool { return f.ID == heir.ID && f.Was[0] == heir.Was })
	v.found, v.Heirs = append(v.found, heir), append(v.Heirs, identity.Finding{ID: heir.ID, Was: []string{heir.Was}, TimeMs: v.timeMs})
}

// keepHeirs keeps each for as long as the watch could still know its vessel again, unless the two prove to be different vessels.
func (v *review) keepHeirs(before []identity.Finding) {
	for _, heir := range before {
		if v.timeMs-heir.TimeMs <= alerts.LongestShadowMs && min(v.Titles[heir.ID].SeenMs, v.Titles[heir.Was[0]].SeenMs)-heir.TimeMs < establishedMs {
			v.Heirs = append(v.Heirs, heir)
		}
	}
}

// newcomer is one of the sector's own tracks, with the time of its title.
type newcomer struct {
	*api.Track
	sinceMs int64
}

// heirsOf returns the tracks that may be a neighbour's lost vessel. One that has its MMSI is sure. So is one on its course that has
// most of its labels, unless it has come a long way unseen, since labels are reused.
func (v *review) heirsOf(lost *Lost, tracks []newcomer) (heirs []tracking.Renaming) {
	const slackM, fastestMps, nearM, driftMps, plainOdds = 500, 25, 200, 1, 1000
	scale, seconds := geo.ScaleAt(lost.Lat), float64(v.timeMs-lost.TimeMs)/1000
	speed, inSight := math.Sqrt(float64(lost.Ve*lost.Ve)+float64(lost.Vn*lost.Vn)), v.reach.Contains(lost.Lat, lost.Lon)
	reachM, onCourseM := slackM+float64(fastestMps*seconds), nearM+float64((driftMps+float64(speed/2))*seconds)
	longAgo := v.timeMs-lost.TimeMs > rememberedMs
	for _, t := range tracks {
		north := float64((t.Lat-lost.Lat)*scale.NorthM) - float64(lost.Vn*seconds)
		if t.MMSI != 0 && t.MMSI != lost.MMSI || math.Abs(north) > reachM || !inSight && t.sinceMs < lost.TimeMs-establishedMs {
			continue
		}
		east := float64(geo.WrapLon(t.Lon-lost.Lon)*scale.EastM) - float64(lost.Ve*seconds)
		offM, heir := math.Sqrt(float64(east*east)+float64(north*north)), tracking.Renaming{ID: t.ID, Was: lost.ID}
		switch {
		case t.MMSI != 0 && t.Flags&api.MMSIConflict == 0 && offM <= reachM:
			return []tracking.Renaming{heir}
		case offM > onCourseM, t.MMSI != 0:
		case 2*labelsIn(lost.Labels, t.Track) > len(lost.Labels) && (inSight || lost.movesAs(t.Track)):
			if heir.Maybe = !inSight || longAgo; !longAgo {
				heir.Odds = plainOdds
			}
			return []tracking.Renaming{heir}
		case longAgo:
		case offM <= nearM && lost.movesAs(t.Track) && v.timeMs-lost.TimeMs <= alerts.LongestShadowMs:
			heir.Maybe, heir.Odds = true, plainOdds
			heirs = append(heirs, heir)
		case (v.Holds(lost.Lat, lost.Lon) || lost.movesAs(t.Track)) && !v.Titles[t.ID].Known:
			heir.Maybe = true
			heirs = append(heirs, heir)
		}
	}
	return heirs
}

func (l *Lost) movesAs(track *api.Track) bool {
	const alikeMps = 2
	return math.Abs(track.Ve-l.Ve) <= alikeMps && math.Abs(track.Vn-l.Vn) <= alikeMps
}

func labelsIn(labels []tracking.Label, track *api.Track) (count int) {
	for _, source := range track.Sources {
		if slices.Contains(labels, tracking.Label{Site: source.Site, Label: source.Label}) {
			count++
		}
	}
	return count
}
