package alerts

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
	vanished    []*lost
	owners      []owner
	longestM    float64
}

// matchIDs gives each track the vessel with its id, or a new one, and returns the places of the new ones and the vessels left over.
func (f *fleet) matchIDs(before []*vessel, sensors *sensors) (born []int, vanished []*lost) {
	f.vessels, f.glances, f.keys = make([]*vessel, len(f.tracks)), takeGlances(len(f.tracks)), make([]uint64, len(f.tracks))
	after := func(count int) int { // the vessels that go with the first so many tracks
		return sort.Search(len(before), func(k int) bool { return count == 0 || before[k].ID > f.tracks[count-1].ID })
	}
	batches := inBatches(len(f.tracks), func(first, end int) matched {
		return f.matchBatch(first, end, before[after(first):after(end)], sensors)
	})
	strangers := map[string]int32{}
	for _, m := range append(batches, f.matchBatch(0, 0, before[after(len(f.tracks)):], sensors)) {
		born, vanished, f.waking = append(born, m.born...), append(vanished, m.vanished...), append(f.waking, m.awake...)
		f.owners, f.longestM = append(f.owners, m.owners...), max(f.longestM, m.longestM)
		for _, i := range m.strangers {
			site := onlySite(&f.tracks[i])
			strangers[site] = cmp.Or(strangers[site], int32(-1-len(strangers)))
			f.glances[i].site = strangers[site]
		}
	}
	return born, vanished
}

func (f *fleet) matchBatch(first, end int, before []*vessel, sensors *sensors) (m matched) {
	loseFirst := func() {
		m.vanished, m.owners = append(m.vanished, &lost{Vessel: *before[0], LostMs: f.timeMs}), appendOwner(m.owners, before[0], f.timeMs)
		before = before[1:]
	}
	m.awake = make([]int, 0, end-first)
	for i := first; i < end; i++ {
		if len(before) > fetchedAhead {
			prefetch.Value(before[fetchedAhead])
			prefetch.Text(before[fetchedAhead/2].ID)
		}
		prefetch.Value(&f.tracks[min(i+2*fetchedAhead, end-1)])
		prefetchParts(&f.tracks[min(i+fetchedAhead, end-1)])
		t := &f.tracks[i]
		site, known := sensors.numberOf(onlySite(t))
		if !known {
			m.strangers = append(m.strangers, i)
		}
		f.glances[i], f.keys[i] = glanceAt(t, site), keyOf(t.ID)
		m.longestM = max(m.longestM, f.glances[i].lengthM)
		for len(before) > 0 && before[0].ID < t.ID {
			loseFirst()
		}
		if len(before) > 0 && before[0].ID == t.ID {
			f.vessels[i], before = before[0], before[1:]
			if f.dozesOn(f.vessels[i], t) {
				continue
			}
			m.owners = appendOwner(m.owners, f.vessels[i], f.timeMs)
		}
		m.awake, f.glances[i].awake = append(m.awake, i), true
	}
	for len(before) > 0 {
		loseFirst()
	}
	for _, i := range m.awake { // each is allocated apart, or one that dozes would keep its whole batch alive
		if f.vessels[i] != nil {
			f.vessels[i] = new(*f.vessels[i])
		} else {
			f.vessels[i], m.born = &vessel{ID: f.tracks[i].ID, BornMs: f.timeMs}, append(m.born, i)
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
