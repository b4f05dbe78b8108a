package fleet

import (
	"cmp"
	"sort"

	"coastpic/api"
	"coastpic/internal/tracking/prefetch"
)

// matched is what matchIDs finds in a batch of tracks.
type matched struct {
	born, awake []int
	strangers   []int // the tracks that only a site holds which the second does not list
	vanished    []*Lost
	owners      []owner
	longestM    float64
}

// matchIDs gives each track the vessel with its id, or a new one, and returns the places of the new ones and the vessels left over.
func (f *Fleet) matchIDs(before []*Vessel, sensors *Sensors) (born []int, vanished []*Lost) {
	f.Vessels, f.Glances, f.keys = make([]*Vessel, len(f.Tracks)), takeGlances(len(f.Tracks)), make([]uint64, len(f.Tracks))
	after := func(count int) int { // the vessels that go with the first so many tracks
		return sort.Search(len(before), func(k int) bool { return count == 0 || before[k].ID > f.Tracks[count-1].ID })
	}
	batches := InBatches(len(f.Tracks), func(first, end int) matched {
		return f.matchBatch(first, end, before[after(first):after(end)], sensors)
	})
	strangers := map[string]int32{}
	for _, m := range append(batches, f.matchBatch(0, 0, before[after(len(f.Tracks)):], sensors)) {
		born, vanished, f.waking = append(born, m.born...), append(vanished, m.vanished...), append(f.waking, m.awake...)
		f.owners, f.LongestM = append(f.owners, m.owners...), max(f.LongestM, m.longestM)
		for _, i := range m.strangers {
			site := OnlySite(&f.Tracks[i])
			strangers[site] = cmp.Or(strangers[site], int32(-1-len(strangers)))
			f.Glances[i].Site = strangers[site]
		}
	}
	return born, vanished
}

// OnlySite returns the site that all of a track's sources are of, or "".
func OnlySite(t *api.Track) string {
	if len(t.Sources) == 0 {
		return ""
	}
	for k := len(t.Sources) - 1; k > 0; k-- {
		if t.Sources[k].Site != t.Sources[0].Site {
			return ""
		}
	}
	return t.Sources[0].Site
}

func (f *Fleet) matchBatch(first, end int, before []*Vessel, sensors *Sensors) (m matched) {
	loseFirst := func() {
		m.vanished, m.owners = append(m.vanished, &Lost{Vessel: *before[0], LostMs: f.TimeMs}), appendOwner(m.owners, before[0], f.TimeMs)
		before = before[1:]
	}
	m.awake = make([]int, 0, end-first)
	for i := first; i < end; i++ {
		if len(before) > fetchedAhead {
			prefetch.Value(before[fetchedAhead])
			prefetch.Text(before[fetchedAhead/2].ID)
		}
		prefetch.Value(&f.Tracks[min(i+2*fetchedAhead, end-1)])
		prefetchParts(&f.Tracks[min(i+fetchedAhead, end-1)])
		t := &f.Tracks[i]
		site, known := sensors.numberOf(OnlySite(t))
		if !known {
			m.strangers = append(m.strangers, i)
		}
		f.Glances[i], f.keys[i] = glanceAt(t, site), keyOf(t.ID)
		m.longestM = max(m.longestM, f.Glances[i].LengthM)
		for len(before) > 0 && before[0].ID < t.ID {
			loseFirst()
		}
		if len(before) > 0 && before[0].ID == t.ID {
			f.Vessels[i], before = before[0], before[1:]
			if f.dozesOn(f.Vessels[i], t) {
				continue
			}
			m.owners = appendOwner(m.owners, f.Vessels[i], f.TimeMs)
		}
		m.awake, f.Glances[i].awake = append(m.awake, i), true
	}
	for len(before) > 0 {
		loseFirst()
	}
	for _, i := range m.awake { // each is allocated apart, or one that dozes would keep its whole batch alive
		if f.Vessels[i] != nil {
			f.Vessels[i] = new(*f.Vessels[i])
		} else {
			f.Vessels[i], m.born = &Vessel{ID: f.Tracks[i].ID, BornMs: f.TimeMs}, append(m.born, i)
		}
	}
	return m
}

// prefetchParts asks memory for what a track points at.
func prefetchParts(t *api.Track) {
	prefetch.Text(t.ID)
	prefetch.Value(t.Particulars)
	prefetch.Slice(t.Sources)
}
