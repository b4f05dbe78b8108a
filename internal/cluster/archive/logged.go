package archive

import (
	"context"
	"encoding/gob"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"coastpic/internal/catalogue"
	"coastpic/internal/cluster/archive/folder"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/log"
	"coastpic/internal/sleep"
)

// The catalogue's records are in the sector's own log, so an admit gives up both together. They are read apart from the replica,
// which may be far behind, or waiting under other rules.

// saveEveryMs of the log's clock bounds how much of the log a restart reads for the catalogue.
const saveEveryMs = 5000

var errOvertaken = errors.New("another replica has just changed the catalogue")

// loggedCatalogue is a node's copy of the catalogue.
type loggedCatalogue struct {
	reading sleep.Mutex
	savedMs int64
	newest  atomic.Pointer[folder.Catalogue] // nil until the log has been read
	mayAdd  atomic.Bool                      // the rules in force are not those of a release that could not read the records
}

// lastRead returns the catalogue without waiting. It must not be changed.
func (a *Archive) lastRead() *catalogue.Catalogue {
	if read := a.logged.newest.Load(); read != nil {
		return read.Catalogue
	}
	return new(catalogue.Catalogue)
}

// current returns the catalogue at the end of this node's replica of the log, and the first sequence of that.
func (a *Archive) current(ctx context.Context) (_ *catalogue.Catalogue, first uint64, err error) {
	a.logged.reading.Lock()
	defer a.logged.reading.Unlock()
	read := a.logged.newest.Load()
	if read == nil {
		read = new(folder.SavedOn(a.shelf))
		a.compared.CompareAndSwap(nil, &read.Compared)
	}
	for {
		first, last, err := a.config.Log.Span(a.id)
		if err != nil {
			return nil, 0, err
		}
		if read == a.logged.newest.Load() && read.At.Sequence == last && first <= last {
			return read.Catalogue, first, nil
		}
		next, err := a.readOn(ctx, *read, first, last)
		if err == nil {
			a.logged.newest.Store(&next)
			return next.Catalogue, first, nil
		}
		if !errors.Is(err, log.ErrTrimmed) && !errors.Is(err, errStray) {
			return nil, 0, err
		}
		read = &folder.Catalogue{Catalogue: new(catalogue.Catalogue)} // the log always has enough to begin from
		a.past.Store(nil)
	}
}

// readOn begins with the record that was last read, whose stamp shows whether this is still the same log.
func (a *Archive) readOn(ctx context.Context, read folder.Catalogue, first, last uint64) (folder.Catalogue, error) {
	if read.At.Sequence != 0 && (read.At.Sequence < first || read.At.Sequence > last) {
		return read, errStray
	}
	if last < first {
		return read, nil
	}
	err := a.config.Log.Follow(ctx, a.id, max(first, read.At.Sequence), func(entry log.Entry) error {
		again := entry.Sequence == read.At.Sequence
		if again && entry.StampMs != read.At.StampMs {
			return errStray
		}
		if !again && catalogue.IsRecord(entry.Data) {
			record, err := catalogue.Decode(entry.Data)
			if err != nil {
				return err
			}
			read.Catalogue = read.Apply(entry.Sequence, record)
		}
		if read.At = (folder.Position{Sequence: entry.Sequence, StampMs: entry.StampMs}); entry.Sequence == last {
			return errEnough
		}
		return nil
	})
	if errors.Is(err, errEnough) {
		err = nil
	}
	return read, err
}

// saveCatalogue is only for speed, and for backups.
func (a *Archive) saveCatalogue() {
	read := *a.logged.newest.Load()
	if read.Next == 0 || read.At.StampMs < a.logged.savedMs+saveEveryMs || a.checkRoom() != nil {
		return
	}
	read.Compared, a.logged.savedMs = *a.compared.Load(), read.At.StampMs
	_ = a.shelf.PutSummed(shelf.CatalogueFile, func(to io.Writer) error { return gob.NewEncoder(to).Encode(read) }) // the writer tells of a bad disk
}

// mayLog also wants the log to be ticking. The first record after an outage ends the finals' wait for mail, and must be the replicas' own.
func (a *Archive) mayLog() bool {
	const tickingMs = 2000
	read := a.logged.newest.Load()
	return a.logged.mayAdd.Load() && read != nil && a.config.Log.NowMs()-read.At.StampMs < tickingMs
}

// logRecord returns the catalogue once that has taken account of a record.
func (a *Archive) logRecord(ctx context.Context, record catalogue.Record) (c *catalogue.Catalogue, sequence uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, workTimeout)
	defer cancel()
	if record.Node, record.Replicas = a.config.Node, a.config.Replicas(a.index); !slices.Contains(record.Replicas, record.Node) {
		return nil, 0, log.ErrNotHeld
	}
	if sequence, err = a.config.Log.Append(ctx, a.id, record.Encode()); err != nil {
		return nil, 0, err
	}
	if _, logged := a.stampOf(ctx, sequence, workTimeout); !logged {
		return nil, 0, errNotHeld
	}
	c, _, err = a.current(ctx)
	return c, sequence, err
}

// restate logs the whole catalogue, with a change. That is asked again whenever another record comes first, and may refuse.
func (a *Archive) restate(ctx context.Context, change func(c *catalogue.Catalogue, first uint64) bool) error {
	const tries = 5
	for range tries {
		c, first, err := a.current(ctx)
		if err != nil {
			return err
		}
		if c = c.Clone(); !change(c, first) {
			return nil
		}
		if c, sequence, err := a.logRecord(ctx, catalogue.Record{Whole: c}); err != nil || c.Restated == sequence {
			return err
		}
	}
	return errOvertaken
}

// stampOf reads a record's stamp from this node's log, if that has it or soon gets it.
func (a *Archive) stampOf(ctx context.Context, sequence uint64, within time.Duration) (stampMs int64, logged bool) {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	_ = a.config.Log.Follow(ctx, a.id, sequence, func(entry log.Entry) error {
		stampMs, logged = entry.StampMs, true
		return errEnough
	})
	return stampMs, logged
}

func (a *Archive) inLog(s catalogue.Stretch) bool {
	if !s.Known() {
		return false
	}
	first, _, err := a.config.Log.Span(a.id)
	return err == nil && first <= s.First
}
