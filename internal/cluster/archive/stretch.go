package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash"
	"slices"
	"time"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/shown"
	"coastpic/internal/cluster/archive/table"
	"coastpic/internal/cluster/deadline"
	"coastpic/internal/cluster/disk"
	"coastpic/internal/cluster/packed"
	"coastpic/internal/sector"
)

// A stretch holds the records during which the log's clock was within one stretchMs. Its ends are
// a function of the log, so replicas close the same stretches without a word between them.

const longestTurn = 50 * time.Millisecond

// writer turns consecutive entries into stretches.
type writer struct {
	*Archive
	next     uint64     // the sequence that it needs; 0 until it knows
	fedBy    uint64     // the run of the replica that its open stretch comes from
	previous shelf.Seal // zero at the start of the log
	open     *openStretch

	joint      beginning // zero unless it has records of earlier rules to write
	jointCutMs int64     // when the final of their last snapshot was cut

	pace                  *deadline.Pace
	endTurn               func() // nil unless it has a turn at encoding
	turnBegan, askedPeers time.Time
	copyFailed            time.Time // when it last had to encode what it had left to a peer
	advanced              time.Time // when it began, or last closed a stretch
}

func newWriter(a *Archive) *writer {
	return &writer{Archive: a, advanced: time.Now(), pace: a.config.Queue.Pace(a.writeWithin)}
}

type openStretch struct {
	seal          shelf.Seal
	draft, tracks *shelf.Draft
	table         *table.Writer // nil while the encoding is left to a peer
	unencoded     []verdictRuns // of each record, meanwhile
	ledger        openLedger
	digests       []shelf.Digest
	checkpoints   []*checkpoint
	pictures      []*shown.Picture
	alerts        openAlerts
	sums          sums
	succession    sector.Succession
}

// sums stand for a stretch's records, and for their verdicts.
type sums struct{ records, verdicts hash.Hash }

func newSums() sums { return sums{sha256.New(), sha256.New()} }

func (s sums) add(sequence uint64, stampMs int64, verdicts verdictRuns) {
	// Stamps tell two logs apart, and unlike the rest of a record they read the same to every program.
	_ = binary.Write(s.records, binary.BigEndian, []int64{int64(sequence), stampMs}) // it cannot fail
	fmt.Fprint(s.verdicts, verdicts)
}

func (s sums) end() (records, verdicts string) {
	return hex.EncodeToString(s.records.Sum(nil)), hex.EncodeToString(s.verdicts.Sum(nil))
}

// follow makes the writer go on from a closed stretch, or from the start of the log if that is nil.
func (w *writer) follow(previous *shelf.Seal) {
	w.discard()
	w.previous = *cmp.Or(previous, &shelf.Seal{})
	w.next = w.previous.LastSequence + 1
	w.unsealed.forgetBefore(w.next)
	w.recent.forgetThrough(w.previous.ClockMs)
	w.checkpoints.discardThrough(w.previous.ClockMs)
	if w.joint.Sequence != 0 && w.joint.Sequence < w.next {
		w.joint = beginning{}
		_ = disk.Remove(w.shelf.Path(0, shelf.RemainsFile)) // it is ignored in any case
	}
}

func (w *writer) discard() {
	if w.open != nil {
		w.open.draft.Discard()
		w.open.tracks.Discard()
		w.open.ledger.draft.Discard()
	}
	w.open = nil
}

