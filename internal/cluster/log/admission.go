package log

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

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
	for sleep.For(ctx, gateInterval) {
		err := l.tryGate(ctx)
		if err == nil {
			return true
		}
		l.wait(fmt.Errorf("it is held at the gate: %w", err))
	}
	return false
}

func (l *Log) tryGate(ctx context.Context) error {
	if err := cmp.Or(l.checkDrained(), l.disk.checkRoom()); err != nil {
		return err
	}
	if l.overridden.Store(gate.TakeOverride(l.config.Dir)); l.overridden.Load() {
		l.config.Logger.Warn("an administrator has overridden the gate", "held", l.evidence().Hold())
		return l.admit()
	}
	if e := l.evidence(); e.New() && e.Hold() == nil {
		return l.admit()
	}
	// A barrier is safe whatever the disk holds, so it goes before any judgement of the disk.
	passed := l.roster.anyStoring() && l.barrier(ctx) == nil
	e := l.evidence()
	if !passed {
		if err := errors.Join(e.Hold(), ctx.Err()); err != nil {
			return err
		}
	} else if fault := e.Fault(); fault != nil {
		l.config.Logger.Warn("the node sets its logs aside and copies the other replicas'", "why", fault, "to", l.config.asideDir())
		if err := l.disk.setAside(); err != nil {
			return err
		}
	}
	return l.admit()
}

func (l *Log) evidence() gate.Evidence {
	// Attendance comes first: a voter counts as present only once what it remembers is known.
	voters, absent := l.roster.attendance()
	e := gate.Evidence{Seal: l.disk.current(), Remembered: l.roster.counters()[l.config.Name], Voters: len(voters), Absent: absent}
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
func (l *Log) admit() error {
	const leap = 1 << 32
	return l.disk.amend(func(seal *gate.Seal) {
		seal.Remembers = l.roster.counters()
		if seal.Fault != "" || seal.Counter < seal.Remembers[l.config.Name] {
			seal.Groups = nil
		}
		seal.Counter = max(seal.Counter, seal.Remembers[l.config.Name]) + leap
		seal.Fault, seal.Suspicion = "", gate.Untouched
	})
}

// sealCaughtUp records that the node has caught up. If an administrator admitted it, history may have begun
// anew without the missing voter, which could win an election with the old one. So that voter's disk is
// remembered as newer than it can be, and is set aside if it returns. Two missing voters are left alone,
// since they may be the majority of another region.
func (l *Log) sealCaughtUp(seal *gate.Seal) {
	const beyondAnyCounter = 1 << 48
	seal.Joined = true
	if _, absent := l.roster.attendance(); l.overridden.Load() && len(absent) == 1 {
		l.roster.outdate(absent[0], beyondAnyCounter)
		seal.Remembers = l.roster.counters()
	}
}

// barrier has the other nodes commit a fresh write in every group. JetStream is not running here, so
// this node cannot be a part of the majority. It does not trust hearsay about which groups are its own.
func (l *Log) barrier(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	if err := l.askMetadataLeader(ctx, confirmSubject, l.config.Name); err != nil {
		return err
	}
	var regions errgroup.Group
	for _, region := range l.existing() {
		regions.Go(func() error {
			sequence, err := l.Append(ctx, region, l.config.Tick)
			// A replica that is catching up acknowledges entries before it has the records that precede them.
			for err == nil && l.roster.holders(region, sequence) <= l.replicaCount()/2 {
				sleep.For(ctx, retryPause)
				err = ctx.Err()
			}
			return err
		})
	}
	return regions.Wait()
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
