package draw

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// Area is a part of the sea. It must be comparable.
type Area interface{ Overlaps(coast.Bounds) bool }

// part is what a step has of an area.
type part struct {
	near  []int32 // the places of the vessels that may be redrawn within it
	sites []bool  // by site: whether it reports any of those
}

// instant is a step, looking at a time that may be before its own.
type instant struct {
	*Step
	timeMs int64
	// By site: its batches up to that time, and the time up to which it has said all that it will.
	upTo    [][]*scan.Batch
	heardMs []int64
	// plain is by site, and made when first needed. See plainPlaces.
	plain [][]int32
}

// setBack sets an input to a member's local track as it was at the instant, and reports whether it had a report then that was the
// newest of its label. It reads nothing of that report, which is seldom in the cache.
func (s *instant) setBack(in *input, m state.Member) bool {
	newest := s.memory.Track(m)
	if in.Member, in.batch = m, nil; s.timeMs == s.now.TimeMs {
		in.Track = newest
		return !in.Superseded
	}
	if *in.Track = *newest; in.TimeMs <= s.timeMs && !in.Superseded {
		return true
	}
	in.Key, in.Superseded = in.KeyAt(s.timeMs), false
	if at := s.plainPlaces(m.Site)[m.At]; at != scene.None {
		in.takeFrom(s.upTo[m.Site][len(s.upTo[m.Site])-1], int(at))
		return !s.hadLeft(in)
	}
	owns := in.SinceMs <= s.timeMs && s.lookUp(in) && s.ownerOf(m.Site, in.Track) == m.At
	return owns && !s.hadLeft(in) && (!newest.Superseded || !s.hadDeparted(in))
}

// adopt sets an input to the report that a member's present label had at the instant, if no vessel that is shown owns that,
// and it lies nearby. A label leaves its local track when its reports jump, though its vessel goes on. The report is fused only
// for want of a better.
func (s *instant) adopt(in *input, m state.Member) bool {
	newest := s.memory.Track(m)
	if newest.Superseded || newest.TimeMs <= s.timeMs || s.plainPlaces(m.Site)[m.At] != scene.None {
		return false
	}
	*in.Track, in.Member, in.batch = *newest, m, nil
	if !s.lookUp(in) || in.TimeMs <= s.memory.Sites[m.Site].IgnoredMs {
		return false
	}
	if s.ownerOf(m.Site, in.Track) != scene.None || s.hadDeparted(in) {
		return false
	}
	ended := s.memory.Sites[in.Site].Standing(in.Track, &s.now.Sites[in.Site], s.heardMs[in.Site]) == scene.Ended
	in.Astray = true
	return !ended && apartM2(s.now, newest, in.Track) < redrawnWithinM*redrawnWithinM
}

// hadLeft reports whether a departure had superseded an input by the instant, though its label may have come back since.
func (s *instant) hadLeft(in *input) bool {
	return s.hadDeparted(in) && s.now.Reaches(&in.Report.State)
}

// hadDeparted reports whether an input's label had a later report by the instant, in another fusion's waters.
func (s *instant) hadDeparted(in *input) bool {
	return slices.ContainsFunc(s.departures()[in.Site], func(d state.Departure) bool {
		if d.TimeMs <= in.TimeMs || d.TimeMs > s.timeMs {
			return false
		}
		_, found := slices.BinarySearch(d.Keys, in.Key)
		return found
	})
}

// plainPlaces returns the place of each of a site's local tracks in its last batch up to the instant, or none where that takes a closer
// look. Both are in order of key, so one pass finds them all, at a tenth of the cost of a search for each.
func (s *instant) plainPlaces(site int32) []int32 {
	if s.plain[site] != nil {
		return s.plain[site]
	}
	tracks, last := s.memory.Sites[site].Tracks, new(scan.Batch)
	if batches := s.upTo[site]; len(batches) > 0 {
		last = batches[len(batches)-1]
	}
	places, at := make([]int32, len(tracks)), 0
	for k := range tracks {
		t := &tracks[k]
		for at < len(last.Keys) && last.Keys[at] < t.Key {
			at++
		}
		if places[k] = scene.None; at < len(last.Keys) && last.Keys[at] == t.Key && max(t.SinceMs, t.RelabelledMs) <= last.TimeMs {
			places[k] = int32(at)
		}
	}
	for _, contested := range s.holders()[site] {
		for _, k := range contested {
			places[k] = scene.None
		}
	}
	s.plain[site] = places
	return places
}

