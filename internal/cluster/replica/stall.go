package replica

import (
	"errors"
	"fmt"
	"sync"

	"coastpic/internal/sector"
)

// A picture is late after 2 s. It has stalled when it is later than a change of leader can make it.
const stalledAfterMs = 5000

// progress is how far one memory's steps have come on this node.
type progress struct {
	mu      sync.Mutex
	timeMs  int64 // of the newest cut that has its pictures
	failure error // of the newest step
	// While there is a failure, it has been so for the seconds between these, both included.
	failedFromMs, failedToMs int64
}

// note reports whether a step is the first to fail, or the first to succeed after those.
func (p *progress) note(timeMs int64, failure error) (news bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if news = (failure == nil) != (p.failure == nil); news {
		p.failedFromMs = timeMs
	}
	if p.failure, p.failedToMs = failure, timeMs; failure == nil {
		p.timeMs = timeMs
	}
	return news
}

func (p *progress) forget() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.timeMs, p.failure = 0, nil
}

func (p *progress) read() (timeMs int64, failure error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.timeMs, p.failure
}

func (p *progress) failedAt(timeMs int64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.failure != nil && p.failedFromMs <= timeMs && timeMs <= p.failedToMs
}

// runStep runs a cut's step, and reports whether it succeeded.
func (r *replica) runStep(cut *sector.Cut, p *progress) bool {
	failure := cut.Err()
	if !p.note(cut.TimeMs, failure) {
		return failure == nil
	}
	if panicked, failed := errors.AsType[*sector.StepError](failure); failed {
		r.logger.Error("a step has panicked, and the pictures stop", "time_ms", cut.TimeMs, "final", cut.Final,
			"panic", panicked.Panic, "stack", panicked.Stack)
	} else {
		r.logger.Warn("the pictures go on", "time_ms", cut.TimeMs, "final", cut.Final)
	}
	return failure == nil
}

// stall says why this node's pictures are not advancing, if they are not. Finals that have been overtaken may be excused.
func (r *replica) stall(finalsMayLag bool) string {
	if aheadMs := r.clockMs.Load() - r.Log.NowMs(); aheadMs > stalledAfterMs {
		return fmt.Sprintf("its log is %d s ahead of the nodes' clocks, and takes the present for the past: see docs/administration.md, under Clocks", aheadMs/1000)
	}
	overtakes, waits := r.outbox.finalsLag()
	for _, memory := range []struct {
		*progress
		what     string
		revision int
	}{{&r.firsts, "picture", 0}, {&r.finals, "final", sector.FinalRevision}} {
		switch timeMs, failure := memory.read(); {
		case failure != nil:
			return fmt.Sprintf("%v. Reports are still saved: see `coastpic skip --help`", failure)
		case overtakes && (waits || finalsMayLag) && memory.revision == sector.FinalRevision: // no other node would do better
		case timeMs == 0:
			return fmt.Sprintf("it has made no %s yet", memory.what)
		case r.Log.NowMs()-sector.CutMs(timeMs, memory.revision) > stalledAfterMs:
			return fmt.Sprintf("its newest %s is of %d s ago", memory.what, (r.Log.NowMs()-timeMs)/1000)
		}
	}
	return ""
}

// Stalled says why no replica's pictures of a sector are advancing, or returns "".
func (s *Set) Stalled(index int) string {
	why := "no replica that " + s.Node + " can hear is current"
	for _, status := range s.Statuses(index) {
		if status.Phase != Current {
			continue
		}
		if why = status.Stalled; why == "" {
			break
		}
	}
	return why
}

// Advancing says why the pictures that this node would serve are not advancing, if they are not.
// Of several sectors, it speaks only of its own: another node would do no better for the rest.
func (s *Set) Advancing() error {
	sectors := s.Layout().Sectors
	for index := range sectors {
		var why string
		if r := s.local(index); r != nil && r.gaveUp.Load() { // so the one that computes must not be stopped
			why = "this node is short of cores, and has left the steps to another replica"
		} else if r != nil && !r.leavesToOthers() {
			why = r.stall(false)
		} else if len(sectors) == 1 {
			why = s.Stalled(index)
		}
		if why != "" {
			return fmt.Errorf("the picture of sector %s is not advancing: %s", s.idOf(index), why)
		}
	}
	return nil
}
