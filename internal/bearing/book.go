// Package bearing shows the bearings of direction finders and cameras beside the picture.
//
// A bearing fits every vessel along its line, which in a strait is hundreds. So it enters no track, and makes none. A Book keeps what
// the sites have sent, and a Sheet holds each line against the tracks that are drawn, and against the other sites' lines.
// Only a label's newest bearing is used, so a repeat shrinks nothing. See journal/bearings.md.
package bearing

import (
	"cmp"
	"slices"
	"strings"

	"coastpic/api"
	"coastpic/internal/coast"
)

const (
	// HeldMs is how long a line is shown. A call on the radio is over in seconds.
	HeldMs = 60_000
	// MostLabels bounds a site's lines, and its bearings in one second.
	MostLabels = 64
	// A repeat is recognised for this long after its time, as a report's is. A book keeps more, since a replay begins before its snapshot.
	rememberedMs, keptMs = 122_000, 150_000
)

// Book is the bearings that a sector has lately accepted or been mailed, in order of site. Cuts and snapshots share it, so it is only ever replaced.
type Book []Page

// Page is one site's, in the order of the log.
type Page struct {
	Site    string
	Entries []Entry
}

// Entry is some bearings of one scan.
type Entry struct {
	TimeMs int64
	// Record is the number of the log's record that brought it. A replay does not hold a record against itself, nor against later ones.
	Record   int64
	LoggedMs int64
	From     Stand
	Bearings []api.Bearing
}

// Stand is where bearings were taken from, how well that was known, and how far they reach.
type Stand struct {
	Lat, Lon                float64
	SigmaM, HeadingSigmaDeg float64
	ReachM                  float64
}

// StandOf returns that of a site's scan. A range is only nominal, and a radio is often heard beyond it.
func StandOf(site *coast.Site, origin *api.Origin) Stand {
	const beyond, usualM, mostM = 1.5, 40_000, 300_000
	s := Stand{Lat: site.Lat, Lon: site.Lon, ReachM: min(beyond*cmp.Or(site.RangeM, usualM), mostM)}
	if origin.IsSound() {
		s.Lat, s.Lon = origin.Lat, origin.Lon
		s.SigmaM, s.HeadingSigmaDeg = origin.Sigmas()
	}
	return s
}

func (b Book) find(site string) (place int, found bool) {
	return slices.BinarySearchFunc(b, site, func(p Page, site string) int { return strings.Compare(p.Site, site) })
}

func (b Book) entriesOf(site string) []Entry {
	if place, found := b.find(site); found {
		return b[place].Entries
	}
	return nil
}

// With adds an entry.
func (b Book) With(site string, e Entry) Book {
	place, found := b.find(site)
	if b = slices.Clone(b); !found {
		b = slices.Insert(b, place, Page{Site: strings.Clone(site)})
	}
	b[place].Entries = append(slices.Clip(b[place].Entries), e)
	return b
}

// Forgetting returns the book without what no verdict or picture needs at a clock.
func (b Book) Forgetting(clockMs int64) (kept Book) {
	for _, p := range b {
		for len(p.Entries) > 0 && p.Entries[0].LoggedMs < clockMs-keptMs {
			p.Entries = p.Entries[1:]
		}
		if len(p.Entries) > 0 {
			kept = append(kept, p)
		}
	}
	return kept
}

// LoggedSince yields the times of the entries that were logged at or after some clock.
func (b Book) LoggedSince(clockMs int64) func(yield func(timeMs int64) bool) {
	return func(yield func(int64) bool) {
		for _, p := range b {
			for i := len(p.Entries) - 1; i >= 0 && p.Entries[i].LoggedMs >= clockMs; i-- {
				if !yield(p.Entries[i].TimeMs) {
					return
				}
			}
		}
	}
}

// Standing is how a bearing stands to those that came before it.
type Standing int

// The standings.
const (
	New Standing = iota
	Repeated
	Conflicting
	Surplus // it is new, and over its site's limit
)

// Judge returns the standing of each of an entry's bearings, and the entry with only the new ones.
func (b Book) Judge(site string, e Entry) (standings []Standing, news Entry) {
	type sent struct {
		api.Bearing
		from Stand
	}
	same, labels, inSecond := map[string]sent{}, map[string]bool{}, 0
	for _, earlier := range b.entriesOf(site) {
		if earlier.Record >= e.Record || earlier.TimeMs < e.LoggedMs-rememberedMs || earlier.TimeMs <= e.TimeMs-HeldMs {
			continue
		}
		if earlier.TimeMs/1000 == e.TimeMs/1000 {
			inSecond += len(earlier.Bearings)
		}
		for _, bearing := range earlier.Bearings {
			if labels[bearing.Label] = true; earlier.TimeMs == e.TimeMs {
				same[bearing.Label] = sent{bearing, earlier.From}
			}
		}
	}
	news = e
	news.Bearings = nil
	for _, bearing := range e.Bearings {
		standing := New
		switch first, known := same[bearing.Label]; {
		case known && first.Bearing == bearing && first.from.Lat == e.From.Lat && first.from.Lon == e.From.Lon:
			standing = Repeated
		case known:
			standing = Conflicting
		case inSecond >= MostLabels || len(labels) >= MostLabels && !labels[bearing.Label]:
			standing = Surplus
		default:
			bearing.Label = strings.Clone(bearing.Label) // a scan's strings share their memory
			same[bearing.Label], labels[bearing.Label], inSecond = sent{bearing, e.From}, true, inSecond+1
			news.Bearings = append(news.Bearings, bearing)
		}
		standings = append(standings, standing)
	}
	return standings, news
}

// Lacking returns an entry without the bearings that the book has. Another sector has judged it, and mail may come twice.
func (b Book) Lacking(site string, e Entry) Entry {
	e.Bearings = slices.Clone(e.Bearings)
	for _, earlier := range b.entriesOf(site) {
		if earlier.TimeMs == e.TimeMs {
			e.Bearings = slices.DeleteFunc(e.Bearings, func(one api.Bearing) bool { return slices.Contains(earlier.Bearings, one) })
		}
	}
	return e
}

// linesAt returns each label's newest bearing up to a second, in order of site and label.
func (b Book) linesAt(timeMs int64, barred []string) (lines []line) {
	for _, p := range b {
		if slices.Contains(barred, p.Site) {
			continue
		}
		first, places := len(lines), map[string]int{}
		for i := len(p.Entries) - 1; i >= 0; i-- {
			e := &p.Entries[i]
			if e.TimeMs > timeMs || e.TimeMs <= timeMs-HeldMs {
				continue
			}
			for _, bearing := range e.Bearings {
				if place, known := places[bearing.Label]; !known {
					places[bearing.Label], lines = len(lines), append(lines, lineOf(p.Site, e, bearing))
				} else if lines[place].TimeMs < e.TimeMs {
					lines[place] = lineOf(p.Site, e, bearing)
				}
			}
		}
		slices.SortFunc(lines[first:], func(a, b line) int { return strings.Compare(a.Label, b.Label) })
	}
	return lines
}
