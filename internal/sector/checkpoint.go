package sector

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"slices"

	"coastpic/internal/alerts"
	"coastpic/internal/coast"
	"coastpic/internal/sector/border"
	"coastpic/internal/tracking"
)

// algorithm must be raised by any change that can alter a verdict or a bit of a picture.
const algorithm = 94

// Rules is a fingerprint of all that a sector's output depends on besides its log. The sites are in the log.
func Rules(layout *coast.Layout) string {
	return fmt.Sprintf("fusion-%d/coast-%s", algorithm, layout.Fingerprint())
}

// checkpoint holds what the log's recent past cannot give back. The ledger and the open batches are not in it:
// most of them would be written a dozen times over. A replay rebuilds them, or see Recall.
type checkpoint struct {
	Rules                    string
	Sector                   string
	Divisions                []coast.Division
	Register                 border.Register
	Inbox                    inbox
	Notice                   border.Notice
	Pasts                    closedPasts
	Whereabouts              whereabouts
	FinalMs, HeardMs, LiveMs int64
	Sites                    siteList
	SitesHeardMs             []int64 // the watch's memory has them too, but not after a panic or a skip
	Receipts                 receipts
	Final, Live              *tracking.Memory
	FinalPanic, LivePanic    string // if so, Final is the last that was sound, and Live is nil
	Branches                 []savedBranch
	Inherited                []tracking.Name
	InheritedUntilMs         int64
	Lessons                  []tracking.Lesson // that were inherited
	Orders                   orders
	Watch                    *alerts.Memory
}

// state is a sector just after a final. Its memories may not have been computed yet.
type state struct {
	saved              checkpoint // without them
	hurried            bool
	layout             *coast.Layout
	inherited          inheritance
	final, sound, live func() *tracking.Memory
	branches           []branch
	watch              func() watched
	border             func() reviewed
}

func (s *Sector) state() *state {
	saved := checkpoint{
		Rules: Rules(s.layout), Sector: s.id(), FinalMs: s.final.timeMs, HeardMs: s.final.heardMs, LiveMs: s.live.timeMs,
		Sites: s.sites.list, Receipts: s.receipts, Orders: s.watch.orders, Divisions: s.agreed, Inbox: s.post.inbox,
		SitesHeardMs: slices.Clone(s.watch.heardMs), Whereabouts: s.post.whereabouts.clone(), Pasts: s.post.pasts.closed(),
	}
	return &state{
		saved: saved, hurried: s.live.hurried || s.live.handed, layout: s.layout, inherited: s.inherited,
		final: s.final.memory, sound: s.final.sound, live: s.live.memory, branches: s.live.branches, watch: s.watch.step, border: s.final.border,
	}
}

// Resumable reports whether the cut has a Checkpoint. A final has, unless it lies within a gap that one live step
// spans, or within a hurry. The final of the last second of a round never does.
func (c *Cut) Resumable() bool {
	return c.Final && !c.after.hurried && c.after.saved.LiveMs <= c.TimeMs+LateAfterMs
}

// Checkpoint returns the state after a final, with both memories, for Resume.
func (c *Cut) Checkpoint() []byte {
	saved, watch := c.after.saved, c.after.watch()
	saved.Final, saved.FinalPanic = orElse(c.after.final, c.after.sound)(), panicOf(c.after.final)
	saved.Live, saved.LivePanic = orElse(c.after.live, remembered(nil))(), panicOf(c.after.live)
	saved.Inherited, saved.InheritedUntilMs = c.after.inherited.at(c.TimeMs), c.after.inherited.untilMs
	saved.Branches = saveBranches(c.after.branches)
	saved.Lessons = c.after.inherited.lessons()
	saved.Watch, saved.Orders = watch.memory, saved.Orders.after(watch.owed)
	saved.Register, saved.Notice = c.after.border().Register, c.Notice()
	var b bytes.Buffer
	if err := gob.NewEncoder(&b).Encode(saved); err != nil {
		panic(err) // only a type that gob cannot encode
	}
	return b.Bytes()
}

// Resume returns a sector that, fed its log from ReplayFromMs on, makes exactly the cuts that
// followed the checkpoint's.
func Resume(layout *coast.Layout, index int, data []byte) (*Sector, error) {
	var saved checkpoint
	if err := gob.NewDecoder(bytes.NewReader(data)).Decode(&saved); err != nil {
		return nil, fmt.Errorf("the checkpoint is damaged: %w", err)
	}
	s := New(layout, index)
	if saved.Rules != Rules(layout) || !slices.Contains(s.line, saved.Sector) {
		return nil, fmt.Errorf("the checkpoint is of sector %s under %s, not of sector %s under %s", saved.Sector, saved.Rules, layout.Sectors[index].ID, Rules(layout))
	}
	s.resumedMs = CutMs(saved.FinalMs, FinalRevision)
	s.nextCutMs, s.sites, s.receipts, s.agreed, s.post.inbox = s.resumedMs, saved.Sites.indexed(), saved.Receipts, saved.Divisions, saved.Inbox
	s.final = finalStep{timeMs: saved.FinalMs, heardMs: saved.HeardMs, border: reviewedAs(saved.Register)}
	s.final.memory, s.final.sound = resumed(saved.Final, saved.FinalPanic), remembered(saved.Final)
	s.live = liveStep{timeMs: saved.LiveMs, memory: resumed(saved.Live, saved.LivePanic), branches: resumeBranches(saved.Branches)}
	s.watch, s.inherited = newWatch(saved.Orders, saved.Watch), inherit(saved.Inherited, saved.InheritedUntilMs, saved.Lessons)
	s.watch.heardMs, s.post.whereabouts = saved.SitesHeardMs, saved.Whereabouts.clone()
	s.post.pasts = saved.Pasts.opened()
	s.post.droppedMs, s.post.resumed = saved.FinalMs, &saved.Notice
	return s, nil
}

// WatchIn returns only the watch's memory of a checkpoint, which is far quicker than to Resume it.
func WatchIn(data []byte) (*alerts.Memory, error) {
	var saved struct{ Watch *alerts.Memory }
	if err := gob.NewDecoder(bytes.NewReader(data)).Decode(&saved); err != nil {
		return nil, fmt.Errorf("the checkpoint is damaged: %w", err)
	}
	return saved.Watch, nil
}

// Restart returns a sector that has forgotten its tracks at a time, and begins with the sites of a rules record.
// Fed its log from ReplayFromMs on, it still knows which reports were accepted.
func Restart(layout *coast.Layout, index int, clockMs int64, sites []coast.Site) *Sector {
	s := New(layout, index)
	s.skipTo(clockMs)
	s.post.droppedMs = s.final.timeMs
	s.resumedMs, s.agreed = clockMs, s.among(layout.Divisions)
	if sites != nil {
		then := s.at(clockMs)
		s.sites = s.sites.found(sites, nil, clockMs, then.layout, then.index)
	}
	return s
}

// ReplayFromMs says where a resumed sector needs its log from: the first record at which the log's
// clock reaches one of these times. The later is enough for pictures, and the earlier for verdicts too.
func (s *Sector) ReplayFromMs() (pictures, verdicts int64) {
	pictures = s.final.timeMs - FutureMs
	if s.epilogue != nil {
		pictures = s.epilogue.fromMs
	}
	return pictures, min(pictures, s.resumedMs, LedgerFromMs(CutMs(s.final.timeMs, FinalRevision)))
}

// ActsFromMs is the log's clock from which a sector that has been resumed, or has taken over, needs the acts.
func (s *Sector) ActsFromMs() int64 { return s.resumedMs }
