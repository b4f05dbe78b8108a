package simulate

import (
	"fmt"
	"math"
	"slices"
	"strconv"

	"coastpic/internal/coast"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate/chance"
	"coastpic/internal/trial/simulate/tracker"
)

// labeller names a site's tracks, and now and then changes or swaps their names.
type labeller struct {
	habit   scenario.Habit
	random  chance.Stream
	keepMs  int64 // how long a track that is not reported keeps its label
	byTrack map[uint64]*label
	free    []string
	last    int
	sweptMs int64

	closeSwapsPerHour float64
}

type label struct {
	text   string
	usedMs int64
}

func newLabeller(p plan, r *run, random chance.Stream) *labeller {
	l := &labeller{habit: p.habit, random: random, keepMs: 5000, byTrack: map[uint64]*label{}}
	if p.mast.kind == coast.AIS { // a receiver knows its tracks by their MMSIs, and does not muddle them
		l.keepMs, l.habit.RelabelsPerHour, l.habit.SwapsPerHour = 400_000, 0, 0
	}
	l.muddle(r.scenario.Muddle, p.mast.kind, chance.New(r.Seed, "muddle", p.index))
	return l
}

func (l *labeller) muddle(m scenario.Muddle, kind coast.Kind, random chance.Stream) {
	if kind == coast.AIS && !random.Happens(m.ReceiverShare) {
		return
	}
	l.habit.RelabelsPerHour += random.In(m.RelabelsPerHour)
	l.closeSwapsPerHour = random.In(m.CloseSwapsPerHour)
	if random.Happens(m.PooledShare) {
		l.habit.Labels = scenario.Pooled
	}
	if l.habit.Labels == scenario.Pooled && kind != coast.AIS {
		l.keepMs = 0
	}
}

func (l *labeller) of(track uint64, timeMs int64) string {
	known := l.byTrack[track]
	if known == nil {
		known = &label{text: l.fresh()}
		l.byTrack[track] = known
	}
	known.usedMs = timeMs
	return known.text
}

func (l *labeller) fresh() string {
	switch {
	case l.habit.Labels == scenario.UUIDs:
		high, low := l.random.Uint64(), l.random.Uint64()
		return fmt.Sprintf("%08x-%04x-4%03x-a%03x-%012x", high>>32, high>>16&0xffff, high&0xfff, low>>52, low&(1<<48-1))
	case len(l.free) > 0:
		text := l.free[0]
		l.free = l.free[1:]
		return text
	}
	l.last++
	return strconv.Itoa(l.last)
}

// retire forgets the labels of dead tracks.
func (l *labeller) retire(timeMs int64) {
	const everyMs = 4000
	if timeMs-l.sweptMs < min(everyMs, l.keepMs) {
		return
	}
	l.sweptMs = timeMs
	for track, known := range l.byTrack {
		if timeMs-known.usedMs > l.keepMs {
			delete(l.byTrack, track)
			if l.habit.Labels == scenario.Reused || l.habit.Labels == scenario.Pooled {
				l.free = append(l.free, known.text)
			}
		}
	}
	slices.Sort(l.free) // the map's order must not show
}

// churn changes and swaps labels, at the habit's rates, over the time between two scans.
func (l *labeller) churn(tracks []tracker.Track, overMs int64) {
	trackHours := float64(len(tracks)) * float64(overMs) / 3_600_000
	for range int(l.habit.RelabelsPerHour*trackHours + l.random.Float64()) {
		if known := l.byTrack[tracks[l.random.IntN(len(tracks))].ID]; known != nil {
			l.relabel(known)
		}
	}
	for range int(l.habit.SwapsPerHour*trackHours + l.random.Float64()) {
		l.swap(tracks, math.Inf(1))
	}
	if l.closeSwapsPerHour > 0 {
		const closeM = 200
		for range int(l.closeSwapsPerHour*trackHours + l.random.Float64()) {
			l.swap(tracks, closeM)
		}
	}
}

func (l *labeller) relabel(known *label) {
	former := known.text
	known.text = l.fresh()
	if l.habit.Labels == scenario.Pooled {
		l.free = append(l.free, former)
	}
}

// swap exchanges the labels of some track and its nearest neighbour, if that is within reach.
func (l *labeller) swap(tracks []tracker.Track, reachM float64) {
	one := &tracks[l.random.IntN(len(tracks))]
	if a, b := l.byTrack[one.ID], l.byTrack[nearestTo(one, tracks, reachM)]; a != nil && b != nil {
		a.text, b.text = b.text, a.text
	}
}

// nearestTo returns the ID of the nearest other track, or the track's own if none is within reach.
func nearestTo(one *tracker.Track, tracks []tracker.Track, reachM float64) uint64 {
	nearest, leastM := one.ID, reachM
	for i := range tracks {
		if apartM := tracks[i].Position.Minus(one.Position).Length(); tracks[i].ID != one.ID && apartM < leastM {
			nearest, leastM = tracks[i].ID, apartM
		}
	}
	return nearest
}
