package log

import (
	"context"
	"encoding/binary"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"coastpic/internal/cluster/log/consensus"
	"coastpic/internal/sleep"
)

// Entry is a committed record. Stamps may step back a little from one to the next; the log's
// clock is their running maximum.
type Entry struct {
	Sequence uint64 // from 1
	StampMs  int64
	Data     []byte
}

func stampOf(body []byte) int64 { return int64(binary.BigEndian.Uint64(body)) }

// readBytes is the most that is read from the disk at a time, unless one record is larger.
const readBytes = 1 << 20

// Holds reports whether this node has a replica of the log that has caught up since it started.
// The answer changes as logs move.
func (l *Log) Holds(log string) bool {
	_, _, err := l.Span(log)
	return err == nil
}

// Span returns the first and last sequences in this node's replica. If it is empty, first is last+1.
func (l *Log) Span(log string) (first, last uint64, err error) {
	if g := l.groups.all()[log]; g != nil {
		if now, _ := g.look(); now.id != 0 {
			return now.first, now.last, nil
		}
	}
	return 0, 0, ErrNotHeld
}

// Epoch returns the epoch of this node's replica of a log, if it Holds one. Each admit raises it, and may give
// the log's last sequences to other records.
func (l *Log) Epoch(log string) (number uint32, held bool) {
	if g := l.groups.all()[log]; g != nil {
		now, _ := g.look()
		return now.epoch, now.id != 0
	}
	return 0, false
}

// Follow calls each for every record from a sequence on, in order and without gaps, as this node's
// replica commits them. An entry's Data must not be changed, and is valid only during the call. Follow returns
// each's error, the context's, ErrTrimmed or ErrNotHeld.
func (l *Log) Follow(ctx context.Context, log string, from uint64, each func(Entry) error) error {
	g := l.groups.all()[log]
	if g == nil {
		return ErrNotHeld
	}
	began, _ := g.look()
	// Many want a single record, so reads start small.
	for next, maxBytes := max(from, 1), uint64(1); ctx.Err() == nil; maxBytes = readBytes {
		entries, changed, err := g.read(began.id, next, maxBytes)
		if err != nil {
			return err
		}
		for _, e := range entries {
			if body, is := consensus.Body(e); is && ctx.Err() == nil {
				if err := each(Entry{next, stampOf(body), body[stampBytes:]}); err != nil {
					return err
				}
				next++
			}
		}
		if len(entries) == 0 {
			select {
			case <-changed:
			case <-ctx.Done():
			}
		}
	}
	return ctx.Err()
}

func (g *group) look() (shown, <-chan struct{}) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.shown, g.changed
}

func (s shown) keeps(id, sequence uint64) error {
	switch {
	case s.id == 0 || s.id != id:
		return ErrNotHeld
	case sequence < s.first:
		return ErrTrimmed
	}
	return nil
}

// read returns a replica's entries from a record on, or none and a channel that is closed when there may be some.
func (g *group) read(id, sequence, maxBytes uint64) ([]*pb.Entry, <-chan struct{}, error) {
	g.mu.Lock()
	if err := g.shown.keeps(id, sequence); err != nil || sequence > g.shown.last {
		defer g.mu.Unlock()
		return nil, g.changed, err
	}
	state := g.core.State()
	from, to := state.IndexOf(sequence), g.core.Shown()+1
	entries := g.core.Cached(from, to, maxBytes)
	g.mu.Unlock()
	if entries != nil {
		return entries, nil, nil
	}
	entries, readErr := g.l.store.Entries(g.name, from, to, maxBytes)
	now, _ := g.look()
	err := now.keeps(id, sequence) // the replica may have been trimmed or dropped meanwhile
	if err == nil && readErr != nil {
		g.l.fail(readErr)
	}
	return entries, nil, err
}

// patrol reads the replicas over and over, at a gentle pace, so that damage is found while the other copies are sound.
func (l *Log) patrol(ctx context.Context) {
	const bytesPerS, flushEvery = 8 << 20, 30 * time.Second
	// A busy log is written as fast as it is read here, and is trimmed within a minute. Without rests, it would all be read again.
	const leastRest, longestRest, restFactor = 2 * time.Second, 5 * time.Minute, 7
	for flushed, began := time.Now(), time.Now(); sleep.For(ctx, min(leastRest+restFactor*time.Since(began), longestRest)); {
		began = time.Now()
		if l.groups.started() && time.Since(flushed) > flushEvery {
			l.store.Flush()
			flushed = time.Now()
		}
		for _, g := range l.groups.all() {
			held, _ := g.look()
			for next := held.first; next <= held.last; {
				entries, _, err := g.read(held.id, next, readBytes)
				records, bytes := weighEntries(entries)
				if next += records; err != nil || !sleep.For(ctx, time.Duration(bytes)*time.Second/bytesPerS) {
					break
				}
			}
		}
	}
}

func weighEntries(entries []*pb.Entry) (records uint64, bytes int) {
	for _, e := range entries {
		if _, is := consensus.Body(e); is {
			records, bytes = records+1, bytes+len(e.Data)
		}
	}
	return records, bytes
}
