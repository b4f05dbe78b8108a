package log

import (
	"context"
	"errors"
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

// Seek returns the first kept record at which the region's clock reaches a time, or the sequence
// after the last. It reads from the start: stamps are not in order, and the log is short.
func (l *Log) Seek(region string, clockMs int64) (uint64, error) {
	found := errors.New("found")
	for {
		sequence, last, err := l.Span(region)
		if err != nil || sequence > last {
			return sequence, err
		}
		err = l.Follow(context.Background(), region, sequence, func(e Entry) error {
			if e.StampMs >= clockMs {
				return found
			}
			if sequence++; sequence > last {
				return found
			}
			return nil
		})
		if errors.Is(err, found) {
			return sequence, nil
		}
		if !errors.Is(err, ErrTrimmed) {
			return 0, err
		}
	}
}

func (l *Log) replica(region string) (*replica, error) {
	if s := l.store.Load(); s != nil {
		if r := s.replicas()[region]; r != nil && r.current() {
			return r, nil
		}
	}
	return nil, ErrNotHeld
}
