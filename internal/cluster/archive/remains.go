package archive

import (
	"bytes"
	"context"
	"encoding/gob"
	"io"
	"slices"
	"strings"

	"coastpic/api"
	"coastpic/internal/catalogue"
	"coastpic/internal/cluster/archive/folder"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/shown"
	"coastpic/internal/cluster/archive/table"
	"coastpic/internal/cluster/disk"
	"coastpic/internal/sector"
)

// Rules that end at once leave a stretch open. The new rules open their snapshot, and close the stretch with their tracks and
// verdicts. Until then those are in one file on each node, which can be made again from the log.

// jointPrefix is before the rules of a stretch that has records of earlier rules too.
const jointPrefix = "joint "

func isJoint(rules string) bool { return strings.HasPrefix(rules, jointPrefix) }

// Remains is what some rules have made of their records that are in no stretch.
type Remains struct {
	Snapshot sector.Snapshot // without a cache; empty if they have left no state
	Pictures pictureList
	Verdicts map[uint64][]api.Verdict // by sequence
}

// beginning is the file. A kept program writes it for a later one, in gob, so it only ever gains fields.
type beginning struct {
	Rules           string        // that begin
	folder.Position               // of their announcement
	ClockMs         int64         // the log's, there
	ServedMs        int64         // the old rules may have served the cuts up to then
	LostPictures    catalogue.Gap // of those, the ones that no node had stored
	Remains
	RestAccepted bool // so Verdicts lists only the records with some other verdict. Otherwise those that it lacks are judged again
}

// pictureList is stored as Parquet, which every version reads.
type pictureList []*shown.Picture

func (l pictureList) GobEncode() ([]byte, error) {
	var file bytes.Buffer
	err := shown.Write(&file, l, func() {})
	return file.Bytes(), err
}

func (l *pictureList) GobDecode(file []byte) (err error) {
	*l, err = shown.Read(bytes.NewReader(file), int64(len(file)), func() {})
	return err
}

// putBeginning takes the log's clock at the first record that is in no stretch.
func (a *Archive) putBeginning(b beginning, announcement sector.Record, firstMs int64) error {
	if b.Rules, b.Snapshot.Cache = announcement.Announced(), nil; b.Snapshot.Lasting == nil {
		b.Snapshot = sector.Blank(a.Layout(), a.index, firstMs, announcement).Snapshot()
	}
	return a.shelf.PutSummed(shelf.RemainsFile, func(to io.Writer) error { return gob.NewEncoder(to).Encode(b) })
}

// remainsAfter returns the file, or the zero value unless it is of a change that this log has after some stretch.
func (a *Archive) remainsAfter(ctx context.Context, newest *shelf.Seal) (b beginning) {
	file, _ := disk.ReadFile(a.shelf.Path(0, shelf.RemainsFile)) // then it has no checksum
	content, err := shelf.CutSum(file)
	if err != nil || a.config.Log == nil || gob.NewDecoder(bytes.NewReader(content)).Decode(&b) != nil || b.Sequence <= folder.LastSequenceOf(newest) {
		return beginning{}
	}
	if _, streamed := a.config.Log.(*streamedLog); streamed { // the node has checked it
		return b
	}
	if stampMs, _ := a.stampOf(ctx, b.Sequence, searchTimeout); stampMs != b.StampMs {
		return beginning{}
	}
	return b
}

// replayRemains returns a replay that has opened the old rules' last snapshot, and has applied a stretch to its end.
func (a *Archive) replayRemains(ctx context.Context, b *beginning, seal *shelf.Seal) (*replay, error) {
	state, err := sector.Open(a.Layout(), a.index, b.Snapshot)
	if err != nil {
		return nil, err
	}
	fromMs, verdictsFromMs := state.ReplayFromMs()
	ledgers, noLedgers := a.ledgersTo(ctx, seal)
	if seal != nil {
		fromMs = min(fromMs, sector.OpenFromMs(seal.ClockMs))
	} else {
		fromMs = 0 // the whole log has yet to be written, however new the snapshot is
	}
	if noLedgers != nil {
		fromMs = min(fromMs, a.survivingFromMs(ctx, verdictsFromMs))
	}
	r := &replay{state: keyed(state), checkpointCutMs: state.OpenedMs(), begins: b.Sequence}
	if r.entries, err = a.entriesFrom(ctx, fromMs); err != nil {
		return nil, err
	}
	if err = r.finish(ctx, folder.LastSequenceOf(seal)); err == nil && noLedgers == nil {
		err = state.Recall(ledgers)
	}
	return r, err
}

// replayAfter returns the replay from which a writer goes on after a stretch.
func (w *writer) replayAfter(ctx context.Context, seal *shelf.Seal) (*replay, error) {
	if w.joint = w.remainsAfter(ctx, seal); w.joint.Rules != w.rules {
		w.joint = beginning{}
		return w.recallAfter(ctx, seal)
	}
	r, err := w.replayRemains(ctx, &w.joint, seal)
	if err == nil {
		w.jointCutMs = r.checkpointCutMs
	}
	return r, err
}

// given returns the verdicts that a record was given, where those are not this program's own.
func (b *beginning) given(entry table.Entry) []api.Verdict {
	switch given := b.Verdicts[entry.Sequence]; {
	case entry.Sequence >= b.Sequence:
	case len(given) == len(entry.Verdicts):
		return given
	case b.RestAccepted:
		return slices.Repeat([]api.Verdict{api.Accepted}, len(entry.Verdicts))
	}
	return entry.Verdicts
}

// covers reports whether a cut is the old rules', and so must not be stored as this program makes it: no version has two
// contents. Of those from before the change, it keeps only the finals that fell due when the old rules had stopped.
func (b *beginning) covers(cut *sector.Cut) bool {
	return cut.DueMs() <= b.ServedMs || !cut.Final && cut.DueMs() <= b.ClockMs
}

// join puts the old rules' remains in the open stretch, if it has any of their records. It returns their snapshot, if that belongs there.
func (w *writer) join() (*shelf.Checkpoint, error) {
	b, open := &w.joint, w.open
	if open.seal.FirstSequence > b.Sequence {
		return nil, nil
	}
	within := func(cutMs int64) bool { return w.previous.ClockMs < cutMs && cutMs <= open.seal.ClockMs }
	open.seal.Rules, open.seal.JoinedMs = jointPrefix+w.rules, b.ClockMs
	if b.LostPictures.ToMs > w.previous.ClockMs && b.LostPictures.FromMs <= open.seal.ClockMs {
		open.seal.LostPictures = b.LostPictures
	}
	for _, p := range b.Pictures {
		if within(cutMs(p.Moment)) {
			open.pictures = append(open.pictures, p)
		}
	}
	slices.SortFunc(open.pictures, inOrderOfCut)
	if within(w.jointCutMs) || w.jointCutMs <= w.previous.ClockMs && !isJoint(w.previous.RulesAfter()) { // replays begin where this did
		return w.shelf.CheckpointOf(w.jointCutMs-sector.CutMs(0, sector.FinalRevision), b.Snapshot.Bytes())
	}
	return nil, nil
}
