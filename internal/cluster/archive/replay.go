package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"coastpic/api"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/table"
	"coastpic/internal/sector"
)

// ErrNotKept says that what was asked for is not in the history: too old, too new, or never made.
var ErrNotKept = errors.New("it is not kept")

// ErrNeverPublished is ErrNotKept for a revision 0 that an outage passed over.
var ErrNeverPublished = fmt.Errorf("%w, and was never published", ErrNotKept)

// ErrNotReached is ErrNotKept for a cut that this node had yet to make. It may have done so since.
var ErrNotReached = fmt.Errorf("%w yet", ErrNotKept)

// errMissing says that records which should be kept cannot be had just now.
var errMissing = errors.New("no node that answers has that part of the history: try again, and see coastpic status")

var errRepaired = errors.New("the checkpoints have just been repaired or thinned: try again")

// replay is a sector that is fed from the history, and does as the replicas did.
type replay struct {
	*entries
	state *sector.Sector
	// foreign is set while the log is under other rules than this program's, or since a loss. The sector then
	// gives only verdicts: its pictures would not be those that were served.
	foreign  bool
	founding bool   // the log has not yet said which rules it began with
	begins   uint64 // up to this record it stands in for other rules, whatever has been lost

	succession sector.Succession

	checkpointCutMs int64 // when the final that it resumed from was cut

	ahead []*applied // records that have been applied, and not yet returned by step
	// diverged means that it has met unsettled cuts. It makes no later ones, which rest on those.
	diverged bool
}

// applied is an entry of the log, and the cuts that it made.
type applied struct {
	table.Entry
	cuts         []*sector.Cut // that fell due at it
	keptVerdicts []api.Verdict // if it is from a file
	foreign      bool
	last         bool   // its rules end with its stretch
	cluster      string // that logged it
	// unsettled cuts were waiting for mail where their cluster's records end, as in a backup. They are made without it, and may differ from those served.
	unsettled []*sector.Cut
}

// depth says how much of the past a replay reads before its checkpoint.
type depth int

const (
	forPictures depth = iota
	forVerdicts
)

// resume starts a replay at the newest checkpoint, up to a time, in a stretch or those before it.
func (a *Archive) resume(ctx context.Context, seal *shelf.Seal, byMs int64, d depth) (*replay, error) {
	for seal != nil {
		if seal.ReportsExpired {
			return nil, errReportsExpired
		}
		if checkpointBy(seal, byMs) >= 0 {
			return a.resumeIn(ctx, seal, byMs, d)
		}
		if seal.PreviousMs == 0 {
			break
		}
		var err error
		if seal, err = a.seal(ctx, seal.PreviousMs); err != nil {
			return nil, fmt.Errorf("%w: %w", errMissing, err)
		}
	}
	return &replay{entries: &entries{Archive: a, next: 1}, state: keyed(sector.New(a.Layout(), a.index)), founding: true}, nil
}

func checkpointBy(seal *shelf.Seal, byMs int64) int {
	later := slices.IndexFunc(seal.Checkpoints, func(part shelf.Part) bool { return part.TimeMs > byMs })
	if later < 0 {
		later = len(seal.Checkpoints)
	}
	return later - 1
}

func (a *Archive) resumeIn(ctx context.Context, seal *shelf.Seal, byMs int64, d depth) (*replay, error) {
	timeMs, saved, err := a.stateIn(ctx, seal, byMs)
	if err != nil {
		return nil, err
	}
	state, err := a.open(seal.Rules, saved)
	if err != nil {
		return nil, fmt.Errorf("the snapshot of %d: %w", timeMs, err)
	}
	entries, err := a.entriesFor(ctx, state, d)
	r := &replay{entries: entries, state: state, foreign: seal.RulesAfter() != a.rules, checkpointCutMs: state.OpenedMs()}
	if seal.Rules == jointPrefix+a.rules {
		r.foreign, r.begins = false, seal.LastSequence
	} else if seal.Rules != a.rules && err == nil {
		r.formerTo = seal.LastSequence
	}
	return r, err
}

// stateIn returns a stretch's last snapshot up to a time, and the second of its final.
func (a *Archive) stateIn(ctx context.Context, seal *shelf.Seal, byMs int64) (timeMs int64, saved []byte, err error) {
	timeMs, err = a.readCheckpoint(ctx, seal, byMs, func(present *shelf.Seal, part shelf.Part) (err error) {
		saved, err = a.shelf.State(present, part)
		return err
	})
	return timeMs, saved, err
}

// readCheckpoint calls read with that snapshot's part, and again if it had to be repaired.
func (a *Archive) readCheckpoint(ctx context.Context, seal *shelf.Seal, byMs int64, read func(*shelf.Seal, shelf.Part) error) (int64, error) {
	return readWhole(ctx, a, seal.StartMs, func(present *shelf.Seal) (timeMs int64, _ error) {
		index := checkpointBy(present, byMs)
		if index < 0 || present.Rules != seal.Rules || present.ReportsExpired != seal.ReportsExpired {
			return 0, errRepaired
		}
		return present.Checkpoints[index].TimeMs, read(present, present.Checkpoints[index])
	})
}

