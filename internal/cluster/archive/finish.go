package archive

import (
	"bufio"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"

	"coastpic/api"
	"coastpic/internal/cluster/archive/folder"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/table"
	"coastpic/internal/cluster/log"
	"coastpic/internal/sector"
)

// A program finishes its own records, even after it has been replaced. The new one runs the node's copy of it, and streams it
// the log's tail. The copy reads the node's history, and closes the missing stretches there, as it would have if it had run on.
// The two are different versions, so the stream only ever gains fields: a job, and then each record, in gob.

// Kept is a node's copies of the programs that it has run, by their rules.
type Kept interface {
	// Check says why there is no copy that can be run, and what to do.
	Check(rules string) error
	// Run has the copy call Finish.
	Run(ctx context.Context, rules string, input io.Reader) error
}

type job struct {
	Dir, Sector, Cluster string
	Node                 string
	PreviousMs           int64  // the stretch to go on from, or 0
	First, Last          uint64 // of the records that follow. The last is the first under the new rules
}

type tailRecord struct {
	StampMs int64
	Data    []byte
}

func (a *Archive) runKept(ctx context.Context, r reign) error {
	j := job{Dir: a.config.Dir, Sector: a.id, Node: a.config.Node, First: folder.LastSequenceOf(r.previous) + 1, Last: r.end.Sequence}
	if j.Cluster, _ = a.config.Cluster(); r.previous != nil {
		j.PreviousMs = r.previous.StartMs
	}
	if err := errors.Join(a.config.Kept.Check(r.rules), a.fetchRecent(ctx, r.previous, a.shelf.CheckSizes)); err != nil {
		return err
	}
	a.logger.Info("the kept program finishes its records", "rules", r.rules, "records", j.Last-j.First)
	input, feed := io.Pipe()
	defer input.Close()
	go func() { feed.CloseWithError(a.streamTail(ctx, j, feed)) }()
	err := a.config.Kept.Run(ctx, r.rules, input)
	if err != nil {
		_ = a.fetchRecent(ctx, r.previous, a.shelf.Check) // it may have met damage, which only this process can repair
	}
	return err
}

// fetchRecent puts on this disk all that a restart at a stretch reads, since the kept program has no peers.
func (a *Archive) fetchRecent(ctx context.Context, newest *shelf.Seal, check func(*shelf.Seal) error) error {
	if newest == nil {
		return nil
	}
	for startMs, fromMs := newest.StartMs, int64(1); startMs >= fromMs; {
		seal, err := readWhole(ctx, a, startMs, func(seal *shelf.Seal) (*shelf.Seal, error) { return seal, check(seal) })
		if nobodyHas(err) {
			return nil // the program does without it, if it can
		} else if err != nil {
			return err
		}
		_, _ = a.ledger(ctx, seal) // without it, the program only takes longer
		if startMs = seal.PreviousMs; fromMs == 1 && len(seal.Checkpoints) > 0 {
			fromMs = stretchOf(sector.LedgerFromMs(seal.Checkpoints[len(seal.Checkpoints)-1].TimeMs))
		}
	}
	return nil
}

func (a *Archive) streamTail(ctx context.Context, j job, to io.Writer) error {
	buffered := bufio.NewWriterSize(to, 1<<16)
	stream := gob.NewEncoder(buffered)
	if err := stream.Encode(j); err != nil {
		return err
	}
	err := a.config.Log.Follow(ctx, a.id, j.First, func(entry log.Entry) error {
		if err := stream.Encode(tailRecord{entry.StampMs, entry.Data}); err != nil || entry.Sequence < j.Last {
			return err
		}
		return errEnough
	})
	if errors.Is(err, errEnough) {
		return buffered.Flush()
	}
	return err
}

