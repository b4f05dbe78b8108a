package log

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go"

	"coastpic/internal/cluster/log/broker"
	"coastpic/internal/cluster/log/scrub"
	"coastpic/internal/sleep"
)

// replica is this node's copy of one region's log, for as long as JetStream keeps the same files.
type replica struct {
	region string
	store  *store
	roster *roster
	stream broker.Stream
	ctx    context.Context
	end    context.CancelFunc

	grew     atomic.Pointer[chan struct{}] // closed and replaced whenever the stream changes
	barrier  atomic.Uint64                 // a record logged since the replica started, or zero
	hasher   scrub.Hasher
	received atomic.Uint64 // bytes, the measure of the region's load
	costMs   atomic.Int64  // of a picture, on this node
	view     atomic.Pointer[replicaBeat]
}

// unreadableFor is how long a record may be unreadable before that counts as damage, and not as
// JetStream dropping or resetting the replica.
const unreadableFor = 2 * time.Second

func (l *Log) startReplica(s *store, region string, stream broker.Stream) *replica {
	r := &replica{region: region, store: s, roster: l.roster, stream: stream}
	r.ctx, r.end = context.WithCancel(s.ctx)
	r.grew.Store(new(make(chan struct{})))
	stream.UseSmallBlocks()
	stream.OnChange(func() { close(*r.grew.Swap(new(make(chan struct{})))) })
	l.serve(r.ctx, relaySubject(region), "replicas", func(m *nats.Msg) { go l.relay(r.ctx, s, region, m) })
	l.serve(r.ctx, hashesSubject(l.config.Name, region), "", r.answerHashes)
	s.running.Go(func() { l.observeReplica(r) })
	s.running.Go(func() { r.syncAhead(l.config.storeDir()) })
	s.running.Go(func() {
		// Until it is current, JetStream may be cutting the stream back to make it anew.
		l.catchUp(r)
		r.tail()
	})
	return r
}

// catchUp logs a barrier, and returns once the replica holds it or has ended.
func (l *Log) catchUp(r *replica) {
	for !r.current() && sleep.For(r.ctx, retryPause) {
		if r.barrier.Load() == 0 {
			sequence, _ := l.Append(r.ctx, r.region, l.config.Tick) // zero if it failed
			r.barrier.Store(sequence)
		}
	}
}

// current reports whether the replica holds everything that was committed before it started.
func (r *replica) current() bool {
	barrier := r.barrier.Load()
	_, last, _ := r.stream.Span()
	return barrier > 0 && last >= barrier && r.ctx.Err() == nil
}

func (r *replica) follow(ctx context.Context, next uint64, each func(Entry) error) error {
	var buffer broker.Buffer
	for {
		grew := *r.grew.Load()
		for _, last, _ := r.stream.Span(); next <= last && ctx.Err() == nil; next++ {
			entry, err := r.read(next, &buffer)
			if err == nil {
				err = each(entry)
			}
			if err != nil {
				return err
			}
		}
		select {
		case <-grew:
		case <-ctx.Done():
			return ctx.Err()
		case <-r.ctx.Done():
			return ErrNotHeld
		}
	}
}

// read returns a record that the replica ought to have. It never skips one: a hole stands the node down.
func (r *replica) read(sequence uint64, buffer *broker.Buffer) (Entry, error) {
	for waited := time.Duration(0); r.ctx.Err() == nil; waited += retryPause {
		body, err := r.stream.Load(sequence, buffer)
		if err == nil && len(body) >= stampBytes {
			return Entry{sequence, int64(binary.BigEndian.Uint64(body)), body[stampBytes:]}, nil
		}
		if sequence < r.keptFrom() {
			return Entry{}, ErrTrimmed
		}
		if r.roster.cutOff() {
			waited = 0 // it would not hear of a trim
		}
		if _, last, _ := r.stream.Span(); waited > unreadableFor && sequence <= last {
			r.store.end(faultError{fmt.Errorf("record %d of %s cannot be read: %w", sequence, r.region, cmp.Or(err, errors.New("it has no stamp")))})
		}
		sleep.For(r.ctx, retryPause)
	}
	return Entry{}, ErrNotHeld
}

// keptFrom returns the first record that no replica has trimmed. If a leader trims records while it is
// sending them to this replica, they are a hole here until the catch-up reaches the trim itself.
func (r *replica) keptFrom() uint64 {
	first, _, _ := r.stream.Span()
	return max(first, r.roster.trimmedBefore(r.region))
}

// tail hashes and weighs every record.
func (r *replica) tail() {
	for err := ErrTrimmed; errors.Is(err, ErrTrimmed); {
		err = r.follow(r.ctx, r.keptFrom(), func(e Entry) error {
			r.hasher.Add(e.Sequence, e.StampMs, e.Data)
			if e.Sequence > r.barrier.Load() {
				r.received.Add(uint64(len(e.Data)))
			}
			return nil
		})
	}
}

// syncAhead syncs the stream a block at a time. JetStream would leave 8 MB for its next snapshot, and apply
// no record until that was on the disk.
func (r *replica) syncAhead(storeDir string) {
	var synced int
	every(r.ctx, 300*time.Millisecond, func() {
		var err error
		// The system reports a failed write only once, so JetStream would take the block for sound.
		if synced, err = scrub.SyncFullBlocks(storeDir, r.region, synced); err != nil {
			r.store.end(faultError{fmt.Errorf("its disk has lost a write: %w", err)})
		}
	})
}

// meter is a rate in bytes a second, averaged over about ten seconds. One goroutine uses it.
type meter struct {
	at    time.Time
	total uint64
	perS  float64
}

func (m *meter) update(total uint64) float64 {
	const memory = 10 * time.Second
	if elapsed := time.Since(m.at); !m.at.IsZero() {
		m.perS = (m.perS*memory.Seconds() + float64(total-m.total)) / (memory + elapsed).Seconds()
	}
	m.at, m.total = time.Now(), total
	return m.perS
}
