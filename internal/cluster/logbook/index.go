package logbook

import (
	"context"
	"errors"
	"hash/maphash"
	"log/slog"
	"math"
	"slices"
	"sort"
	"time"

	"coastpic/internal/cluster/log"
	"coastpic/internal/sleep"
)

// To read a year of records takes longer than a request may. So each holder of the log lists its entries in memory, and a
// search reads only those that it returns. The list also says what may be trimmed. journal/logbook.md has the figures.

const (
	day = 24 * time.Hour
	// leastKept is a year's audit, and time to make it.
	leastKept = 400 * day

	indexEvery, trimEvery = 2 * time.Second, 10 * time.Minute
)

// replica is what an index needs of the log.
type replica interface {
	Append(ctx context.Context, log string, data []byte) (uint64, error)
	Lineage(log string) (lineage string, epoch uint32)
	Span(log string) (first, last uint64, err error)
	Follow(ctx context.Context, log string, from uint64, each func(log.Entry) error) error
	Trim(ctx context.Context, log string, before uint64) error
}

// Index lists the entries in one node's replica of the log.
type Index struct {
	log replica

	mutex sleep.Mutex
	listed
}

// listed is what has been read of one lineage.
type listed struct {
	lineage string
	next    uint64     // the first record that has not been read
	rows    []row      // in order of time, each id once
	days    []firstRow // one for each day on which something was logged
}

// row is 40 bytes without pointers.
type row struct {
	timeMs          int64
	sequence, id    uint64
	forMs           uint32 // until the last request that it counts
	who, credential uint32
	kind            uint32
}

type firstRow struct {
	stampMs  int64
	sequence uint64
}

var seed = maphash.MakeSeed()

func hashOf(text string) uint64 { return maphash.String(seed, text) }

func shortHashOf(text string) uint32 { return uint32(hashOf(text)) }

// NewIndex returns an empty one, which is filled by Keep.
func NewIndex(l *log.Log) *Index { return &Index{log: l} }

// Keep follows and trims the log until ctx ends. It keeps no less than history does: retention gives the longest of any node, if all answer.
func (x *Index) Keep(ctx context.Context, retention func(context.Context) (_ time.Duration, known bool), logger *slog.Logger) {
	for trimmed := time.Now(); sleep.For(ctx, indexEvery); {
		_, last, _ := x.log.Span(LogName) // catchUp fails too
		err := x.catchUp(ctx, last)
		if err == nil && time.Since(trimmed) >= trimEvery {
			trimmed, err = time.Now(), x.trim(ctx, retention)
		}
		if err != nil && ctx.Err() == nil && !errors.Is(err, log.ErrNotHeld) {
			logger.Warn("could not index or trim the logbook, and will try again", "error", err)
			sleep.For(ctx, 5*indexEvery)
		}
	}
}

// catchUp reads a little at a time, so that what it has done outlasts a caller that gives up.
func (x *Index) catchUp(ctx context.Context, last uint64) error {
	for {
		reached, err := x.readSome(ctx, last)
		if reached || err != nil {
			return err
		}
	}
}

func (x *Index) readSome(ctx context.Context, last uint64) (reached bool, _ error) {
	const mostRecords = 10_000
	x.mutex.Lock()
	defer x.mutex.Unlock()
	lineage, _ := x.log.Lineage(LogName)
	first, _, err := x.log.Span(LogName)
	if err != nil {
		x.listed = listed{}
		return false, err
	}
	if lineage != x.lineage || x.next < first {
		x.listed = listed{lineage: lineage, next: first}
	}
	x.forgetBefore(first)
	if x.next > last {
		return true, nil
	}
	return false, readThrough(ctx, x.log, x.next, min(last, x.next+mostRecords), x.add)
}

func (l *listed) add(record log.Entry) {
	l.next = record.Sequence + 1
	if len(l.days) == 0 || record.StampMs/day.Milliseconds() > l.days[len(l.days)-1].stampMs/day.Milliseconds() {
		l.days = append(l.days, firstRow{record.StampMs, record.Sequence})
	}
	e, isEntry := parseRecord(record)
	if !isEntry {
		return
	}
	added := row{
		timeMs: e.TimeMs, sequence: record.Sequence, id: hashOf(e.ID), forMs: uint32(min(max(e.UntilMs-e.TimeMs, 0), math.MaxUint32)),
		who: shortHashOf(e.Who), credential: shortHashOf(e.Credential), kind: shortHashOf(string(e.Kind)),
	}
	at := l.firstAfter(e.TimeMs)
	for i := at - 1; i >= 0 && l.rows[i].timeMs == e.TimeMs; i-- {
		if l.rows[i].id == added.id {
			l.rows[i].sequence = added.sequence // which is trimmed later
			return
		}
	}
	l.rows = slices.Insert(l.rows, at, added)
}

func (l *listed) firstAfter(timeMs int64) int {
	return sort.Search(len(l.rows), func(i int) bool { return l.rows[i].timeMs > timeMs })
}

// forgetBefore follows a trim, which is at the start of a day.
func (l *listed) forgetBefore(first uint64) {
	if len(l.days) > 0 && l.days[0].sequence < first {
		l.days = slices.DeleteFunc(l.days, func(d firstRow) bool { return d.sequence < first })
		l.rows = slices.DeleteFunc(l.rows, func(r row) bool { return r.sequence < first })
	}
}

// trim asks no clock. It counts back the days on which something was logged, so a leap of any length costs only one.
func (x *Index) trim(ctx context.Context, retention func(context.Context) (time.Duration, bool)) error {
	if x.trimmable(leastKept) == 0 {
		return nil
	}
	longest, known := retention(ctx)
	if !known {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, readWithin)
	defer cancel()
	return x.log.Trim(ctx, LogName, x.trimmable(max(longest, leastKept)))
}

// trimmable returns the first record that must stay, or 0 if all must.
func (x *Index) trimmable(kept time.Duration) uint64 {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	oldest := len(x.days) - 1 - int((kept+day-1)/day) // today does not count
	if oldest <= 0 {
		return 0
	}
	return x.days[oldest].sequence
}

var errReached = errors.New("the end of the logbook has been reached")

func readThrough(ctx context.Context, l replica, first, last uint64, each func(log.Entry)) error {
	ctx, cancel := context.WithTimeout(ctx, readWithin)
	defer cancel()
	err := l.Follow(ctx, LogName, first, func(record log.Entry) error {
		each(record)
		if record.Sequence >= last {
			return errReached
		}
		return nil
	})
	if errors.Is(err, errReached) {
		return nil
	}
	return err
}
