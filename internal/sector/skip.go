package sector

import (
	"slices"
	"sort"
	"sync"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/coast"
	"coastpic/internal/tracking"
)

// inheritedForMs is how long new memories are offered the ids of the old, for vessels that are slow to be shown again.
// After that they go only to broadcasts that have no id yet, for as long as a report would have been remembered.
const inheritedForMs = 30_000

// inheritance is what the steps take over from memories which are gone: the ids for a time, and what was learned against the sites.
type inheritance struct {
	names   func() []tracking.Name
	untilMs int64
	lessons func() []tracking.Lesson
}

func inherit(names []tracking.Name, untilMs int64, lessons []tracking.Lesson) inheritance {
	return inheritance{func() []tracking.Name { return names }, untilMs, func() []tracking.Lesson { return lessons }}
}

// lessonsAfter returns a final memory's lessons, or the inherited ones if it has not begun.
func (i inheritance) lessonsAfter(final *tracking.Memory, sites []coast.Site) []tracking.Lesson {
	if final == nil {
		return i.lessons()
	}
	return final.Lessons(sites)
}

// at returns those that are still of use at a second.
func (i inheritance) at(timeMs int64) []tracking.Name {
	if timeMs > i.untilMs+tracking.ForgetAfterMs {
		return nil
	}
	return i.names()
}

// fresh returns those that go to whichever vessels have their labels. Later, a label may have gone to another vessel.
func (i inheritance) fresh(timeMs int64) []tracking.Name {
	if timeMs > i.untilMs {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(i.names()), func(name tracking.Name) bool { return name.Fix != nil })
}

// has returns a test for the ids that are fresh at a second.
func (i inheritance) has(timeMs int64) func(id string) bool {
	ids := sync.OnceValue(func() map[string]bool {
		ids := map[string]bool{}
		for _, name := range i.fresh(timeMs) {
			ids[name.ID] = true
		}
		return ids
	})
	return func(id string) bool { return ids()[id] }
}

// offer gives a step all that is inherited, and the ids that the neighbours have given.
func (i inheritance) offer(second *tracking.Second, given []tracking.Name) {
	second.Names, second.Awaited = slices.Concat(given, i.fresh(second.TimeMs)), i.at(second.TimeMs)
	second.Lessons, second.Inheriting = i.lessons(), second.TimeMs <= i.untilMs
}

// skip starts both memories from nothing, as new rules do, at the first second that is not final.
// The vessels keep the ids of the last final memory that was sound.
func (s *Sector) skip() (effectMs int64) {
	sound, sites, older, finalMs := s.final.sound, s.sites.At(maxTimeMs), s.inherited, s.final.timeMs
	s.inherited = inheritance{untilMs: max(older.untilMs, s.now.ClockMs+inheritedForMs), names: sync.OnceValue(func() []tracking.Name {
		return slices.Concat(namesIn(sound(), sites), older.fresh(finalMs))
	})}
	s.inherited.lessons = sync.OnceValue(func() []tracking.Lesson { return older.lessonsAfter(sound(), sites) })
	s.final.memory, s.live.memory, s.live.branches = remembered(nil), remembered(nil), nil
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
