package remote

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"coastpic/api"
	"coastpic/internal/tracking/columns"
)

// A vessel is where it was last measured, whether by a satellite or in cover. So each final notes the state of every live track
// with an MMSI, and keeps that once the track has ended. Sectors list theirs to each other, so all know the same.

// LiveFix is a live track when it was last measured. Snapshots hold it, and it never changes once a list has it.
type LiveFix struct {
	ID   string
	MMSI uint32
	// Its weightiest source.
	Site, Label string
	ReportMs    int64
	// The state is of StateMs, and was measured at SeenMs. The finals from FirstMs to ShownMs are known to have had the track.
	StateMs, SeenMs, FirstMs, ShownMs int64

	Lat, Lon, Ve, Vn, SigmaM, SigmaMps, Existence float64
	HeadingDeg                                    api.Optional[float64]
	Status                                        api.Optional[uint8]
	// Dark means that it only remembers its MMSI. Stood means that it stood for a remote vessel, and Own that this sector showed it.
	Dark, Stood, Own bool
	// NotOf has the keys of the newest fixes of the namesakes that it could not have been. Reach grows with time, and that fact stays.
	NotOf []uint64
}

// LiveFixes are in order of MMSI and id. The list is only ever replaced.
type LiveFixes []*LiveFix

func liveFixOf(t *api.Track, timeMs int64) *LiveFix {
	f := stateOf(&t.State, t.Existence, t.HeadingDeg)
	l := &LiveFix{
		ID: t.ID, MMSI: t.MMSI, StateMs: timeMs, SeenMs: min(t.SeenMs, timeMs), FirstMs: timeMs, ShownMs: timeMs, ReportMs: timeMs,
		Status: t.Status, Dark: t.Flags&api.Dark != 0, Own: true,
		Lat: f.lat, Lon: f.lon, Ve: f.ve, Vn: f.vn, SigmaM: f.sigmaM, SigmaMps: f.sigmaMps, Existence: f.existence, HeadingDeg: f.headingDeg,
	}
	if len(t.Sources) > 0 {
		source := slices.MaxFunc(t.Sources, func(a, b api.Source) int { return cmp.Compare(a.Weight, b.Weight) })
		l.Site, l.Label, l.ReportMs = source.Site, source.Label, source.TimeMs
	}
	return l
}

func (l *LiveFix) fix() fix {
	return fix{
		mmsi: l.MMSI, site: l.Site, label: l.Label, timeMs: l.ReportMs, fixMs: l.StateMs, seenMs: l.SeenMs, headingDeg: l.HeadingDeg, status: l.Status,
		lat: l.Lat, lon: l.Lon, ve: l.Ve, vn: l.Vn, sigmaM: l.SigmaM, sigmaMps: l.SigmaMps, existence: l.Existence,
	}
}

func compareLive(a, b *LiveFix) int {
	if a.MMSI != b.MMSI {
		return cmp.Compare(a.MMSI, b.MMSI)
	}
	return strings.Compare(a.ID, b.ID)
}

// of returns those of an MMSI.
func (all LiveFixes) of(mmsi uint32) LiveFixes {
	first, _ := slices.BinarySearchFunc(all, mmsi, func(l *LiveFix, mmsi uint32) int { return cmp.Compare(l.MMSI, mmsi) })
	return all[first:].leading(mmsi)
}

func (all LiveFixes) leading(mmsi uint32) LiveFixes {
	count := 0
	for count < len(all) && all[count].MMSI == mmsi {
		count++
	}
	return all[:count:count]
}

// After returns the list after a final, which has a register, shows some tracks, and has read other sectors' listings.
func (all LiveFixes) After(timeMs int64, r *Register, view View, shown iter.Seq[*api.Track], listings []Listing) LiveFixes {
	var news LiveFixes
	for t := range shown {
		if t.MMSI != 0 {
			news = append(news, liveFixOf(t, timeMs))
		}
	}
	for _, listing := range listings {
		news = append(news, listing.read()...)
	}
	next := all.merge(news, func(merged, fresh LiveFixes) {
		if late := r.vesselsAt(merged[0].MMSI, timeMs, view); len(late) > 0 {
			sortOut(late, merged, nil, view).noteIn(fresh)
		}
	})
	return slices.DeleteFunc(next, func(l *LiveFix) bool { return max(l.SeenMs+KeptMs, l.ShownMs+1000) < timeMs })
}

// merge returns a new list with some news, which it changes. It passes each MMSI that has any to a function, as with returns it.
func (all LiveFixes) merge(news LiveFixes, each func(merged, fresh LiveFixes)) LiveFixes {
	slices.SortStableFunc(news, func(a, b *LiveFix) int { return cmp.Or(compareLive(a, b), cmp.Compare(b.ShownMs, a.ShownMs)) })
	news = slices.CompactFunc(news, func(a, b *LiveFix) bool { return compareLive(a, b) == 0 })
	next := slices.Grow(LiveFixes(nil), max(len(all), len(news)))
	for len(news) > 0 {
		for ; len(all) > 0 && all[0].MMSI < news[0].MMSI; all = all[1:] {
			next = append(next, all[0])
		}
		held, own := all.leading(news[0].MMSI), news.leading(news[0].MMSI)
		all, news = all[len(held):], news[len(own):]
		merged, fresh := held.with(own)
		each(merged, fresh)
		next = append(next, merged...)
	}
	return append(next, all...)
}