// open starts a sector at a snapshot that was made under some rules. It drops the cache of any but its own.
func (a *Archive) open(rules string, saved []byte) (*sector.Sector, error) {
	snapshot, err := sector.ParseSnapshot(saved)
	if err != nil {
		return nil, err
	}
	if rules != a.rules && rules != jointPrefix+a.rules {
		snapshot.Cache = nil
		snapshot = a.withEdition(snapshot, rules)
	}
	state, err := sector.Open(a.Layout(), a.index, snapshot)
	return keyed(state), err
}

func (a *Archive) entriesFor(ctx context.Context, state *sector.Sector, d depth) (*entries, error) {
	fromMs, verdictsFromMs := state.ReplayFromMs()
	if d == forVerdicts {
		fromMs = min(fromMs, a.survivingFromMs(ctx, verdictsFromMs))
	}
	return a.entriesFrom(ctx, fromMs)
}

// survivingFromMs returns a time, or the start of the history if every node has lost what came before that. A sector must not
// stop for good for want of records that only tell old repeats from late reports.
func (a *Archive) survivingFromMs(ctx context.Context, ms int64) int64 {
	if seal, err := a.atOrBefore(ctx, ms); a.config.Log == nil || seal != nil || err != nil && !isGone(err) {
		return ms
	}
	if oldest, _, _ := (&entries{Archive: a}).findFrom(ctx, ms); oldest.seal != nil && oldest.seal.PreviousMs != 0 {
		return oldest.StartMs
	}
	return ms
}

// resumeAfter returns a replay that has applied a stretch to its end, or a new one if that is nil.
func (a *Archive) resumeAfter(ctx context.Context, seal *shelf.Seal, d depth) (*replay, error) {
	r, err := a.resume(ctx, seal, endOfTime, d)
	if err != nil || seal == nil {
		return r, err
	}
	return r, r.finish(ctx, seal.LastSequence)
}

// finish applies the records up to the last of a stretch.
func (r *replay) finish(ctx context.Context, sequence uint64) (err error) {
	if r.config.Log != nil {
		_, last, _ := r.config.Log.Span(r.id) // 0 if it has moved to other nodes
		r.fromLog, r.logged = last >= sequence, min(last, sequence)
	}
	for err == nil && r.next <= sequence {
		_, err = r.apply(ctx)
	}
	r.fromLog = false // whoever goes on may want the verdicts that were kept
	return err
}

// step returns the next record, once its cuts can be drawn. If they wait for mail, it applies the records up to that.
func (r *replay) step(ctx context.Context) (*applied, error) {
	for len(r.ahead) == 0 || slices.ContainsFunc(r.ahead[0].cuts, r.state.Holds) {
		item, err := r.apply(ctx)
		if err != nil {
			return nil, err
		}
		r.ahead = append(r.ahead, item)
	}
	item := r.ahead[0]
	r.ahead[0], r.ahead = nil, r.ahead[1:]
	return item, nil
}

// nextStep returns the sequence of the record that step will return.
func (r *replay) nextStep() uint64 {
	if len(r.ahead) > 0 {
		return r.ahead[0].Sequence
	}
	return r.next
}

// apply gives the sector one more record.
func (r *replay) apply(ctx context.Context) (*applied, error) {
	entry, err := r.read(ctx)
	if err != nil {
		return nil, err
	}
	cluster := r.clusterOf(entry)
	if len(r.ahead) > 0 && r.ahead[len(r.ahead)-1].cluster != cluster {
		r.leaveUnsettled()
	}
	// A checkpoint has taken account of the losses and the rules records before it.
	news := entry.StampMs >= r.checkpointCutMs
	if r.passedLoss && news && entry.Sequence > r.begins {
		r.foreign, r.founding = true, false
	}
	r.passedLoss = false
	if r.founding && entry.Record.Founds() {
		r.foreign, r.founding = entry.Record.Rules != r.rules, false
	}
	// At the end of a stretch, this program's rules begin only from the snapshot there, and nothing is left to do.
	announcement, changed := r.succession.Read(entry.StampMs, entry.Record)
	if own := announcement.Announced() == r.rules; changed && news && (!own || announcement.Change.AtOnce) {
		r.state.Release() // as the replicas did
		r.foreign = r.foreign || !own && entry.Sequence > r.begins
	}
	item := &applied{Entry: entry, keptVerdicts: entry.Verdicts, foreign: r.foreign, last: r.succession.EndsRules(), cluster: cluster}
	if entry.Sequence <= r.begins {
		if err := r.noteFork(r.state, entry); err != nil {
			return nil, err
		}
	}
	outcome := r.state.Apply(entry.StampMs, entry.Record)
	item.Verdicts, item.cuts = outcome.Verdicts, outcome.Due
	if r.foreign || r.diverged {
		item.cuts = nil
	}
	return item, nil
}

func (r *replay) clusterOf(entry table.Entry) string {
	if r.opened != nil && entry.Sequence <= r.opened.LastSequence {
		return r.opened.Cluster
	}
	id, _ := r.config.Cluster()
	return id
}

// leaveUnsettled ends the cuts' wait for mail, and reports whether there were any.
func (r *replay) leaveUnsettled() (left bool) {
	for _, item := range r.ahead {
		for _, cut := range item.cuts {
			if r.state.Holds(cut) {
				item.unsettled, left, r.diverged = append(item.unsettled, cut), true, true
			}
		}
	}
	if left {
		r.state.Release()
	}
	return left
}
