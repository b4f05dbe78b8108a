package shown

import (
	"encoding/binary"
	"encoding/json"
	"iter"
	"math"
	"reflect"
	"slices"
	"strings"
	"sync"

	"coastpic/api"
	"coastpic/internal/tracking/prefetch"
	"coastpic/internal/tracking/radix"
)

// Moment names a picture: a second's revision 0, or its final.
type Moment struct {
	TimeMs int64 `json:"time_ms"`
	Final  bool  `json:"final"`
}

// Picture is a whole sector's tracks at one moment. It never changes.
type Picture struct {
	Moment
	Unheard  []string `json:"unheard,omitempty"`   // set before the picture is shared
	MissedMs int64    `json:"missed_ms,omitempty"` // likewise
	Silence  *Silence `json:"silence,omitempty"`   // likewise. Earlier releases stored none
	// LacksRemote means that there were remote vessels. Each is stored only for the seconds in which its fixes came, as those are.
	LacksRemote bool    `json:"lacks_remote,omitempty"`
	tracks      []track // in order of id
}

// Silence is the empty finals of a long outage, which are all alike. It is stored with the final that follows them.
type Silence struct {
	AfterMs  int64    `json:"after_ms"`
	Unheard  []string `json:"unheard,omitempty"`
	MissedMs int64    `json:"missed_ms,omitempty"`
}

// At returns the picture of a moment, if that is this one or is in the silence before it, and otherwise nil.
func (p *Picture) At(m Moment) *Picture {
	switch s := p.Silence; {
	case m == p.Moment:
		return p
	case s != nil && m.Final && s.AfterMs < m.TimeMs && m.TimeMs < p.TimeMs:
		return &Picture{Moment: m, Unheard: s.Unheard, MissedMs: s.MissedMs}
	}
	return nil
}

// Tracks returns those in some waters, in order of id.
func (p *Picture) Tracks(within func(lat, lon float64) bool) (tracks []api.Track) {
	for i := range p.tracks {
		if *p.tracks[i].at(flagsColumn)&lateFixRow == 0 && within(p.tracks[i].position()) {
			tracks = append(tracks, p.tracks[i].public())
		}
	}
	return tracks
}

// Equal reports whether two pictures keep the same. Either may do without its silence.
func (p *Picture) Equal(other *Picture) bool {
	if p.Silence != nil && other.Silence != nil && !reflect.DeepEqual(p.Silence, other.Silence) {
		return false
	}
	return p.Moment == other.Moment && p.MissedMs == other.MissedMs && slices.Equal(p.Unheard, other.Unheard) && slices.EqualFunc(p.tracks, other.tracks, func(a, b track) bool {
		return a.who == b.who && a.seenMs == b.seenMs && a.numbers == b.numbers
	})
}

// Rounder makes pictures that share their vessels with the one before. The zero value is ready, on any goroutine.
type Rounder struct {
	mutex  sync.Mutex
	before [2][]met // of the last revision 0 and the last final, whose ids may differ; in order of id
}

// met is a vessel, and the particulars that it was made from.
type met struct {
	*vessel
	stated *api.Particulars
}

// Within returns a region's tracks, with any that rounding would take out of the region rounded the other way. A kept
// track's region is found from its position. It does not change the list.
func Within(tracks []api.Track, inRegion func(lat, lon float64) bool) []api.Track {
	unit, moved := math.Pow10(degreePlaces), tracks
	for i := range tracks {
		lat, lon := math.Round(tracks[i].Lat*unit), math.Round(tracks[i].Lon*unit)
		if inRegion(lat/unit, lon/unit) {
			continue
		}
		if &moved[0] == &tracks[0] {
			moved = slices.Clone(tracks)
		}
		for _, step := range [][2]float64{{0, -1}, {0, 1}, {-1, 0}, {1, 0}, {-1, -1}, {-1, 1}, {1, -1}, {1, 1}} {
			if lat, lon := (lat+step[0])/unit, (lon+step[1])/unit; inRegion(lat, lon) {
				moved[i].Lat, moved[i].Lon = lat, lon
				break
			}
		}
	}
	return moved
}

