// Package log keeps one replicated log for each region, on NATS JetStream embedded in the node.
//
// A record is committed once a majority of its region's replicas have synced it, and every replica
// then shows the same sequence, stamp and bytes. docs/log.md says what this package adds to
// JetStream so that this survives bad disks and clocks.
package log

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go"

	"coastpic/internal/cluster/log/broker"
	"coastpic/internal/cluster/log/clock"
	"coastpic/internal/sleep"
)

var (
	// ErrBusy means that too many appends to the region are waiting. The record was not sent.
	ErrBusy = errors.New("too many records are waiting for the region's log")
	// ErrTrimmed means that the record asked for is no longer kept.
	ErrTrimmed = errors.New("the log has been trimmed past that record")
	// ErrNotHeld means that this node has no usable replica of the region, or no longer the same one.
	ErrNotHeld = errors.New("this node does not hold the region's log now")
)

// Log is one node's part in all the regions' logs. It is safe for concurrent use.
type Log struct {
	config Config
	bus    *broker.Broker
	clock  *clock.Clock
	roster *roster
	disk   *disk // nil on a node that holds no logs
	opened time.Time

	store      atomic.Pointer[store] // nil until the gate is passed
	overridden atomic.Bool           // an administrator let the store start, and it has yet to catch up
	waiting    atomic.Pointer[error] // why there is no store

	unanswered, busy atomic.Bool
	directing        atomic.Int32 // how many administrators' commands move regions from here

	flows    map[string]*flow // by region
	idPrefix string
	ids      atomic.Uint64

	stop    context.CancelFunc
	running sync.WaitGroup
}

// Open joins the cluster and returns at once. Ready says when the node has caught up.
func Open(config Config) (*Log, error) {
	if err := config.complete(); err != nil {
		return nil, err
	}
	l := &Log{
		config: config, clock: clock.New(config.WallClock), roster: newRoster(&config),
		flows: map[string]*flow{}, idPrefix: rand.Text(), opened: time.Now(),
	}
	for _, region := range config.all() {
		l.flows[region] = newFlow(func() error { return l.probe(region) }, func() (int, uint64) { return l.roster.outlook(region) })
	}
	l.wait(errors.New("it is starting"))
	var ctx context.Context
	ctx, l.stop = context.WithCancel(context.Background())
	if err := l.start(ctx); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

func (l *Log) start(ctx context.Context) (err error) {
	if l.config.holdsLogs() {
		if err := os.MkdirAll(l.config.Dir, 0o700); err != nil {
			return fmt.Errorf("make the logs' directory: %w", err)
		}
		if l.disk, err = openDisk(&l.config); err != nil {
			return err
		}
		l.roster.recall(l.disk.current())
	}
	if l.bus, err = broker.Start(l.config.busBroker()); err != nil {
		return err
	}
	if err := errors.Join(l.exchangeBeats(ctx), l.compareClocks(ctx)); err != nil {
		return err
	}
	if l.disk != nil {
		l.running.Go(func() { l.keepStore(ctx) })
		l.running.Go(func() { l.disk.pace.measure(ctx, l.config.Dir) })
		l.running.Go(func() { every(ctx, sealInterval, l.renewSeal) })
	}
	return nil
}

// Close stops the node's part and releases its ports and files.
func (l *Log) Close() error {
	l.stop()
	l.running.Wait()
	if l.bus != nil {
		l.bus.Stop()
	}
	if l.disk != nil {
		return l.disk.sealer.Close()
	}
	return nil
}

// Conn carries other traffic between all the nodes, at most once. Subjects under "log." are taken.
func (l *Log) Conn() *nats.Conn { return l.bus.Conn }

// NowMs is the time that the nodes agree on, and the source of this node's stamps.
func (l *Log) NowMs() int64 {
	nowMs, _ := l.clock.NowMs() // until it is agreed, the node is not ready and stamps nothing
	return nowMs
}

// Ready returns nil if the node has caught up and may answer, and otherwise says why not.
func (l *Log) Ready() error {
	if l.disk != nil {
		s := l.store.Load()
		if s == nil {
			return *l.waiting.Load()
		}
		if !s.caughtUp.Load() {
			return errors.New("it is catching up with its regions' logs")
		}
	}
	if voters, absent := l.roster.attendance(); len(voters)-len(absent) <= len(voters)/2 {
		return fmt.Errorf("it cannot hear a majority of the nodes: %v are silent", absent)
	}
	_, err := l.clock.Error()
	return err
}

// every calls do now and then at each interval, until the context ends.
func every(ctx context.Context, interval time.Duration, do func()) {
	for ok := ctx.Err() == nil; ok; ok = sleep.For(ctx, interval) {
		do()
	}
}
