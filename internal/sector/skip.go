package sector

import (
	"slices"
	"sort"
	"sync"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/tracking"
)

// inheritedForMs is how long new memories are offered the ids of the old, for vessels that are slow to be shown again.
const inheritedForMs = 30_000

// inheritance is the ids that the steps take over from memories which are gone.
type inheritance struct {
	names   func() []tracking.Name
	untilMs int64
}

func inherit(names []tracking.Name, untilMs int64) inheritance {
	return inheritance{func() []tracking.Name { return names }, untilMs}
}

// at returns those for the step of a second.
func (i inheritance) at(timeMs int64) []tracking.Name {
	if timeMs > i.untilMs {
		return nil
	}
	return i.names()
}

// skip starts both memories from nothing, as new rules do, at the first second that is not final.
// The vessels keep the ids of the last final memory that was sound.
func (s *Sector) skip() (effectMs int64) {
	sound, sites, older, finalMs := s.final.sound, s.sites.At(maxTimeMs), s.inherited, s.final.timeMs
	s.inherited = inheritance{untilMs: max(older.untilMs, s.now.ClockMs+inheritedForMs), names: sync.OnceValue(func() []tracking.Name {
		return slices.Concat(namesIn(sound(), sites), older.at(finalMs))
	})}
	s.final.memory, s.live.memory = remembered(nil), remembered(nil)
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
