package sector

import (
	"slices"
	"sort"
	"sync"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/tracking"
)

// Veterans are the ids that were shown before the watch forgot its vessels. Their tracks are not as young as they seem to it.
type Veterans struct {
	IDs     []string // in order
	UntilMs int64
}

// slowestToShowMs is how long a sector that begins again may take to show the vessels that are reported to it.
const slowestToShowMs = 30_000

// FollowsAnOutage reports whether a cut that is Watched may lack vessels only because their reports have yet to resume.
func (c *Cut) FollowsAnOutage() bool { return c.TimeMs <= c.backMs+slowestToShowMs }

// VeteransFrom returns those of a watch that begins again at some time.
func VeteransFrom(timeMs int64, ids []string) Veterans {
	return Veterans{slices.Sorted(slices.Values(ids)), timeMs + slowestToShowMs}
}

func (v Veterans) at(timeMs int64) Veterans {
	if timeMs > v.UntilMs {
		return Veterans{}
	}
	return v
}

func (v Veterans) has(id string) bool {
	_, found := slices.BinarySearch(v.IDs, id)
	return found
}

// skip drops the cache, as new rules do, at the first second that is not final. Both memories go on from the fleet of the last
// final that was sound, unless finals are waiting.
func (s *Sector) skip() (effectMs int64) {
	if len(s.overtaking.tentative) > 0 { // those steps could otherwise come to rest on the new reserve, which waits for them
		s.overtake()
	}
	sites, clockMs := s.sites, s.now.ClockMs
	fleetOf := func(sound func() *tracking.Memory) func() *tracking.Fleet {
		return sync.OnceValue(func() *tracking.Fleet { return tracking.Export(sound(), sites.At(maxTimeMs), tracking.EveryTrack) })
	}
	fleet, live := fleetOf(s.final.sound), s.live.memory
	s.importFleets(fleet, nil)
	s.changeReserve(func(b *basis) { // the live memory cannot wait for a later one
		// No final may have stepped from it since an earlier skip. Its reports are sound all the same, if the live steps have stood them.
		whole := b.memory
		fleet = fleetOf(orElse(func() *tracking.Memory {
			live()
			return whole()
		}, b.sound))
		b.memory, b.sound = s.imported(fleet)
		// Only the live memory has the reports of the seconds that wait.
		s.live.memory = orElse(s.memoryOf(func() *tracking.Fleet { return fleetOf(live)().TaughtBy(fleet()) }), b.memory)
	})
	s.veterans = sync.OnceValue(func() Veterans { return VeteransFrom(clockMs, fleet().IDs()) })
	s.watch.beginAnew()
	return lastFinalMs(s.now.ClockMs) + 1000
}

// setAside returns a second's acts, with a mark on each that makes the watch's step panic. They are owed to every later step,
// and so would outlast any skip.
func setAside(memory *alerts.Memory, second alerts.Second) []api.Act {
	acts := slices.Clone(second.Acts)
	tryFirst := func(count int) error {
		second.Acts = acts[:count]
		return try(func() { advanceWatch(memory, second) })
	}
	for range acts {
		if tryFirst(len(acts)) == nil {
			break
		}
		count := sort.Search(len(acts), func(count int) bool { return tryFirst(count) != nil })
		if count == 0 { // no act is to blame
			break
		}
		acts[count-1].SetAside = tryFirst(count).Error()
	}
	return acts
}