// with returns one MMSI's after some news, which it changes, and those of the news that it has taken.
func (all LiveFixes) with(news LiveFixes) (merged, fresh LiveFixes) {
	merged = append(make(LiveFixes, 0, len(all)+1), all...)
	for _, l := range news {
		place, found := slices.BinarySearchFunc(merged, l, compareLive)
		if !found {
			merged = slices.Insert(merged, place, &LiveFix{})
		}
		if l.ShownMs > merged[place].ShownMs || !found {
			l.follow(merged[place])
			merged[place], fresh = l, append(fresh, l)
		}
	}
	// A broadcast that keeps leaping leaves a track at each place.
	for len(merged) > mostSeats {
		stalest := slices.MinFunc(merged, func(a, b *LiveFix) int {
			return cmp.Or(compareTruth(a.Stood, b.Stood), cmp.Compare(a.ShownMs, b.ShownMs))
		})
		merged = slices.DeleteFunc(merged, func(l *LiveFix) bool { return l == stalest })
	}
	return merged, fresh
}

// follow takes over what lasts of the track's fix before. A track that only coasts stays where it was measured.
func (l *LiveFix) follow(before *LiveFix) {
	shownMs, own, stood := l.ShownMs, l.Own, l.Stood || l.Own && before.Stood
	firstMs := min(l.FirstMs, cmp.Or(before.FirstMs, l.FirstMs))
	if l.SeenMs <= before.SeenMs && before.ID != "" {
		*l = *before
	}
	l.FirstMs, l.ShownMs, l.Own, l.Stood, l.NotOf = firstMs, shownMs, own, stood, before.NotOf
	keep := func(text, had string) string { // it may share the memory of a whole scan or listing
		if text == had {
			return had
		}
		return strings.Clone(text)
	}
	l.ID, l.Site, l.Label = keep(l.ID, before.ID), keep(l.Site, before.Site), keep(l.Label, before.Label)
}

// AreApart reports whether a track of some second began where a vessel with its MMSI, that has had some ids, could not have been.
func (all LiveFixes) AreApart(ids []string, t *api.Track, timeMs int64) bool {
	var vessel *LiveFix
	for _, l := range all.of(t.MMSI) {
		if l.ID == t.ID {
			timeMs = l.FirstMs
		} else if slices.Contains(ids, l.ID) && (vessel == nil || l.ShownMs > vessel.ShownMs) {
			vessel = l
		}
	}
	if vessel == nil {
		return false
	}
	last, began := vessel.fix(), stateOf(&t.State, 0, api.Optional[float64]{})
	began.fixMs = max(timeMs, vessel.ShownMs)
	began.seenMs = began.fixMs
	return !last.fits(&began)
}

func compareTruth(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

// Listing is some of a sector's own live fixes, as its notices carry them.
type Listing struct {
	Count   int    `json:"count"`
	Columns []byte `json:"columns"`
}

// mostListed fit in a parcel, however long their texts are.
const mostListed = 1024

func codeLive(all []LiveFix) func(*columns.Coder) {
	return func(c *columns.Coder) {
		l := &all[0]
		columns.Integers(c, all, &l.MMSI)
		columns.Integers(c, all, &l.Status.Value)
		columns.Integers(c, all, &l.ReportMs, &l.StateMs, &l.SeenMs, &l.FirstMs, &l.ShownMs)
		columns.Flags(c, all, &l.Status.Given, &l.HeadingDeg.Given, &l.Dark, &l.Stood)
		columns.Numbers(c, all, &l.Lat, &l.Lon, &l.Ve, &l.Vn, &l.SigmaM, &l.SigmaMps, &l.Existence, &l.HeadingDeg.Value)
		columns.Texts(c, all, &l.ID, &l.Site, &l.Label)
	}
}

// ListAfter lists the sector's own that it has shown after some time.
func (all LiveFixes) ListAfter(timeMs int64) (listings []Listing) {
	var own LiveFixes
	for _, l := range all {
		if l.Own && l.ShownMs > timeMs {
			own = append(own, l)
		}
	}
	var rows []LiveFix
	for part := range slices.Chunk(own, mostListed) {
		rows = rows[:0]
		for _, l := range part {
			rows = append(rows, *l)
		}
		listings = append(listings, Listing{len(rows), columns.Append(nil, codeLive(rows))})
	}
	return listings
}

// read returns none if the listing is malformed, as one from a file may be.
func (listing Listing) read() (all LiveFixes) {
	if listing.Count < 1 || listing.Count > mostListed {
		return nil
	}
	rows := make([]LiveFix, listing.Count)
	if _, err := columns.Read(listing.Columns, codeLive(rows)); err != nil {
		return nil
	}
	for _, l := range rows {
		all = append(all, &l)
	}
	return all
}
