package promises

import (
	"fmt"
	"hash/maphash"
	"slices"

	"coastpic/internal/coast"
	"coastpic/internal/sector"
	"coastpic/internal/trial/truth"
)

// A crossing is a true vessel's passing from one sector's waters into another's. It is judged by the truth, so the
// tracker's own slips in that time count against it too.

const (
	// A crossing is watched for this long before and after. A vessel changes hands within it.
	crossingMs = 20_000
	// An id may change in a track's first seconds, and at the start of a run every track is new.
	youngMs = 15_000
)

// voyages is what the crossings need of the truth.
type voyages struct {
	regions  map[int32]int // where each vessel was last
	passages []passage     // in order of time
	labels   map[source][]spell
}

// passage is a vessel's move from one region to another.
type passage struct {
	vessel   int32
	timeMs   int64
	from, to int
}

// spell is a time from which a label follows one vessel.
type spell struct {
	fromMs int64
	vessel int32
}

func (v *voyages) note(layout *coast.Layout, second *truth.Second) {
	if v.labels == nil {
		v.regions, v.labels = map[int32]int{}, map[source][]spell{}
	}
	for i := range second.Vessels {
		vessel := &second.Vessels[i]
		region := layout.Locate(vessel.Lat, vessel.Lon)
		if last, known := v.regions[vessel.ID]; known && last != region {
			v.passages = append(v.passages, passage{vessel.ID, second.TimeMs, last, region})
		}
		v.regions[vessel.ID] = region
	}
	for _, scan := range second.Scans {
		site, _ := layout.SiteIndex(scan.Site)
		for _, origin := range scan.Origins {
			label := source{label: maphash.String(hashSeed, origin.Label), site: int32(site)}
			if spells := v.labels[label]; len(spells) == 0 || spells[len(spells)-1].vessel != origin.Vessel {
				v.labels[label] = append(spells, spell{scan.TimeMs, origin.Vessel})
			}
		}
	}
}

// origin returns the vessel behind a source of a picture of some time.
func (v *voyages) origin(one source, timeMs int64) int32 {
	for _, s := range slices.Backward(v.labels[one.ageless()]) {
		if s.fromMs <= timeMs-int64(one.ageMs) {
			return s.vessel
		}
	}
	return truth.Clutter
}

// showing is how one second's pictures show a vessel.
type showing struct {
	tracks  []shownTrack // that have most of their sources from it
	listed  bool         // any track has a source from it
	unheard bool         // a picture of that second lacks some mail
}

// showings returns those of a revision of a second, or nil if any region's picture was not had.
func (r *record) showings(timeMs int64, revision int, wanted map[int32]bool) map[int32]showing {
	shown := map[int32]showing{}
	for _, tile := range r.layout.Regions {
		contents := r.pictures[pictureName{tile.ID, timeMs, revision}]
		if len(contents) == 0 {
			return nil
		}
		p, sources := contents[0], r.shelf.take(contents[0].sources)
		for vessel := range wanted {
			s := shown[vessel]
			s.unheard = s.unheard || p.unheard != nil
			shown[vessel] = s
		}
		for i := range p.tracks {
			votes := map[int32]int32{}
			for _, one := range sources[:p.tracks[i].sources] {
				if vessel := r.voyages.origin(one, timeMs); wanted[vessel] {
					votes[vessel]++
				}
			}
			for vessel, count := range votes {
				s := shown[vessel]
				if s.listed = true; 2*count > p.tracks[i].sources {
					s.tracks = append(s.tracks, shownTrack{&p.tracks[i], p})
				}
				shown[vessel] = s
			}
			sources = sources[p.tracks[i].sources:]
		}
	}
	return shown
}

// crossings returns the passages between the sectors of a layout, but for those of a vessel that is still on its last.
func (r *record) crossings(layout *coast.Layout) (crossings []passage) {
	lastMs := map[int32]int64{}
	for _, p := range r.voyages.passages {
		then := layout.At(p.timeMs)
		if then.Regions[p.from].Sector == then.Regions[p.to].Sector || p.timeMs-crossingMs < max(lastMs[p.vessel], r.startMs+youngMs) {
			continue
		}
		crossings, lastMs[p.vessel] = append(crossings, p), p.timeMs+crossingMs
	}
	return crossings
}

// countCrossings returns three rows for revision 0, and three for the final.
func (r *record) countCrossings(layout *coast.Layout) (rows []Finding) {
	if len(layout.Sectors) == 1 {
		return nil
	}
	crossings, wanted := r.crossings(layout), map[int32]bool{}
	for _, c := range crossings {
		wanted[c.vessel] = true
	}
	for _, revision := range []int{0, sector.FinalRevision} {
		shown := map[int64]map[int32]showing{}
		for timeMs := r.startMs; timeMs <= r.endMs; timeMs += 1000 {
			shown[timeMs] = r.showings(timeMs, revision, wanted)
		}
		name := map[int]string{0: "revision 0", sector.FinalRevision: "the final"}[revision]
		renamed := Finding{Promise: Promise("a crossing keeps its id in " + name)}
		miscounted := Finding{Promise: Promise("a crossing shows its vessel once in " + name)}
		unflagged := Finding{Promise: Promise("a crossing that does not is flagged in " + name)}
		for _, c := range crossings {
			c.judge(shown, &renamed, &miscounted, &unflagged)
		}
		rows = append(rows, renamed, miscounted, unflagged)
	}
	return rows
}

// judge passes over a vessel that was not plainly tracked beforehand, and a crossing whose ends were not seen.
func (c passage) judge(shown map[int64]map[int32]showing, renamed, miscounted, unflagged *Finding) {
	before, after := shown[c.timeMs-crossingMs][c.vessel].tracks, shown[c.timeMs+crossingMs]
	if len(before) != 1 || after == nil {
		return
	}
	renamed.Examined++
	miscounted.Examined++
	if !slices.ContainsFunc(after[c.vessel].tracks, func(t shownTrack) bool { return t.id == before[0].id }) {
		renamed.breach("%v crossed at %d, and became %v", before[0], c.timeMs, after[c.vessel].tracks)
	}
	var wrong, unsaid []string
	for timeMs := c.timeMs - crossingMs; timeMs <= c.timeMs+crossingMs; timeMs += 1000 {
		if s := shown[timeMs][c.vessel]; shown[timeMs] != nil && (!s.listed || len(s.tracks) > 1) {
			wrong = append(wrong, fmt.Sprintf("%v at %d", s.tracks, timeMs))
			if !s.flagged() {
				unsaid = append(unsaid, wrong[len(wrong)-1])
			}
		}
	}
	if len(wrong) > 0 {
		miscounted.breach("%v crossed at %d, and was not shown once for %d s, from %s", before[0], c.timeMs, len(wrong), wrong[0])
		unflagged.Examined++
	}
	if len(unsaid) > 0 {
		unflagged.breach("%v crossed at %d, and was not shown once for %d s with no flag, from %s", before[0], c.timeMs, len(unsaid), unsaid[0])
	}
}

// flagged reports whether the pictures own up to a vessel that is missing or doubled.
func (s showing) flagged() bool {
	if !s.listed {
		return s.unheard
	}
	return slices.ContainsFunc(s.tracks, func(t shownTrack) bool { return t.border })
}