// add encodes a record that is replayed in any case, since the log may not have it for later.
func (w *writer) add(ctx context.Context, item table.Entry, proofs []*proof, replayed bool) error {
	if w.open != nil && stretchOf(item.StampMs) > w.open.seal.StartMs {
		if err := w.close(ctx); err != nil {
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
	if mayAsk := len(proofs) > 0 || item.Sequence == seal.FirstSequence; w.open.table == nil && (replayed || mayAsk && !w.leavesEncoding()) {
		if err := w.takeOverEncoding(ctx); err != nil {
			return err
		}
	}
	seal.LastSequence, seal.LastStampMs, seal.ClockMs = item.Sequence, item.StampMs, max(seal.ClockMs, item.StampMs)
	w.open.succession.Read(item.StampMs, item.Record)
	seal.Reports += int64(item.Record.Reports())
	if timeMs, timed := item.Record.TimeMs(); timed {
		seal.AddTime(timeMs)
	}
	for _, p := range proofs {
		w.addProof(p)
	}
	verdicts := runsOf(item.Verdicts)
	w.open.sums.add(item.Sequence, item.StampMs, verdicts)
	w.unsealed.noteWritten(item.Sequence, verdicts)
	w.next++
	return w.open.addReports(item, verdicts)
}

// addReports unpacks a scan only if admission has left no entry for the ledger, as when it has no reports.
func (s *openStretch) addReports(item table.Entry, verdicts verdictRuns) (err error) {
	if b := item.Record.Packed.Record; item.Record.Scan == nil && b != nil && item.Ledger.IsZero() {
		if item.Record, err = packed.Unpack(b); err != nil {
			return err
		}
		defer packed.Recycle(item.Record)
	}
	if s.table == nil {
		s.unencoded = append(s.unencoded, verdicts)
		return s.ledger.add(item)
	}
	return cmp.Or(s.table.Add(item), s.ledger.add(item))
}

func (w *writer) addProof(p *proof) {
	w.open.seal.Borrowed = w.open.seal.Borrowed || p.borrowed
	w.open.alerts.add(p.alerts)
	if p.digest != nil {
		w.open.digests = append(w.open.digests, *p.digest)
	}
	if p.tracks != nil {
		w.open.pictures = append(w.open.pictures, p.tracks)
	}
	if p.checkpoint != nil {
		w.open.checkpoints = append(w.open.checkpoints, p.checkpoint)
	}
}

// encodeMore comes before each step of encoding a group, and waits for a turn and a spare core.
func (w *writer) encodeMore(ctx context.Context) {
	if w.endTurn == nil {
		w.endTurn = w.encoding.await()
		w.turnBegan = time.Now()
	}
	w.pace.Yield(ctx)
}

// passTurn ends a turn after an entry. A writer that is behind keeps it for a few, since to hand it over takes as long as one.
func (w *writer) passTurn() {
	if w.writeDelay() <= behindAfter || len(w.queue.items) == 0 || time.Since(w.turnBegan) > longestTurn {
		w.stopEncoding()
	}
}

func (w *writer) stopEncoding() {
	if w.endTurn != nil {
		w.endTurn()
		w.endTurn = nil
	}
}

func (w *writer) begin(clockMs int64) error {
	if err := w.checkRoom(); err != nil {
		return err
	}
	drafts, err := w.shelf.NewDrafts(3)
	if err != nil {
		return err
	}
	w.open = &openStretch{draft: drafts[0], tracks: drafts[1], ledger: openLedger{draft: drafts[2]}, sums: newSums(), seal: shelf.Seal{
		Sector: w.id, Writer: w.config.Node, Rules: w.rules, LedgerForm: sector.LedgerForm(), StartMs: stretchOf(clockMs), PreviousMs: w.previous.StartMs,
		BeginMs: clockMs, ClockMs: clockMs, FirstSequence: w.next, PreviousRecords: w.previous.Records,
	}}
	w.open.seal.Cluster, _ = w.config.Cluster()
	w.open.seal.BeginTimes(&w.previous)
	if w.open.seal.AfterLoss = w.next != w.previous.LastSequence+1; w.open.seal.AfterLoss {
		w.logger.Error("history has been deleted on every node, and goes on after a gap", "from_ms", w.previous.ClockMs, "to_ms", clockMs)
		w.unsealed.forgetBefore(w.next)
	}
	return nil
}

func (w *writer) close(ctx context.Context) error {
	open := w.open
	open.seal.Successor = open.succession.Successor()
	opened, err := w.join()
	if err != nil {
		return err
	}
	defer opened.Discard()
	open.seal.EndTimes()
	open.seal.Records, open.seal.Verdicts = open.sums.end()
	open.seal.Final, open.seal.Live = lastOf(sector.FinalRevision, open.digests), lastOf(0, open.digests)
	if err := w.finishFiles(ctx); err != nil {
		return err
	}
	if err := cmp.Or(open.alerts.close(&open.seal), open.ledger.close(w.shelf, &open.seal)); err != nil {
		return err
	}
	checkpoints, err := awaitCheckpoints(ctx, open.checkpoints)
	if err != nil {
		return fmt.Errorf("making a checkpoint: %w", err)
	}
	if opened != nil {
		checkpoints = slices.Insert(checkpoints, 0, opened)
	}
	if err := w.shelf.Put(&open.seal, open.draft, open.tracks, open.digests, checkpoints...); err != nil {
		return err
	}
	w.closed(&open.seal)
	return nil
}

func (w *writer) closed(seal *shelf.Seal) {
	w.advanced = time.Now()
	w.growth.add(seal)
	w.health.update(func(s *SectorStatus) { s.Problem = "" })
	w.follow(seal)
}
