package log

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go/jetstream"

	"coastpic/internal/cluster/log/broker"
	"coastpic/internal/cluster/log/gate"
	"coastpic/internal/cluster/log/scrub"
	"coastpic/internal/sleep"
)

// store is one run of JetStream, from passing the gate until the node stops or stands down.
type store struct {
	broker  *broker.Broker
	ctx     context.Context
	end     context.CancelCauseFunc
	running sync.WaitGroup

	held     atomic.Pointer[map[string]*replica] // replaced, never changed
	metadata atomic.Pointer[groupBeat]
	caughtUp atomic.Bool // every replica placed here has been current
}

// faultError ends a store whose files must not be used again.
type faultError struct{ error }

const (
	surveyInterval = 50 * time.Millisecond
	// hungAfter is twice what JetStream itself waits for its slowest part.
	hungAfter = 20 * time.Second
	// JetStream does not always say that it lacked room or descriptors, so the files are blamed only after this many starts.
	mostFailedOpenings = 10
)

// keepStore takes the node through the gate, and again each time that its store ends.
func (l *Log) keepStore(ctx context.Context) {
	for failedOpenings := 0; l.passGate(ctx); {
		err := l.runStore(ctx)
		if ctx.Err() != nil {
			return
		}
		if !errors.Is(err, broker.ErrUnopened) || !l.disk.hasRoom() {
			failedOpenings = 0
		} else if failedOpenings++; failedOpenings >= mostFailedOpenings {
			l.disk.condemn(err)
		}
		l.wait(fmt.Errorf("it stood down: %w", err))
		sleep.For(ctx, time.Second)
	}
}

func (l *Log) runStore(ctx context.Context) error {
	if err := scrub.MendTrimmed(l.config.storeDir()); err != nil {
		return err
	}
	b, err := broker.Start(l.config.storeBroker(l.disk.current().Fences))
	if err != nil {
		return err
	}
	s := &store{broker: b}
	s.held.Store(new(map[string]*replica{}))
	s.ctx, s.end = context.WithCancelCause(ctx)
	l.store.Store(s)
	l.startDuties(s)
	<-s.ctx.Done()

	cause := context.Cause(s.ctx)
	l.waiting.Store(new(fmt.Errorf("it is standing down: %w", cause)))
	l.store.Store(nil)
	if errors.As(cause, &faultError{}) {
		l.disk.condemn(cause)
	}
	l.mayHang(func() {
		s.running.Wait()
		b.Stop()
	})
	return cause
}

// mayHang does something that takes JetStream's locks, and has the node start again if that never ends. On a full
// disk, nats-server 2.15 can deadlock while it compacts a Raft log, and it then keeps its port and files for good.
func (l *Log) mayHang(do func()) {
	alarm := time.AfterFunc(hungAfter, func() {
		stacks := make([]byte, 4<<20)
		l.config.Logger.Error("JetStream hangs", "stacks", string(stacks[:runtime.Stack(stacks, true)]))
		l.config.StartAgain("JetStream hangs")
	})
	defer alarm.Stop()
	do()
}

func (l *Log) startDuties(s *store) {
	for _, duty := range []struct {
		interval time.Duration
		do       func(*store)
	}{
		{surveyInterval, func(s *store) { l.mayHang(func() { l.survey(s) }) }},
		{4 * surveyInterval, l.createLogs},
		{time.Second, l.newLeadSharing()},
		{time.Second, l.newWatchdog()},
		{time.Second, l.newLagWatch()},
		{2 * time.Second, l.compareReplicas},
	} {
		s.running.Go(func() { every(s.ctx, duty.interval, func() { duty.do(s) }) })
	}
	s.running.Go(func() {
		if err := scrub.Patrol(s.ctx, l.config.storeDir()); err != nil {
			s.end(faultError{err})
		}
	})
	s.running.Go(func() { l.observeMetadata(s) })
	l.serveMetadata(s)
}

func (s *store) replicas() map[string]*replica { return *s.held.Load() }

// groups returns every Raft group that this node votes in, by region; the metadata's has none.
func (s *store) groups() map[string]broker.Group {
	groups := map[string]broker.Group{"": s.broker.Metadata()}
	for region, r := range s.replicas() {
		groups[region] = r.stream.Group()
	}
	maps.DeleteFunc(groups, func(_ string, g broker.Group) bool { return g == nil })
	return groups
}

// survey keeps up with the replicas that JetStream starts and drops, and notices if it has failed.
func (l *Log) survey(s *store) {
	before, now := s.replicas(), map[string]*replica{}
	for _, region := range l.config.all() {
		stream, exists := s.broker.Stream(region)
		r := before[region]
		if r != nil && r.stream == stream {
			now[region] = r
			continue
		}
		if r != nil {
			r.end()
		}
		if exists {
			now[region] = l.startReplica(s, region, stream)
		}
	}
	s.held.Store(&now)
	if err := cmp.Or(l.checkDrained(), l.checkHistory(), s.failure()); err != nil {
		s.end(err)
	}
	if !s.caughtUp.Load() && l.hasCaughtUp(s) && l.disk.amend(func(seal *gate.Seal) { seal.Joined, seal.Doubted = true, false }) == nil {
		l.overridden.Store(false)
		s.caughtUp.Store(true)
		l.config.Logger.Info("the node has caught up with its regions' logs", "regions", len(now))
	}
}

func (s *store) failure() error {
	halted := s.broker.Halted() // read first, so that a full disk behind it is seen below
	for _, group := range s.groups() {
		if err := group.GetWriteErr(); err != nil {
			return fmt.Errorf("its disk refused a write: %w", err)
		}
	}
	if !s.broker.Storing() {
		return errors.New("JetStream has stopped, as it does when the disk is full")
	}
	// A fresh start makes a stream anew from its Raft log. If that has not helped, the files are to blame.
	if errors.Is(halted, broker.ErrMisfit) && !s.caughtUp.Load() {
		return faultError{halted}
	}
	return halted
}

func (l *Log) hasCaughtUp(s *store) bool {
	for _, region := range l.Regions() {
		if len(region.Replicas) == 0 || slices.Contains(region.Replicas, l.config.Name) && !l.Holds(region.ID) {
			return false
		}
	}
	metadata := s.broker.Metadata()
	voters, _ := l.roster.attendance()
	return slices.Contains(voters, l.config.Name) && (metadata == nil || !metadata.Leaderless())
}

// ask makes one request of JetStream's API. answer may be nil.
func (s *store) ask(ctx context.Context, operation string, request, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	reply, err := s.broker.Conn.RequestWithContext(ctx, "$JS.API."+operation, body)
	if err != nil {
		return fmt.Errorf("%s: %w", operation, err)
	}
	var outcome struct {
		Error *jetstream.APIError `json:"error"`
	}
	if err := json.Unmarshal(reply.Data, &outcome); err != nil {
		return fmt.Errorf("%s: %w", operation, err)
	}
	if outcome.Error != nil {
		return fmt.Errorf("%s: %w", operation, outcome.Error)
	}
	if answer == nil {
		return nil
	}
	return json.Unmarshal(reply.Data, answer)
}
