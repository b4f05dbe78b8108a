package region

import (
	"slices"
	"sync"

	"coastpic/internal/tracking"
)

// A final has no picture until it is settled with the neighbouring regions. Its own log decides how: the first
// settlement of its time stands, and says too that all earlier finals which are still open stand as proposed.
//
// Nearly all do, and need not wait for the log to say so. Proposals are functions of their regions' logs, so
// whoever has all the neighbours', and finds nothing to change, knows that nobody can log a change.

// Proposal is what a region tells its neighbours of a final.
type Proposal = tracking.Proposal

// Settlement is how a final differs from its proposal.
type Settlement = tracking.Settlement

// Fate is what becomes of a final. It holds on to none of the final's reports, and is safe on any goroutine.
type Fate struct {
	timeMs          int64
	decide          sync.Once
	decided, logged chan struct{}
	settlement      *Settlement
}

// Decided is closed once the final is settled, or its Region is abandoned.
func (f *Fate) Decided() <-chan struct{} { return f.decided }

// Logged is closed once the log has no more use for a settlement of the final.
func (f *Fate) Logged() <-chan struct{} { return f.logged }

// Settlement returns nil unless the final is settled.
func (f *Fate) Settlement() *Settlement {
	select {
	case <-f.decided:
		return f.settlement
	default:
		return nil
	}
}

// Abandoned reports whether the final will never be settled here.
func (f *Fate) Abandoned() bool {
	select {
	case <-f.decided:
		return f.settlement == nil
	default:
		return false
	}
}

// Stand settles the final as it was proposed, ahead of the log. The caller must know that no settlement can amend it.
func (f *Fate) Stand() { f.become(&Settlement{TimeMs: f.timeMs}) }

func (f *Fate) become(s *Settlement) {
	f.decide.Do(func() {
		f.settlement = s
		close(f.decided)
	})
}

func openFate(timeMs int64) *Fate {
	return &Fate{timeMs: timeMs, decided: make(chan struct{}), logged: make(chan struct{})}
}

// newFate returns the fate of the next final. Without neighbours there is nothing to settle.
func (r *Region) newFate(c *Cut) *Fate {
	f := openFate(c.TimeMs)
	if len(c.Neighbours()) > 0 {
		r.open = append(r.open, f)
	} else {
		f.Stand()
		close(f.logged)
	}
	return f
}

func (r *Region) takeSettlement(s *Settlement) {
	for ; len(r.open) > 0 && r.open[0].timeMs <= s.TimeMs; r.open = r.open[1:] {
		if r.open[0].timeMs == s.TimeMs {
			r.open[0].become(s)
		}
		r.open[0].Stand()
		close(r.open[0].logged)
	}
}

// End lets all open finals stand. It is for the place in the log where other rules take over, or the region begins anew.
func (r *Region) End() { r.takeSettlement(&Settlement{TimeMs: maxTimeMs}) }

// Abandon tells whoever waits for an open final that this Region will read no more of its log.
func (r *Region) Abandon() {
	for _, f := range r.open {
		f.become(nil)
	}
}

// Neighbours returns the regions that a final is settled with.
func (c *Cut) Neighbours() []int { return c.layout.Regions[c.region].Rivals() }

// Settle settles the finals that a coast's regions have cut for one second, where they are all at hand.
// They are in order of region, and each settlement is logged before the next is made.
func Settle(finals []*Cut, log func(Part)) {
	for _, c := range finals {
		talks, questions := c.Talks()
		for ; len(questions) > 0; questions = questions[1:] {
			q := questions[0]
			if at := slices.IndexFunc(finals, func(other *Cut) bool { return other.region == q.Region }); at >= 0 {
				questions = append(questions, talks.Hear(q, q.Answer(finals[at].Proposal(), finals[at].Fate))...)
			}
		}
		log(Part{Region: c.region, Record: Record{Settlement: talks.Settlement()}})
	}
}
