package sector

import (
	"slices"
	"sync"

	"coastpic/api"
	"coastpic/internal/alerts"
)

// The watch is a third chain of steps, with a link after each live step. No picture waits for it.

// watch is the newest link of that chain, and what the next will read.
type watch struct {
	orders
	heardMs []int64 // by site: its newest timely scan since the sector began or was restarted
	step    func() watched
}

// orders are what the log has told the watch. Checkpoints share the lists, so they are only appended to or replaced.
type orders struct {
	Zones   []api.Zone `json:"zones"`   // the coast file's
	Pending []api.Act  `json:"pending"` // operators' acts that no step has read
	Rulings rulings    `json:"rulings"` // for tracking, which cannot wait for the watch
}

// after returns the orders with some older acts pending too.
func (o orders) after(older []api.Act) orders {
	o.Pending = slices.Concat(older, o.Pending)
	return o
}

// watched is what came of one step.
type watched struct {
	memory  *alerts.Memory
	changed []api.Alert
	// If the step panicked, or the live step did, the memory is the one before, and the acts are owed to the next step.
	failure error
	owed    []api.Act
}

func newWatch(o orders, memory *alerts.Memory) watch {
	return watch{orders: o, step: func() watched { return watched{memory: memory} }}
}

func (w *watch) hear(site int, timeMs int64) {
	w.heardMs = append(w.heardMs, make([]int64, max(0, site+1-len(w.heardMs)))...)
	w.heardMs[site] = max(w.heardMs[site], timeMs)
}

// operate takes an operator's act.
func (s *Sector) operate(act api.Act) (effectMs int64, err error) {
	if err := alerts.Check(&act); err != nil {
		return 0, err
	}
	act.EffectMs = s.effectOf(&act, s.nextSecondMs())
	s.watch.Pending = append(slices.Clip(s.watch.Pending), act)
	s.watch.Rulings = s.watch.Rulings.with(&act)
	return act.EffectMs, nil
}

// stepWatch follows the newest live step.
func (s *Sector) stepWatch() {
	w, live := &s.watch, s.live
	second := alerts.Second{TimeMs: live.timeMs, Zones: w.Zones}
	for place, site := range s.sites.At(live.timeMs) {
		w.hear(place, 0)
		second.Sites = append(second.Sites, alerts.Site{Site: site, HeardMs: w.heardMs[place], Excluded: site.Ignored, Guest: s.sites.isGuest(site.ID, live.timeMs)})
	}
	var later []api.Act
	for _, act := range w.Pending {
		if act.EffectMs <= live.timeMs {
			second.Acts = append(second.Acts, act)
		} else {
			later = append(later, act)
		}
	}
	before, side := w.step, s.side
	w.Pending, w.step = later, sync.OnceValue(func() (next watched) {
		second.Acts = slices.Concat(before().owed, second.Acts)
		if err := try(func() {
			register := live.border().Register
			second.Tracks, second.Owns = live.tracks(), func(t *api.Track) bool { return register.Owns(side, live.timeMs, t) }
			next.memory, next.changed = before().memory.Advance(second)
		}); err != nil {
			return watched{memory: before().memory, failure: err, owed: second.Acts}
		}
		return next
	})
}

// beginAnew leaves the watch with what it would hand over to new rules. It then misses no vessel that it has not seen since.
func (w *watch) beginAnew() {
	before := w.step
	w.step = sync.OnceValue(func() watched {
		memory := before().memory
		return watched{memory: memory.Handover(everywhere).Resume(memory.TimeMs), owed: before().owed}
	})
}

// Watched reports whether a step of the watch follows the cut. Each revision 0 has one, except within a gap.
func (c *Cut) Watched() bool { return c.watch != nil }

// Watch returns the memory of the watch after a cut that is Watched, and the alerts that its step raised or ended.
func (c *Cut) Watch() (memory *alerts.Memory, changed []api.Alert) {
	w := c.watch()
	return w.memory, w.changed
}

// LiveTracks returns the whole sector's tracks, in order of id.
func (c *Cut) LiveTracks() []api.Track { return c.own(c.tracks()) }
