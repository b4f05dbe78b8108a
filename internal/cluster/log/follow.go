package log

import (
	"context"
)

// Entry is a committed record. Stamps may step back a little from one to the next; the region's
// clock is their running maximum.
type Entry struct {
	Sequence uint64 // from 1
	StampMs  int64
	Data     []byte
}

// Holds reports whether this node has a replica of the region that has caught up since it started.
// The answer changes as regions move and nodes stand down.
func (l *Log) Holds(region string) bool {
	_, err := l.replica(region)
	return err == nil
}

// Follow calls each for every record from a sequence on, in order and without gaps, as this node's
// replica commits them. An entry's Data is valid only during the call. Follow returns each's error,
// the context's, ErrTrimmed or ErrNotHeld.
func (l *Log) Follow(ctx context.Context, region string, from uint64, each func(Entry) error) error {
	r, err := l.replica(region)
	if err != nil {
		return err
	}
	return r.follow(ctx, max(from, 1), each)
}

// Span returns the first and last sequences in this node's replica. If it is empty, first is last+1.
func (l *Log) Span(region string) (first, last uint64, err error) {
	r, err := l.replica(region)
	if err != nil {
		return 0, 0, err
	}
	first, last, _ = r.stream.Span()
	return first, last, nil
}

func (l *Log) replica(region string) (*replica, error) {
	if s := l.store.Load(); s != nil {
		if r := s.replicas()[region]; r != nil && r.current() {
			return r, nil
		}
	}
	return nil, ErrNotHeld
}