// Finish is the kept program's side. The configuration needs only its Layout and Rules.
func Finish(ctx context.Context, config Config, input io.Reader) error {
	tail := &streamedLog{stream: gob.NewDecoder(input)}
	if err := tail.stream.Decode(&tail.job); err != nil {
		return fmt.Errorf("the input is not the tail of a log: %w", err)
	}
	config.Dir, config.Log, config.Cluster = tail.Dir, tail, func() (string, bool) { return tail.Cluster, true }
	config.Node = tail.Node
	history := Open(config)
	index, known := history.Layout().SectorIndex(tail.Sector)
	if !known {
		return fmt.Errorf("its coast has no sector %s", tail.Sector)
	}
	a := history.Sector(index)
	var previous *shelf.Seal
	if tail.PreviousMs != 0 {
		var err error
		if previous, err = a.shelf.Seal(tail.PreviousMs); err != nil {
			return err
		}
	}
	w := newWriter(a)
	defer w.discard()
	w.follow(previous)
	r, err := w.replayAfter(ctx, previous)
	if err != nil {
		return err
	}
	r.logged, r.fromLog = tail.Last, true
	return w.finish(ctx, r, tail.Last)
}

// finish writes a replay's records up to the first under other rules.
func (w *writer) finish(ctx context.Context, r *replay, end uint64) error {
	var last *sector.Cut
	for {
		item, err := r.step(ctx)
		switch {
		case err != nil:
			return err
		case item.Sequence == end && stretchOf(item.StampMs) > w.open.seal.StartMs:
			return w.close(ctx)
		case item.Sequence == end:
			return w.leaveRemains(ctx, item.Entry, last)
		case item.foreign:
			return fmt.Errorf("record %d is not under %s", item.Sequence, w.rules)
		}
		for _, cut := range item.cuts {
			if cut.Resumable() {
				last = cut
			}
		}
		if err := w.addReplayed(ctx, item); err != nil {
			return err
		}
	}
}

// withEdition puts a simulation's edition in the last snapshot of some rules, so that the next edition sees that the rules have changed.
func (a *Archive) withEdition(last sector.Snapshot, rules string) sector.Snapshot {
	if a.rules == sector.Rules(a.Layout()) {
		return last
	}
	lasting, err := last.Read()
	if err != nil {
		return last
	}
	lasting.Rules = rules
	return lasting.Snapshot()
}

// leaveRemains ends the rules within the open stretch. Another node may have begun with that, so no earlier cut is used.
func (w *writer) leaveRemains(ctx context.Context, announcement table.Entry, last *sector.Cut) (err error) {
	remains := Remains{Pictures: w.open.pictures, Verdicts: map[uint64][]api.Verdict{}}
	for sequence, runs := range w.unsealed.refusals {
		remains.Verdicts[sequence] = runs.list()
	}
	if last != nil && last.DueMs() >= w.open.seal.StartMs {
		remains.Snapshot = last.LastSnapshot()
	} else if remains.Snapshot, _, err = w.newestSnapshot(ctx, &w.previous); err != nil {
		return err
	}
	remains.Snapshot = w.withEdition(remains.Snapshot, w.rules)
	b := beginning{Position: folder.Position{Sequence: announcement.Sequence, StampMs: announcement.StampMs}, Remains: remains, RestAccepted: true}
	b.ClockMs = max(w.open.seal.ClockMs, announcement.StampMs)
	b.ServedMs = w.open.seal.ClockMs
	return w.putBeginning(b, announcement.Record, w.open.seal.BeginMs)
}

// streamedLog is a log whose records can be read once, in order.
type streamedLog struct {
	job
	stream *gob.Decoder
	read   uint64
}

func (l *streamedLog) NowMs() int64                               { return endOfTime }
func (l *streamedLog) Holds(string) bool                          { return true }
func (l *streamedLog) Span(string) (first, last uint64, _ error)  { return l.First, l.Last, nil }
func (l *streamedLog) Trim(context.Context, string, uint64) error { return errors.ErrUnsupported }

func (l *streamedLog) Append(context.Context, string, []byte) (uint64, error) {
	return 0, errors.ErrUnsupported
}

func (l *streamedLog) Follow(_ context.Context, _ string, from uint64, each func(log.Entry) error) error {
	if from != l.First+l.read {
		return log.ErrTrimmed
	}
	for ; ; from++ {
		var record tailRecord
		if err := l.stream.Decode(&record); err != nil {
			return fmt.Errorf("reading record %d of the log's tail: %w", from, err)
		}
		l.read++
		if err := each(log.Entry{Sequence: from, StampMs: record.StampMs, Data: record.Data}); err != nil {
			return err
		}
	}
}