// AsKept yields a region's tracks as history will give them back, but for particulars, which are not rounded.
// Each lasts only until the next.
func AsKept(tracks []api.Track, inRegion func(lat, lon float64) bool) iter.Seq[*api.Track] {
	return func(yield func(*api.Track) bool) {
		var kept api.Track
		for _, kept = range Within(tracks, inRegion) {
			var row track
			row.round(&kept)
			row.unround(&kept)
			if !yield(&kept) {
				return
			}
		}
	}
}

// Round takes the tracks of each of a sector's regions.
func (r *Rounder) Round(moment Moment, regions [][]api.Track) *Picture {
	count := 0
	for _, tracks := range regions {
		count += len(tracks)
	}
	all := make([]*api.Track, 0, count)
	for _, tracks := range regions {
		for i := range tracks {
			all = append(all, &tracks[i])
		}
	}
	order := inOrderOfID(len(all), func(i int) string { return all[i].ID })
	p := &Picture{Moment: moment, tracks: make([]track, len(all))}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	before, now := r.before[bit(moment.Final)], make([]met, len(all))
	for i := range order {
		prefetch.Value(all[order[min(i+ahead, len(order)-1)].Place])
		from := all[order[i].Place]
		for len(before) > 0 && before[0].id < from.ID {
			before = before[1:]
		}
		if len(before) > 0 && before[0].is(from) {
			now[i] = met{before[0].vessel, from.Particulars}
		} else {
			now[i] = meet(from)
		}
		p.tracks[i].vessel = now[i].vessel
		p.tracks[i].round(from)
	}
	r.before[bit(moment.Final)] = now
	return p
}

// ahead is how many tracks early one is fetched into the cache, when they are taken in another order than they lie.
const ahead = 8

// inOrderOfID returns the places of some ids, in their order.
func inOrderOfID(count int, idOf func(place int) string) []radix.Item {
	order := radix.Order(count, func(place int) uint64 {
		var start [8]byte
		copy(start[:], idOf(place))
		return binary.BigEndian.Uint64(start[:])
	})
	for first, end := 0, 1; first < count; first, end = end, end+1 {
		for end < count && order[end].Key == order[first].Key {
			end++
		}
		if end-first > 1 {
			slices.SortStableFunc(order[first:end], func(a, b radix.Item) int { return strings.Compare(idOf(a.Place), idOf(b.Place)) })
		}
	}
	return order
}

func (m *met) is(t *api.Track) bool {
	if m.id != t.ID || m.mmsi != t.MMSI || m.was != strings.Join(t.Was, " ") || m.partOf != t.PartOf || m.maybeWas != strings.Join(t.MaybeWas, " ") {
		return false
	}
	if m.stated == nil || t.Particulars == nil {
		return m.stated == t.Particulars
	}
	return *m.stated == *t.Particulars
}

func meet(t *api.Track) met {
	particulars, _ := json.Marshal(t.Particulars) // the gateway has dropped any number that is not finite
	return met{newVessel(who{t.ID, strings.Join(t.Was, " "), t.MMSI, string(particulars), t.PartOf, strings.Join(t.MaybeWas, " ")}), t.Particulars}
}

// AddRounded adds a track that an earlier release has rounded. It asks for the value of each column that those had, in order.
func (p *Picture) AddRounded(id, was, particulars string, mmsi uint32, seenMs int64, next func() int64) {
	t := track{vessel: newVessel(who{mmsi: mmsi, id: id, was: was, particulars: particulars}), seenMs: seenMs}
	for i := range t.numbers {
		if column := latColumn + i; column < boundColumn || column >= sigmaColumns {
			t.numbers[i] = int32(next())
		}
	}
	p.tracks = append(p.tracks, t)
}
