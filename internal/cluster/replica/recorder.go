package replica

import (
	"errors"
	"math"
	"slices"
	"time"

	"coastpic/internal/cluster/log"
)

// Any majority that can log has a member in common with a majority that computes. So while a majority of a sector's replicas compute
// the same pictures, the rest only record: they log, give verdicts, and copy history. When that is no longer so, they recover as
// after a restart, and compute. No record says who has which role, since no picture depends on it. See journal/recorder.md.

const (
	// The others must have been well for this long before a replica stops computing, and for longer once it has been needed.
	wellFor, wellAgainFor = 3 * time.Second, 30 * time.Second
	// A change of leader must not make it start.
	unwellFor = time.Second
	// If the others' pictures are late for this long, it sees whether its own machine does better.
	triesAfter = 45 * time.Second
	// A machine that has miscomputed is likely to again, and only a third that computes outvotes it without a gap in the pictures.
	// A link that was too thin for the copies of history is likely to stay so.
	waryForMs = 3_600_000
)

var errNeeded = errors.New("it is needed to compute")

// yields reports whether the replica means to leave the steps to the others. It tells them so, and none counts on it: for a moment
// the nodes may differ about who holds what.
func (r *replica) yields() bool {
	spare := *r.spare.Load()
	troubleMs := max(r.digests.differedMs(), r.uncopiedMs.Load())
	return r.index < len(spare) && spare[r.index] && !r.AlwaysComputes && r.NowMs()-troubleMs > waryForMs
}

// othersSuffice reports whether a majority of a log's members show the same pictures without this one, and write their history.
func othersSuffice(own Status, all []Status, placed log.State) bool {
	var computing []Status
	for _, s := range all {
		if s.Rules != own.Rules {
			return false
		}
		if s.Node != own.Node && s.Phase == Current && !s.Yields && s.Stalled == "" && !s.Unwritten && slices.Contains(placed.Replicas, s.Node) {
			computing = append(computing, s)
		}
	}
	differs := func(s Status) bool {
		timeMs, same := compareNewest(computing[0], s)
		return timeMs != 0 && !same
	}
	return own.Yields && len(computing) > len(placed.Members)/2 && !slices.ContainsFunc(computing, differs)
}

// othersWorkOff counts the other replicas that are working off a backlog. It counts none unless the whole sector is behind.
func othersWorkOff(own Status, all []Status, placed log.State) (count int) {
	for _, s := range all {
		if s.Rules != own.Rules || s.keepsUp() || s.Phase == Disputed {
			return 0
		}
		if s.Node != own.Node && s.WorksOff && slices.Contains(placed.Replicas, s.Node) {
			count++
		}
	}
	return count
}

// company is what the other replicas leave for one to do.
type company int

const (
	lacking company = iota // it must compute
	well                   // see othersSuffice
	// behind means that it would only repeat their backlog. It does more good by giving verdicts, and taking the sites' repeats.
	behind
)

// role is one run's choice between computing and recording. It belongs to supervise.
type role struct {
	*follower
	company company
	since   time.Time // when that changed
}

func (o *role) survey(own Status, all []Status, gaveUp bool) company {
	if o.lateSince.IsZero() || slices.ContainsFunc(all, Status.showsThePresent) {
		o.lateSince = time.Now()
	}
	placed := o.placement(o.index)
	switch working := othersWorkOff(own, all, placed); {
	case working > 0 && gaveUp, working > len(placed.Members)/2 && own.Yields && time.Since(o.lateSince) < triesAfter:
		return behind
	case othersSuffice(own, all, placed):
		return well
	}
	return lacking
}

// review returns errNeeded if a replica that records must compute again.
func (o *role) review(own Status, all []Status, givesUp bool) error {
	if now := o.survey(own, all, givesUp || o.gaveUp.Load()); now != o.company {
		o.company, o.since = now, time.Now()
	}
	wait := wellFor
	if o.wasNeeded.Load() {
		wait = wellAgainFor
	}
	lasted := time.Since(o.since)
	switch {
	case own.Phase != Recording && o.company == behind:
		o.mayRecord.Store(lasted > unwellFor && !own.showsThePresent())
		o.givingUp.Store(givesUp)
	case own.Phase != Recording:
		o.mayRecord.Store(o.company == well && lasted > wait && !own.Unwritten && o.behind(o.caughtUpMs()) == nil)
		o.givingUp.Store(false)
	case o.company == well && own.Unwritten && lasted > wellAgainFor: // or it may be about to copy what a backlog had held up
		o.uncopiedMs.Store(own.SentMs)
		return errNeeded
	case o.company == lacking && lasted > unwellFor, o.Disputed(o.index):
		return errNeeded
	case o.company == well:
		o.gaveUp.Store(false)
	}
	return nil
}

// beginRecording comes before a record is applied. From then on the sector makes no cuts.
func (f *follower) beginRecording() {
	if f.recording || !f.mayRecord.Load() || !f.state.StopCutting() {
		return
	}
	f.recording = true
	f.recalled.Store(false)
	f.gaveUp.Store(f.givingUp.Load())
	if f.gaveUp.Load() {
		f.enter(Recording, "it is behind, and leaves the backlog to another replica")
	} else {
		f.enter(Recording, "other replicas compute")
	}
	f.memory.OnlyCopy()
	f.stopComputing()
}

// releaseSteps comes once nothing computes. It lets go of every cut, since each pins the tracker's memories.
func (f *follower) releaseSteps() {
	for range len(f.steps) {
		<-f.steps
	}
	f.waiting.forgetThrough(math.MaxInt64)
	f.outbox.forget()
	f.final.Store(nil)
	f.watched.Store(nil)
	f.forgetProgress()
	f.Show.Forget(f.index)
}

// Records reports whether a replica gives verdicts on the present, and leaves the steps to others.
func (s Status) Records() bool { return s.Phase == Recording && s.LagMs <= staleAfterMs }

// IdleRecorder returns a node that records the sector and computes no other, or "". On a coast of several sectors, every node computes.
func (s *Set) IdleRecorder(index int) string {
	statuses := s.Statuses(index)
	at := slices.IndexFunc(statuses, func(status Status) bool { return status.Records() && status.Node != s.Node })
	if at < 0 || len(s.Layout().Sectors) > 1 {
		return ""
	}
	return statuses[at].Node
}

// leavesToOthers reports whether the node answers for the sector as one without a replica does. So it stays in service while
// its recorder starts to compute, which is just when another node has failed.
func (r *replica) leavesToOthers() bool {
	return r.status().Records() || r.recalled.Load() && r.Log.ReadyForSectors() == nil
}
