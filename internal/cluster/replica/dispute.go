package replica

import (
	"fmt"
	"slices"
	"time"
)

// When the replicas that compute differ, nothing says which is right. So each withdraws its pictures and alerts, and holds back its
// history, until a recorder has computed the same step from a snapshot before it. Then the odd one stands down, and the rest serve.
// If no replica that could decide can be heard, to wait would hide every vessel: both serve, and raise the alarm.

// arbiterWithin is how long they wait for word of such a replica, which may be restarting.
const arbiterWithin = 10 * time.Second

// decisionWithin is how long they wait for one that is heard. Its disk may be full, or it may have much to copy first.
const decisionWithin = time.Minute

// latentForMs is how long an error may lie in a snapshot before a digest shows it: that of the next snapshot does.
const latentForMs = 15_000

// isHasty reports whether a replica began with a snapshot that may have the error which others dispute, since it had not heard of that.
// It must begin again, further back, before it votes.
func isHasty(s Status, all []Status) bool {
	return s.Phase != Disputed && slices.ContainsFunc(all, func(party Status) bool {
		return party.DisputedMs != 0 && s.BeganMs > party.DisputedMs-latentForMs
	})
}

// mayEcho reports whether a replica sides with an older one against a third, so soon after it began that it may have the older one's error.
// The third may have been silent meanwhile, and so have disputed nothing.
func mayEcho(s Status, all []Status) bool {
	return s.Phase != Disputed && slices.ContainsFunc(s.Digests, func(d Digest) bool {
		isSource := func(other Status) bool { return other.BeganMs < s.BeganMs && slices.Contains(other.Digests, d) }
		return s.BeganMs > d.TimeMs-latentForMs && opposition(d, s.Rules, all) > 0 && slices.ContainsFunc(all, isSource)
	})
}

// withoutHastyVotes shows both kinds of replica as they are about to be.
func withoutHastyVotes(all []Status) []Status {
	counted := slices.Clone(all)
	for i, s := range all {
		if isHasty(s, all) || mayEcho(s, all) {
			counted[i].Phase, counted[i].Digests = Recovering, nil
		}
	}
	return counted
}

// dispute is a run of steps about which the replica differs from another. It belongs to gossip.
type dispute struct {
	began, lasted time.Time // when the first and the newest difference were seen
	arbiterHeard  time.Time // zero until the replica has withdrawn for it, which it does once
	snapshots     snapshotDoubt
}

// noteDifference withdraws the replica, if its step lacks a majority that a recorder can give or deny.
func (r *replica) noteDifference(own Digest, all []Status, replicas int) {
	d, now := &r.dispute, time.Now()
	if now.Sub(d.lasted) > arbiterWithin && r.status().Phase != Disputed {
		d.began, d.arbiterHeard = now, time.Time{}
	}
	d.lasted = now
	if !d.arbiterHeard.IsZero() || now.Sub(d.began) > arbiterWithin || r.isUpheld(own, all, replicas) || !r.hasArbiter(own, all) {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.phase == Current || r.phase == CatchingUp {
		d.arbiterHeard, r.disputedMs = now, own.TimeMs
		r.enterLocked(Disputed, fmt.Sprintf("it differs from another replica at time %d, and waits for a third to decide", own.TimeMs))
	}
}

// reviewDispute lets the replica serve again once a majority bear it out, or nobody is left to decide.
func (r *replica) reviewDispute(all []Status, replicas int) {
	own, known := r.digests.at(r.status().DisputedMs)
	switch {
	case !known:
	case r.isUpheld(own, all, replicas):
		r.move(Disputed, CatchingUp, "a majority of the replicas agree with it")
	case time.Since(r.dispute.began) > decisionWithin:
		r.move(Disputed, CatchingUp, "the replica that could decide has not done so")
	case r.hasArbiter(own, all):
		r.dispute.arbiterHeard = time.Now()
	case time.Since(r.dispute.arbiterHeard) > arbiterWithin:
		r.move(Disputed, CatchingUp, "no replica can decide which is right")
	}
}

func (r *replica) isUpheld(own Digest, all []Status, replicas int) bool {
	agreeing := 1
	for _, s := range all {
		if s.Node != r.Node && s.Rules == r.rules && slices.Contains(s.Digests, own) {
			agreeing++
		}
	}
	return agreeing > replicas/2
}

// hasArbiter reports whether another replica has yet to compute a step, and is on its way to that.
func (r *replica) hasArbiter(own Digest, all []Status) bool {
	return slices.ContainsFunc(all, func(s Status) bool {
		onItsWay := s.Phase == Recording || s.Phase == Recovering || s.Phase == CatchingUp
		hasSpoken := slices.ContainsFunc(s.Digests, func(d Digest) bool { return d.TimeMs == own.TimeMs })
		return s.Node != r.Node && s.Rules == r.rules && onItsWay && !hasSpoken
	})
}

// toldDigests are the replica's newest, after its own of its last snapshots, and of the steps that are disputed.
func (r *replica) toldDigests(all []Status) (told []Digest) {
	newest := r.digests.list()
	for _, s := range all {
		own, known := r.digests.at(s.DisputedMs)
		if known && !slices.Contains(told, own) && !slices.Contains(newest, own) {
			told = append(told, own)
		}
	}
	return slices.Concat(r.snapshotDigests(), told, newest)
}

// Disputed reports whether some replica of a sector waits for another to decide, or this node's must decide about a snapshot.
func (s *Set) Disputed(index int) bool {
	if r := s.local(index); r != nil && r.owesSnapshot() {
		return true
	}
	return slices.ContainsFunc(s.Statuses(index), func(status Status) bool { return status.Phase == Disputed })
}
