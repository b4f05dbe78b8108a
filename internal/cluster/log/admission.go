package log

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"coastpic/internal/cluster/log/gate"
	"coastpic/internal/sleep"
)

const (
	gateInterval   = 50 * time.Millisecond
	barrierTimeout = 3 * time.Second
)

// passGate returns true once the node may start JetStream, and false if the context ends first.
func (l *Log) passGate(ctx context.Context) bool {
	l.disk.inspect()
	for resort := (lastResort{log: l}); sleep.For(ctx, gateInterval); {
		err := l.tryGate(ctx, &resort)
		if err == nil {
			return true
		}
		l.wait(fmt.Errorf("it is held at the gate: %w", err))
	}
	return false
}

func (l *Log) tryGate(ctx context.Context, resort *lastResort) error {
	if err := cmp.Or(l.checkDrained(), l.disk.checkRoom()); err != nil {
		return err
	}
	if e := l.evidence(); e.New() && e.Hold() == nil {
		return l.admit(e.Fences)
	}
	// A barrier is safe whatever the disk holds, so it goes before any judgement of the disk.
	passed, passedAll := l.barrier(ctx)
	switch e := l.evidence(); {
	case ctx.Err() != nil:
		return ctx.Err()
	case passedAll && e.Fault() != nil:
		return l.startEmpty(e)
	case passedAll || e.Hold() == nil:
		return l.admit(e.Fences)
	case resort.reached(e) && gate.TakeOverride(l.config.Dir):
		return l.override(e, passed)
	default:
		return e.Hold()
	}
}

// startEmpty lets in a node whose disk is bad, once the others have passed a barrier.
func (l *Log) startEmpty(e gate.Evidence) error {
	ousted, err := l.ousted()
	if err != nil {
		return err
	}
	l.config.Logger.Warn("the node sets its logs aside and copies the other replicas'", "why", e.Fault(), "to", l.config.asideDir(), "fenced", ousted)
	if err := l.disk.setAside(); err != nil {
		return err
	}
	return l.admit(e.Fences.Raised(ousted))
}

func (l *Log) evidence() gate.Evidence {
	// Attendance comes first: a voter counts as present only once what it remembers is known.
	voters, absent := l.roster.attendance()
	e := gate.Evidence{
		Node: l.config.Name, Seal: l.disk.current(), Fences: l.roster.knownFences(),
		Remembered: l.roster.counters()[l.config.Name], Voters: len(voters), Absent: absent,
	}
	if l.replicaCount() < 3 {
		e.Others = gate.Unusable
	}
	for _, b := range l.roster.beats() {
		if b.Name != l.config.Name && slices.Contains(voters, b.Name) {
			e.Others = max(e.Others, b.Suspicion)
		}
	}
	return e
}

// suspicion is what a node at the gate tells the others of its disk.
func (l *Log) suspicion() gate.Suspicion {
	if e := l.evidence(); e.Fault() == nil && l.disk.hasRoom() {
		return e.Seal.Suspicion
	}
	return gate.Unusable
}

// admit makes the disk as it now is the one that counts, newer than any that a peer may remember.
// The fences must be those by which the disk was judged, not any that have been heard since.
func (l *Log) admit(fences gate.Fences) error {
	const leap = 1 << 32
	gate.TakeOverride(l.config.Dir) // one that was not needed must not open the gate next time
	err := l.disk.amend(func(seal *gate.Seal) {
		seal.Remembers = l.roster.counters()
		if seal.Fault != "" || seal.Counter < seal.Remembers[l.config.Name] || seal.Fences[l.config.Name] < fences[l.config.Name] {
			seal.Groups, seal.Doubted = nil, true
		}
		seal.Doubted = seal.Doubted || l.overridden.Load()
		seal.Tenure = seal.Tenure.Without(func(u gate.Unaware) bool { return seal.Fences[u.Node] < fences[u.Node] })
		seal.Counter = max(seal.Counter, seal.Remembers[l.config.Name]) + leap
		seal.Fences, seal.Fault, seal.Suspicion = fences, "", gate.Untouched
	})
	l.roster.raiseFences(fences)
	return err
}

// checkHistory ends a store that the others no longer speak to. If this is the node that they left out,
// what its readers hold in memory is of the old history too.
func (l *Log) checkHistory() error {
	if maps.Equal(l.disk.current().Fences, l.roster.knownFences()) {
		return nil
	}
	if l.evidence().Fenced() {
		l.config.StartAgain("the others have fenced this node off, and gone on without it")
	}
	return errors.New("another node has been fenced off")
}

// barrier has the other nodes commit a fresh write in every group, and returns those in which they did,
// by region; the metadata's has none. JetStream is not running here, so this node cannot be a part of
// the majority. It does not trust hearsay about which groups exist, or which are its own.
func (l *Log) barrier(ctx context.Context) (passed []string, all bool) {
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	if !l.barrierPossible() {
		return nil, false
	}
	go every(ctx, gateInterval, func() {
		if !l.barrierPossible() {
			cancel()
		}
	})
	assigned, err := l.askMetadataLeader(ctx, confirmSubject, l.config.Name)
	if err != nil {
		return nil, false
	}
	regions := slices.Compact(slices.Sorted(slices.Values(append(assigned, l.existing()...))))
	failures := make([]error, len(regions))
	var writers sync.WaitGroup
	for i, region := range regions {
		writers.Go(func() { failures[i] = l.barrierIn(ctx, region) })
	}
	writers.Wait()
	for i, region := range regions {
		if failures[i] == nil {
			passed = append(passed, region)
		}
	}
	return append(passed, ""), len(passed) == len(regions)
}

// barrierPossible is false once the other running stores are known to be no majority. To wait for a
// barrier then would only lengthen the outage.
func (l *Log) barrierPossible() bool {
	voters, _ := l.roster.attendance()
	var storing, unknown int
	for _, b := range l.roster.beats() {
		switch {
		case b.Name == l.config.Name || !slices.Contains(voters, b.Name):
		case b.fresh() && b.Storing:
			storing++
		case !b.fresh() && time.Since(l.opened) < silentAfter:
			unknown++
		}
	}
	return storing > 0 && storing+unknown > len(voters)/2
}

func (l *Log) barrierIn(ctx context.Context, region string) error {
	sequence, err := l.Append(ctx, region, l.config.Tick)
	// A replica that is catching up acknowledges entries before it has the records that precede them.
	for err == nil && l.roster.holders(region, sequence) <= l.replicaCount()/2 {
		sleep.For(ctx, retryPause)
		err = ctx.Err()
	}
	return err
}

func (l *Log) replicaCount() int {
	voters, _ := l.roster.attendance()
	return min(len(voters), l.config.Replicas)
}

// wait records why the node has no store, and logs it if that is news.
func (l *Log) wait(reason error) {
	if before := l.waiting.Swap(&reason); before != nil && (*before).Error() != reason.Error() {
		l.config.Logger.Warn("the node is not voting", "why", reason)
	}
}
