package archive

import (
	"cmp"
	"context"
	"slices"

	"coastpic/internal/alerts"
	"coastpic/internal/catalogue"
	"coastpic/internal/cluster/archive/loose"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/shown"
	"coastpic/internal/cluster/archive/table"
	"coastpic/internal/sector"
)

// No program can finish the old rules' records if they are an earlier release's, if a backup has been restored under other
// rules, or if history has been lost on every node. This program then stands in, with the newest state that there is.
// Everything that it reads is in history or in the log, so each replica begins the same.

// Earlier reads what the releases before snapshots have stored. Package migrate provides it.
type Earlier interface {
	// Made reports whether some rules are of such a release.
	Made(rules string) bool
	// Watch returns the alerts and acts in one of their checkpoints.
	Watch(checkpoint []byte) (*alerts.Memory, error)
	// Convert takes their newest checkpoint, which may be empty, and the log's clock from which their records are in no stretch.
	Convert(id string, checkpoint []byte, tailMs int64, read Reader) (Remains, error)
}

// Reader shows the records from some time of the log's clock on, for as long as show returns true. If wanted is
// not nil, it may give a bare tick in place of a scan whose site is not wanted.
type Reader func(fromMs int64, wanted func(site string) bool, show func(table.Entry) bool) error

func (a *Archive) standIn(ctx context.Context, r reign) (err error) {
	base := r.previous // another node may have closed some of the old rules' records already
	for base != nil && isJoint(base.RulesAfter()) {
		if base, err = a.previousOf(ctx, base); err != nil {
			return err
		}
	}
	b, tailMs, read := beginning{Position: r.end, ClockMs: r.end.StampMs}, cmp.Or(base, new(shelf.Seal)).ClockMs+1, a.readerUpTo(ctx, r.end.Sequence)
	var checkpoint []byte
	if b.Snapshot, checkpoint, err = a.newestSnapshot(ctx, base); err == nil && b.Snapshot.Lasting == nil && a.config.Earlier != nil {
		b.Remains, err = a.config.Earlier.Convert(a.id, checkpoint, tailMs, read)
	}
	if err != nil {
		return err
	}
	for _, p := range b.Pictures {
		b.ServedMs = max(b.ServedMs, cutMs(p.Moment))
	}
	var firstMs int64
	files := loose.Gathering{}
	if err := read(tailMs, func(string) bool { return false }, func(entry table.Entry) bool {
		if file, complete := files.Add(entry.Record); complete && file.Kind == spareKind {
			b.Snapshot = newerOf(b.Snapshot, sector.Snapshot{Lasting: file.Bytes})
		}
		if firstMs, b.ClockMs = cmp.Or(firstMs, entry.StampMs), max(b.ClockMs, entry.StampMs); entry.Unread || entry.Record.Scan != nil {
			b.ServedMs = max(b.ServedMs, entry.StampMs)
		}
		return true
	}); err != nil {
		return err
	}
	firstMs = cmp.Or(firstMs, b.ClockMs)
	if a.tellOfGap(&b, firstMs); b.Snapshot.Lasting != nil {
		state, err := b.Snapshot.Read()
		if err != nil {
			return err
		}
		state.DateNewRules(r.announcement.Announced(), b.ServedMs, b.ClockMs)
		b.Snapshot = state.Snapshot()
	}
	return a.putBeginning(b, r.announcement, firstMs)
}

func (a *Archive) readerUpTo(ctx context.Context, sequence uint64) Reader {
	return func(fromMs int64, wanted func(string) bool, show func(table.Entry) bool) error {
		records, err := a.entriesFrom(ctx, a.survivingFromMs(ctx, fromMs))
		if err != nil {
			return err
		}
		for records.logged, records.sites = sequence, wanted; ; {
			entry, err := records.read(ctx)
			if err != nil || entry.Sequence >= sequence || !show(entry) {
				return err
			}
		}
	}
}

// tellOfGap names the finals from some cut on that the old rules may have served, and that no node has.
func (a *Archive) tellOfGap(b *beginning, firstMs int64) {
	var lostMs []int64
	for final := (shown.Moment{TimeMs: b.ServedMs / 1000 * 1000, Final: true}); cutMs(final) >= firstMs; final.TimeMs -= 1000 {
		if cutMs(final) <= b.ServedMs && !slices.ContainsFunc(b.Pictures, func(p *shown.Picture) bool { return p.Moment == final }) {
			lostMs = append(lostMs, final.TimeMs)
		}
	}
	if len(lostMs) > 0 {
		beforeMs, afterMs := sector.CutMs(slices.Min(lostMs)-1000, sector.FinalRevision), sector.CutMs(slices.Max(lostMs)+1000, sector.FinalRevision)
		b.LostPictures = catalogue.Gap{FromMs: beforeMs + 1, ToMs: afterMs - 1, PicturesOnly: true}
		a.logger.Warn("not carried: some finals from before the upgrade, which no node had stored. Their reports are kept",
			"seconds", len(lostMs), "from_ms", slices.Min(lostMs), "to_ms", slices.Max(lostMs))
	}
}

// newestSnapshot returns the last that can be read, in a stretch or those before it. There may be none, or
// in its place an earlier release's checkpoint.
func (a *Archive) newestSnapshot(ctx context.Context, seal *shelf.Seal) (snapshot sector.Snapshot, checkpoint []byte, err error) {
	for ; seal != nil && err == nil; seal, err = a.previousOf(ctx, seal) {
		if len(seal.Checkpoints) == 0 || seal.ReportsExpired {
			continue
		}
		// An older one does as well, since the later acts are in the history.
		if _, checkpoint, err = a.stateIn(ctx, seal, endOfTime); !nobodyHas(err) {
			snapshot, _ = sector.ParseSnapshot(checkpoint) // then it is empty
			return snapshot, checkpoint, err
		}
	}
	if nobodyHas(err) {
		err = nil
	}
	return snapshot, nil, err
}

func (a *Archive) previousOf(ctx context.Context, seal *shelf.Seal) (*shelf.Seal, error) {
	if seal.PreviousMs == 0 {
		return nil, nil
	}
	return a.seal(ctx, seal.PreviousMs)
}