// lookUp gives an input the newest report with its key, and reports whether there is one.
func (s *instant) lookUp(in *input) bool {
	t, site := in.Track, int(in.Site)
	if batch, at := s.scans()[site].Newest(t.Key, len(s.upTo[site])); batch != nil {
		in.takeFrom(batch, at)
		return true
	}
	if site >= len(s.final.Sites) {
		return false
	}
	at, found := s.final.Sites[site].Find(t.Key)
	found = found && !s.final.Sites[site].Tracks[at].Superseded // or its key has had a newer report, whose local track has moved on
	if found {
		closed := &s.final.Sites[site].Tracks[at]
		t.Report, t.Particulars, t.LongLabel, t.TimeMs = closed.Report, closed.Particulars, closed.LongLabel, closed.TimeMs
	}
	return found
}

// An area redraws the vessels that are expected within this of it. One that lay further off, across its edge, is left out.
const redrawnWithinM = 500

// expected returns where a vessel's consensus puts it at a time.
func (s *Step) expected(l *listing, timeMs int64) (gaussian.Point, geo.Scale) {
	point, scale := l.Point, geo.ScaleAt(l.Lat)
	point.Advance(float64(timeMs-s.now.TimeMs)/1000, scale)
	return point, scale
}

// SitesIn says of each site whether its reports can be among the sources of a track that is redrawn in an area.
func (s *Step) SitesIn(area Area) []bool { return s.partIn(area).sites }

func (s *Step) partIn(area Area) part {
	const longestRedrawnMs = 10_000
	find, _ := s.parts.LoadOrStore(area, sync.OnceValue(func() part {
		p := part{sites: make([]bool, len(s.now.Sites))}
		l := new(listing)
		for k := range s.shown {
			s.setListing(l, s.shown[k])
			then, scale := s.expected(l, s.now.TimeMs-longestRedrawnMs)
			lat, lon := redrawnWithinM/scale.NorthM, redrawnWithinM/scale.EastM
			box := coast.Bounds{West: -180, East: 180}
			south, west := s.now.Place(&gaussian.Point{Lat: min(l.Lat, then.Lat) - lat, Lon: min(l.Lon, then.Lon) - lon})
			north, east := s.now.Place(&gaussian.Point{Lat: max(l.Lat, then.Lat) + lat, Lon: max(l.Lon, then.Lon) + lon})
			if box.South, box.North = south, north; math.Abs(l.Lon-then.Lon)+lon < 90 { // as it is but at a pole
				box.West, box.East = west, east
			}
			if area.Overlaps(box) {
				p.near = append(p.near, int32(k))
				for _, m := range l.members {
					p.sites[m.Site] = true
				}
			}
		}
		return p
	}))
	return find.(func() part)()
}

func (s *Step) at(timeMs int64) *instant {
	then := &instant{s, timeMs, make([][]*scan.Batch, len(s.now.Sites)), make([]int64, len(s.now.Sites)), make([][]int32, len(s.now.Sites))}
	for site, scans := range s.scans() {
		batches := scans.Batches
		end, _ := slices.BinarySearchFunc(batches, timeMs+1, func(b *scan.Batch, timeMs int64) int { return cmp.Compare(b.TimeMs, timeMs) })
		newestMs := s.memory.Sites[site].NewestMs
		switch {
		case newestMs <= timeMs:
		case end > 0:
			newestMs = batches[end-1].TimeMs
		default:
			newestMs = min(timeMs, s.final.TimeMs)
		}
		then.upTo[site], then.heardMs[site] = batches[:end], s.now.HeardMs(newestMs)
	}
	return then
}

func (in *input) takeFrom(b *scan.Batch, at int) {
	in.Report, in.batch, in.LongLabel, in.TimeMs = b.Reading(at), b, b.LongLabel(at), b.TimeMs
}

// Report returns the report, as it was sent, that a source of one of the step's pictures names.
func (s *Step) Report(site int, label string, timeMs int64) (api.Report, bool) {
	if site >= len(s.memory.Sites) {
		return api.Report{}, false
	}
	t := input{Track: &local.Track{History: new(local.History), Key: scan.KeyOf(label)}, Member: state.Member{Site: int32(site)}}
	if s.at(timeMs).lookUp(&t) && t.TimeMs == timeMs {
		if t.batch != nil {
			return t.batch.Report(t.Key)
		}
		return t.Report.Report(label, t.Particulars), true
	}
	for _, kept := range s.memory.Sites[site].Tracks {
		if kept.Key == t.Key && kept.TimeMs == timeMs {
			return kept.Report.Report(label, kept.Particulars), true
		}
	}
	return api.Report{}, false
}
