package archive

import (
	"cmp"
	"fmt"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/table"
	"coastpic/internal/region"
)

// A stretch holds the records during which the log's clock was within one stretchMs. Its ends are
// a function of the log, so replicas close the same stretches without a word between them.

// liveWithinMs is how fresh a revision 0 must be for its digest to be recorded. An older one is met
// while catching up: this node never served it, and would compute it only for the digest.
const liveWithinMs = 5000

// writer turns consecutive entries into stretches.
type writer struct {
	*Archive
	next     uint64     // the sequence that it needs; 0 until it knows
	fedBy    uint64     // the run of the replica that its open stretch comes from
	previous shelf.Seal // zero at the start of the log
	open     *openStretch
}

type openStretch struct {
	seal        shelf.Seal
	draft       *shelf.Draft
	table       *table.Writer
	ledger      openLedger
	digests     []shelf.Digest
	checkpoints []shelf.Checkpoint
}

// follow makes the writer go on from a closed stretch, or from the start of the log if that is nil.
func (w *writer) follow(previous *shelf.Seal) {
	w.discard()
	w.previous = *cmp.Or(previous, &shelf.Seal{})
	w.next = w.previous.LastSequence + 1
	w.unsealed.forgetBefore(w.next)
}

func (w *writer) discard() {
	if w.open != nil {
		w.open.draft.Discard()
		w.open.ledger.draft.Discard()
	}
	w.open = nil
}

func (w *writer) add(item *applied) error {
	if w.open != nil && stretchOf(item.StampMs) > w.open.seal.StartMs {
		if err := w.close(); err != nil {
			return fmt.Errorf("closing a stretch: %w", err)
		}
	}
	if w.open != nil && item.Sequence != w.next {
		return fmt.Errorf("record %d follows record %d", item.Sequence, w.next-1)
	}
	if w.open == nil {
		w.next = item.Sequence
		if err := w.begin(max(w.previous.ClockMs, item.StampMs)); err != nil {
			return fmt.Errorf("beginning a stretch: %w", err)
		}
	}
	seal := &w.open.seal
	seal.LastSequence, seal.ClockMs = item.Sequence, max(seal.ClockMs, item.StampMs)
	if n := len(item.Reports()); n > 0 {
		seal.Reports += int64(n)
		seal.Times, seal.HourTimes = seal.Times.With(item.Record.Scan.TimeMs), seal.HourTimes.With(item.Record.Scan.TimeMs)
	}
	if h := item.Record.Handover; h != nil {
		seal.Times, seal.HourTimes = seal.Times.With(h.TimeMs), seal.HourTimes.With(h.TimeMs)
	}
	for _, cut := range item.cuts {
		w.addCut(cut)
	}
	w.unsealed.noteVerdicts(item.Sequence, item.Verdicts)
	w.next++
	defer w.encoding.await()()
	return cmp.Or(w.open.table.Add(item.Entry), w.open.ledger.add(item))
}

func (w *writer) addCut(cut *region.Cut) {
	standby := w.config.Standby != nil && w.config.Standby(w.region)
	if cut.Final || cut.Revision == 0 && !standby && w.config.Log.NowMs()-cut.TimeMs < liveWithinMs {
		picture, _ := cut.Picture()
		w.open.digests = append(w.open.digests, shelf.Digest{TimeMs: cut.TimeMs, Revision: cut.Revision, Digest: picture.Digest})
	}
	// The final of this second is cut just before a stretch ends, which keeps a restart short.
	if cut.Final && cut.TimeMs%checkpointEveryMs == checkpointEveryMs-1000 {
		defer w.encoding.await()()
		w.open.checkpoints = append(w.open.checkpoints, shelf.NewCheckpoint(cut.TimeMs, cut.Checkpoint()))
		w.unsealed.setCheckpoints(w.open.checkpoints)
	}
}

func (w *writer) begin(clockMs int64) error {
	if err := w.checkRoom(); err != nil {
		return err
	}
	draft, err := w.shelf.NewDraft()
	if err != nil {
		return err
	}
	ledgerDraft, err := w.shelf.NewDraft()
	if err != nil {
		draft.Discard()
		return err
	}
	w.open = &openStretch{draft: draft, table: table.NewWriter(draft), ledger: openLedger{draft: ledgerDraft}, seal: shelf.Seal{
		Region: w.id, Rules: w.rules, StartMs: stretchOf(clockMs), PreviousMs: w.previous.StartMs,
		BeginMs: clockMs, ClockMs: clockMs, FirstSequence: w.next, Times: shelf.NoTimes, HourTimes: w.previous.HourTimes,
	}}
	if w.open.seal.AfterLoss = w.next != w.previous.LastSequence+1; w.open.seal.AfterLoss {
		w.logger.Error("history has been deleted on every node, and goes on after a gap", "from_ms", w.previous.ClockMs, "to_ms", clockMs)
		w.unsealed.forgetBefore(w.next)
	}
	if shelf.EndOfHour(clockMs) != shelf.EndOfHour(w.previous.StartMs) {
		w.open.seal.HourTimes = shelf.NoTimes
	}
	return nil
}

func (w *writer) close() error {
	open := w.open
	done := w.encoding.await()
	err := open.table.Close()
	done()
	if err := cmp.Or(err, open.ledger.close(w.shelf, &open.seal)); err != nil {
		return err
	}
	if err := w.shelf.Put(&open.seal, open.draft, open.digests, open.checkpoints); err != nil {
		return err
	}
	w.growth.add(open.seal.StartMs, open.seal.Table.Bytes+open.seal.SealBytes())
	w.health.update(func(s *RegionStatus) { s.Problem = "" })
	w.follow(&open.seal)
	return nil
}
