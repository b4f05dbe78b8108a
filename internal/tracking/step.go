package tracking

import (
	"cmp"
	"slices"
	"sync"

	"coastpic/api"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/parallel"
	"coastpic/internal/tracking/scene"
)

// Step is one second of one memory, after association. It can draw that second, or an earlier one that is still open.
type Step struct {
	memory *Memory
	final  *Memory // that its batches follow
	now    *moment
	shown  []listing // in order of id
	// batches are the moment's, by site and then by time.
	batches func() [][]*Batch
	// holders is by site.
	holders func() []holders
}

// listing is a vessel that is shown.
type listing struct {
	gaussian.Point // its consensus
	vessel         *vessel
	members        []member
}

// member is one of a vessel's strands, or one of its guests'.
type member struct {
	site, at int32
	worth    float32 // as in scene.Source
	guest    bool    // and not of a piece of its hull, which is fused with the rest
}

func newStep(memory, final *Memory, places []int32, s *scene.Scene, now *moment) *Step {
	step := &Step{memory: memory, final: final, now: now}
	step.batches = sync.OnceValue(func() [][]*Batch { return bySite(now.Batches, len(now.Sites)) })
	step.holders = sync.OnceValue(func() []holders { return holdersOf(memory.sites, final.timeMs) })
	var groups []int32            // of the vessels that are shown
	var ids []ID                  // beside them
	guests := map[int32][]int32{} // by the host's place
	for g, place := range places {
		if place == none {
			continue
		}
		if v := &memory.vessels[place]; v.shown {
			groups, ids = append(groups, int32(g)), append(ids, v.id)
		} else if v.host != none {
			guests[v.host] = append(guests[v.host], s.Groups[g].Members...)
		}
	}
	step.shown = make([]listing, len(groups))
	ranks := ranksOf(ids)
	parallel.Ranges(len(groups), 512, func(first, end int) {
		count := 0
		for _, g := range groups[first:end] {
			count += len(s.Groups[g].Members) + len(guests[places[g]])
		}
		members := make([]member, 0, count)
		for k, g := range groups[first:end] {
			start := len(members)
			for part, sources := range [...][]int32{s.Groups[g].Members, guests[places[g]]} {
				for _, i := range sources {
					source := &s.Sources[i]
					guest := part == 1 && !memory.vessels[places[source.Group]].piece
					members = append(members, member{source.Site, source.Strand - memory.sites[source.Site].first, source.Worth, guest})
				}
			}
			step.shown[ranks[first+k]] = listing{s.Groups[g].Point, &memory.vessels[places[g]], members[start:]}
		}
	})
	return step
}

// ranksOf returns the place that each of some ids has in their order.
func ranksOf(ids []ID) []int {
	order, ranks := make([]int, len(ids)), make([]int, len(ids))
	for at := range order {
		order[at] = at
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(ids[a], ids[b]) })
	for rank, at := range order {
		ranks[at] = rank
	}
	return ranks
}

func (m *Memory) strand(of member) *strand { return &m.sites[of.site].strands[of.at] }

// Memory returns the memory that the step leaves.
func (s *Step) Memory() *Memory { return s.memory }

// Tracks fuses the step's own second: revision 0, or the final. The tracks are in order of id.
func (s *Step) Tracks() []api.Track { return s.draw(s.now.TimeMs, s.shown) }

// Redraw fuses an earlier second that is still open, from the vessels as this step left them and the reports that it
// had up to that second. It returns the tracks that then lie within some area, which must be over a kilometre across.
func (s *Step) Redraw(timeMs int64, within func(lat, lon float64) bool) []api.Track {
	var near []listing
	for k := range s.shown {
		if s.mayLieWithin(&s.shown[k], timeMs, within) {
			near = append(near, s.shown[k])
		}
	}
	return slices.DeleteFunc(s.draw(timeMs, near), func(t api.Track) bool { return !within(t.Lat, t.Lon) })
}

// A redrawn vessel is left out if it lies further than this from where it is expected, in any area alike.
const redrawnWithinM = 500

// expected returns where a vessel's consensus puts it at a time.
func (s *Step) expected(l *listing, timeMs int64) (gaussian.Point, geo.Scale) {
	point, scale := l.Point, geo.ScaleAt(l.Lat)
	point.Advance(float64(timeMs-s.now.TimeMs)/1000, scale)
	return point, scale
}

