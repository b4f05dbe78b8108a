package replica

import (
	"errors"
	"slices"

	"coastpic/internal/sector"
)

// Finals that are put off take memory, so once many wait, a replica's live steps wait for them. If the overload lasts, one replica
// therefore drops its finals and its history, and runs only the live steps and the alerts. The others do all at their own pace, and
// their backlog is a place in the log. When one of them has caught up, it starts again from that one's snapshot.
// The log says nothing of this, and no picture depends on it. See journal/lasting-overload.md.

// leastForLiveOnly leaves a majority of the replicas to store history, without which the log is not trimmed.
const leastForLiveOnly = 3

var errRejoin = errors.New("it has run only the live steps, and now needs the finals")

// reviewLiveOnly comes after each record, and before its steps.
func (f *follower) reviewLiveOnly(sequence uint64) error {
	_, divides := f.state.NextDivision() // neither half can move until the finals have come to that
	if !f.finalsFull.Load() && !divides && !f.state.LiveOnly() {
		return nil
	}
	replicas, statuses := f.placement(f.index).Replicas, f.Statuses(f.index)
	makesFinals := func(s Status) bool { return s.Node != f.Node && s.Rules == f.rules && !s.LiveOnly }
	finalMs, _ := f.finals.read()
	isAsFar := func(s Status) bool { return makesFinals(s) && s.FinalMs >= finalMs-sector.StretchMs } // or the others need its snapshots
	unheard := len(statuses) == 1 && f.state.LiveOnly()                                               // after a cut, records can come before any status
	possible := f.state.PutsFinalsOff() && len(replicas) >= leastForLiveOnly && (unheard || slices.ContainsFunc(statuses, makesFinals))
	switch {
	case f.state.LiveOnly() && !possible:
		return f.rejoin(sequence)
	case f.state.LiveOnly(), !possible, sequence <= f.rejoinedAt, slices.Max(replicas) != f.Node:
	case !slices.ContainsFunc(statuses, func(s Status) bool { return s.LiveOnly }) && slices.ContainsFunc(statuses, isAsFar):
		f.logger.Warn("the overload lasts, so this replica runs only the live steps, and leaves the finals and history to the others")
		f.state.LeaveFinals()
		f.liveOnly.Store(true)
	}
	return nil
}

func (s Status) keepsUpAlone() bool { return s.LiveOnly && s.KeepsUp() }

// needsLiveOnly reports whether some nodes would lose the present's pictures without such a replica, and are on their way to those.
func needsLiveOnly(statuses []Status, nodes []string) bool {
	var leavingMs, stayingMs int64
	gaining := false
	for _, s := range statuses {
		switch stays := slices.Contains(nodes, s.Node); {
		case stays && s.Phase == Current:
			stayingMs = max(stayingMs, s.PictureMs)
		case !stays && s.keepsUpAlone():
			leavingMs = s.PictureMs
		}
		gaining = gaining || !s.LiveOnly && !s.Losing
	}
	return gaining && stayingMs < leavingMs
}

// rejoin ends the run. The next makes every final up to that record, since the other replicas may be gone by then.
func (f *follower) rejoin(sequence uint64) error {
	f.rejoinedAt = sequence
	return errRejoin
}

func beginsOtherRules(s sector.Succession, d decoded) bool {
	_, changed := s.Read(d.StampMs, d.record)
	return changed
}
