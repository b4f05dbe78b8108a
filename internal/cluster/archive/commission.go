package archive

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/table"
	"coastpic/internal/cluster/log"
	"coastpic/internal/cluster/packed"
	"coastpic/internal/cluster/transport"
)

// A file of reports needs only the log and the verdicts, which a recorder has, and its cores are idle. So the writer whose turn it is
// commissions that file from a recorder, as the stretch closes. Nothing else changes: the stretch is still the writer's, and if the
// file does not come, it encodes the records from its own log, as a standby does. See journal/history-writer.md.

var commissionCall = transport.Call{Name: "archive.commission", Lane: transport.Files}

// leastCommissioned is the reports in a stretch from which the next one's file is worth a transfer.
var leastCommissioned int64 = 100_000

var errOtherRecords = errors.New("it has other records or verdicts")

// commission names a stretch's records, and has the sums of its seal, by which the recorder knows that it has the same.
type commission struct {
	request
	First, Last       uint64
	Records, Verdicts string
}

// commissioned is the last file that this replica has encoded for another. It then need not fetch that with the stretch.
type commissioned struct {
	last atomic.Pointer[commissionedFile]
}

type commissionedFile struct {
	startMs int64
	bytes   int64
	pieces  net.Buffers // none if it is too large
}

func (f *commissionedFile) Write(b []byte) (int, error) {
	const mostBytes = 128 << 20
	f.bytes += int64(len(b))
	if f.bytes > mostBytes {
		f.pieces = nil
	} else {
		f.pieces = append(f.pieces, bytes.Clone(b))
	}
	return len(b), nil
}

// recorder returns the node that is to encode the open stretch's reports, if there is one.
func (w *writer) recorder() string {
	if w.config.Recorder == nil || w.previous.Reports < leastCommissioned {
		return ""
	}
	return w.config.Recorder(w.index)
}

// commissionTable leaves a recorder's file in the open stretch's draft.
func (w *writer) commissionTable(ctx context.Context, recorder string) error {
	seal := &w.open.seal
	asked := request{Key: w.key(shelf.TableFile, seal.StartMs, ""), Cluster: seal.Cluster}
	question, _ := json.Marshal(commission{asked, seal.FirstSequence, seal.LastSequence, seal.Records, seal.Verdicts}) // it cannot fail
	draft, err := w.shelf.NewDraft()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*copyWithin)
	defer cancel()
	if err := w.config.Bus.Fetch(ctx, recorder, commissionCall, question, workTimeout, draft); err != nil {
		draft.Discard()
		return fmt.Errorf("%s: %w", recorder, err)
	}
	w.open.draft.Discard()
	w.open.draft = draft
	return nil
}

// serveCommission sends the file as it is made. If that fails, the answer breaks off, and the asker sees that it has.
func (h *History) serveCommission(ctx context.Context, question []byte) (io.ReadCloser, error) {
	var c commission
	_, a, err := h.readRequest(question)
	if err := errors.Join(err, json.Unmarshal(question, &c)); err != nil {
		return nil, err
	}
	if a.applied.Load() < c.Last {
		return nil, errors.New("it has yet to judge those records")
	}
	answer, feed := io.Pipe()
	go func() {
		file := &commissionedFile{startMs: c.StartMs}
		err := a.encodeCommission(ctx, c, io.MultiWriter(feed, file))
		if err == nil {
			a.commissioned.last.Store(file)
		}
		feed.CloseWithError(err)
	}()
	return answer, nil
}

func (a *Archive) encodeCommission(ctx context.Context, c commission, to io.Writer) error {
	file, sums := table.NewWriter(to, a.newPatience(ctx, leadWithin/2).yield), newSums()
	err := a.eachLogged(ctx, c.First, c.Last, func(entry table.Entry) error {
		entry.Verdicts = a.unsealed.verdicts(entry.Sequence, entry.Record.Reports())
		if len(entry.Verdicts) < entry.Record.Reports() {
			return fmt.Errorf("it lacks the verdicts of record %d", entry.Sequence)
		}
		sums.add(entry.Sequence, entry.StampMs, runsOf(entry.Verdicts))
		return file.Add(entry)
	})
	if records, verdicts := sums.end(); err == nil && (records != c.Records || verdicts != c.Verdicts) {
		err = errOtherRecords
	}
	if err != nil {
		return err
	}
	return file.Close()
}

// eachLogged calls each for some records of the log, without their verdicts. Scans stay packed.
func (a *Archive) eachLogged(ctx context.Context, first, last uint64, each func(table.Entry) error) error {
	err := a.config.Log.Follow(ctx, a.id, first, func(logged log.Entry) error {
		record, err := packed.Keep(logged.Data)
		if err == nil {
			err = each(table.Entry{Sequence: logged.Sequence, StampMs: logged.StampMs, Record: record})
		}
		if err == nil && logged.Sequence >= last {
			return errEnough
		}
		return err
	})
	if errors.Is(err, errEnough) {
		return nil
	}
	return cmp.Or(err, errEnd)
}

// take returns the bytes of a seal's file of reports, if they seem to be the ones that were encoded here. It does so only once,
// in case they then fail their checksum.
func (c *commissioned) take(seal *shelf.Seal) net.Buffers {
	file := c.last.Load()
	if file == nil || file.startMs > seal.StartMs || !c.last.CompareAndSwap(file, nil) {
		return nil
	}
	if file.startMs < seal.StartMs || file.bytes != seal.Table.Bytes {
		return nil
	}
	return file.pieces
}