func (s *Step) mayLieWithin(l *listing, timeMs int64, within func(lat, lon float64) bool) bool {
	point, scale := s.expected(l, timeMs)
	for _, corner := range [...]gaussian.Vector{{}, {E: 1, N: 1}, {E: 1, N: -1}, {E: -1, N: 1}, {E: -1, N: -1}} {
		at := point
		at.Move(gaussian.Vector{}.Plus(redrawnWithinM, corner), scale)
		if within(s.now.place(&at)) {
			return true
		}
	}
	return false
}

// place returns a point's latitude and longitude.
func (m *moment) place(p *gaussian.Point) (lat, lon float64) {
	return max(-90, min(90, p.Lat)), geo.WrapLon(p.Lon + m.meridian())
}

// strandAt sets t to a member's strand as it was at a time, and reports whether it had a report then that was the
// newest of its label.
func (s *Step) strandAt(t *strand, m member, timeMs int64) bool {
	newest := s.memory.strand(m)
	if *t = *newest; t.timeMs <= timeMs {
		return !t.superseded
	}
	t.key, t.superseded = t.keyAt(timeMs), false
	if t.sinceMs > timeMs || !s.lookUp(t, int(m.site), timeMs, float64(m.at)/float64(len(s.memory.sites[m.site].strands))) {
		return false
	}
	return newest.had(t.key, t.timeMs) && s.owns(m, t)
}

// lookUp gives a strand the newest report with its key up to a time, and reports whether there is one.
// The key is likely to lie some share of the way through a scan's.
func (s *Step) lookUp(t *strand, site int, timeMs int64, share float64) bool {
	const mostSearched = 64
	batches := s.batches()[site]
	end, _ := slices.BinarySearchFunc(batches, timeMs+1, func(b *Batch, timeMs int64) int { return cmp.Compare(b.TimeMs, timeMs) })
	for k := end - 1; k >= 0; k-- {
		b := batches[k]
		if end-k > mostSearched && b.TimeMs != batches[k+1].TimeMs {
			return false
		}
		if at, found := searchNear(b.Keys, t.key, share); found {
			t.report, t.particulars, t.longLabel, t.timeMs = &b.readings[at], b.particularsOf(at), b.longLabel(at), b.TimeMs
			return true
		}
	}
	if site >= len(s.final.sites) {
		return false
	}
	at, found := s.final.sites[site].find(t.key)
	found = found && !s.final.sites[site].strands[at].superseded // or its key has had a newer report, whose strand has moved on
	if found {
		closed := &s.final.sites[site].strands[at]
		t.report, t.particulars, t.longLabel, t.timeMs = closed.report, closed.particulars, closed.longLabel, closed.timeMs
	}
	return found
}

// searchNear is a binary search that first tries the keys around some share of the way, which saves most of its misses of the cache.
func searchNear(keys []Key, key Key, share float64) (at int, found bool) {
	const reach = 12
	guess := int(share * float64(len(keys)))
	if low, high := max(0, guess-reach), min(len(keys), guess+reach); low < high && keys[low] <= key && key <= keys[high-1] {
		at, found = slices.BinarySearch(keys[low:high], key)
		return low + at, found
	}
	return slices.BinarySearch(keys, key)
}

// newestScanMs returns the time of a site's newest scan up to a time.
func (s *Step) newestScanMs(site int, timeMs int64) int64 {
	if newestMs := s.memory.sites[site].newestMs; newestMs <= timeMs {
		return newestMs
	}
	for _, b := range slices.Backward(s.batches()[site]) {
		if b.TimeMs <= timeMs {
			return b.TimeMs
		}
	}
	return min(timeMs, s.final.timeMs)
}

// Report returns the report, as it was sent, that a source of one of the step's pictures names.
func (s *Step) Report(site int, label string, timeMs int64) (api.Report, bool) {
	if site >= len(s.memory.sites) {
		return api.Report{}, false
	}
	t := strand{key: KeyOf(label)}
	if s.lookUp(&t, site, timeMs, 0) && t.timeMs == timeMs {
		return t.report.report(label, t.particulars), true
	}
	for _, kept := range s.memory.sites[site].strands {
		if kept.key == t.key && kept.timeMs == timeMs {
			return kept.report.report(label, kept.particulars), true
		}
	}
	return api.Report{}, false
}
