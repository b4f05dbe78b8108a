package tracking

import (
	"cmp"
	"slices"

	"coastpic/api"
)

// Departure says that some of a site's labels have reports of a time, which this fusion may never be given: they can lie
// in another's waters. An earlier report of such a label is no longer its newest.
type Departure struct {
	Site   string
	TimeMs int64
	Keys   []Key // in order
}

// depart supersedes the strands whose labels have gone elsewhere, of those within the fusion's reach. It has others
// only from before a division. It is not sure to hear where those go, so they just lapse. It returns the exits of the broadcasts among them.
func (l siteList) depart(now *moment) (exits []Distrust) {
	if len(now.Departures) == 0 {
		return nil
	}
	for number, departures := range now.departuresBySite() {
		slices.SortStableFunc(departures, func(a, b Departure) int { return cmp.Compare(a.TimeMs, b.TimeMs) })
		first := len(exits)
		for _, d := range departures {
			for _, key := range d.Keys {
				k, found := l[number].find(key)
				if !found {
					continue
				}
				if t := &l[number].strands[k]; t.depart(d.TimeMs, now.Reaches) && t.report.isBroadcast(&now.Sites[number]) && t.report.MMSI != 0 {
					exits = append(exits, t.exitAt(d.TimeMs))
				}
			}
		}
		// The order in which the departures came must not matter.
		slices.SortFunc(exits[first:], func(a, b Distrust) int {
			return cmp.Or(cmp.Compare(a.LeftMs, b.LeftMs), cmp.Compare(a.MMSI, b.MMSI), cmp.Compare(a.HeardMs, b.HeardMs), cmp.Compare(a.Lat, b.Lat), cmp.Compare(a.Lon, b.Lon))
		})
	}
	return exits
}

// departuresBySite returns those up to the moment.
func (m *moment) departuresBySite() [][]Departure {
	bySite, numbers := make([][]Departure, len(m.Sites)), m.numbers()
	for _, d := range m.Departures {
		if number, known := numbers[d.Site]; known && d.TimeMs <= m.TimeMs {
			bySite[number] = append(bySite[number], d)
		}
	}
	return bySite
}

// depart reports whether it has only now superseded the strand.
func (t *strand) depart(timeMs int64, reaches func(*api.State) bool) bool {
	leaves := !t.superseded && t.timeMs < timeMs && reaches(&t.report.State)
	t.superseded = t.superseded || leaves
	return leaves
}

// numbers returns the sites' places, by id.
func (m *moment) numbers() map[string]int {
	numbers := make(map[string]int, len(m.Sites))
	for number := range m.Sites {
		numbers[m.Sites[number].ID] = number
	}
	return numbers
}

// WithFirstSites returns the memory without what it has of all but the first so many sites, which are to be numbered
// anew. A live step reads their open reports again.
func (m *Memory) WithFirstSites(count int) *Memory {
	if m == nil || len(m.sites) <= count {
		return m
	}
	next := *m
	next.sites = slices.Clip(m.sites[:count])
	if len(m.known.sites) > count { // a live memory learns only for a few seconds, until the final can tell it
		next.known = knowledge{}
	}
	return &next
}

// Of returns the batch as that of a site with another number.
func (b *Batch) Of(site int) *Batch {
	if b.Site == site {
		return b
	}
	return &Batch{Site: site, TimeMs: b.TimeMs, Keys: b.Keys, readings: b.readings, longLabels: b.longLabels, directory: b.directory}
}
