package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"coastpic/internal/cluster/archive/folder"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/log"
	"coastpic/internal/sector"
	"coastpic/internal/sleep"
)

// New rules begin like any restart, at the newest snapshot. So the old rules must first finish their records. A replica that still
// runs them does that, by closing its stretch. If none does, the copy of their program that each node keeps is run over the
// log's tail (finish.go). Where there never was a copy, this program stands in (stand_in.go).

// othersFinishWithin is how long a replica of the old rules has to close their last stretch, before the kept program is run too.
const othersFinishWithin = 10 * time.Second

// Resumed returns the rules because of which the last Recover returned no sector, and the announcements that it had read.
func (a *Archive) Resumed() (inForce string, _ sector.Succession) {
	return a.opening.inForce, a.opening.succession
}

// End closes the last stretch of this program's rules, once the replica has added all its records. It takes the record after those.
func (a *Archive) End(ctx context.Context, sequence uint64, stampMs int64) error {
	a.endedAt.Store(sequence)
	for folder.LastSequenceOf(a.ownNewest())+1 < sequence {
		if len(a.queue.items) == 0 { // a writer that fails drops its queue, so it is told again
			a.queue.items <- &queued{sequence: sequence, stampMs: stampMs, run: a.run.Load(), ends: true}
		}
		if !sleep.For(ctx, lookAgainAfter/2) {
			return ctx.Err()
		}
	}
	return nil
}

// CanFollow returns an error if to announce this program's rules now would lose something, or stop the sector for long.
// Otherwise it says whether this program must stand in for the rules in force, which another replica may still be running.
func (a *Archive) CanFollow(ctx context.Context, inForce string, running bool) (standIn bool, err error) {
	if !a.MostHaveRoom(ctx) {
		return false, errors.New("the upgrade waits until most replicas have room to write history: see coastpic status")
	}
	newest, err := a.atOrBefore(ctx, endOfTime)
	first, _, spanErr := a.config.Log.Span(a.id)
	if err := cmp.Or(err, spanErr); err != nil {
		return false, err
	}
	next := folder.LastSequenceOf(newest) + 1
	switch {
	case running:
		stampMs, logged := a.stampOf(ctx, next, searchTimeout)
		if behindMs := a.config.Log.NowMs() - stampMs; !logged || behindMs > stretchMs+leaveAfter.Milliseconds() {
			return false, errors.New("the upgrade waits until history has caught up: see coastpic status")
		}
		return false, nil
	case next < first, a.hasNoProgram(inForce):
		return true, nil
	}
	switch err = a.config.Kept.Check(inForce); {
	case err == nil:
	case next == first && a.onlyTicksFrom(ctx, first): // as after a restore
		return true, nil
	case a.onlyTicksUnder(ctx, next, inForce): // they will be passed over
		return false, nil
	}
	return false, err
}

// onlyTicksUnder reports whether some rules have been announced at once from a sequence on, and nothing has been logged under them.
func (a *Archive) onlyTicksUnder(ctx context.Context, sequence uint64, rules string) bool {
	tail, idle := &entries{Archive: a, next: sequence, stretchMs: endOfTime - stretchMs}, false
	for _, tail.logged, _ = a.config.Log.Span(a.id); ; {
		switch entry, err := tail.read(ctx); {
		case err != nil:
			return idle && errors.Is(err, errEnd)
		case entry.Record.Change.AtOnce && entry.Record.Announced() == rules:
			idle = true
		case entry.Record.Scan != nil || entry.Record.Act != nil:
			idle = false
		}
	}
}

// hasNoProgram reports whether no node can have kept a program that finishes some rules.
func (a *Archive) hasNoProgram(rules string) bool {
	return rules == "" || rules == a.rules || isJoint(rules) || a.config.Earlier != nil && a.config.Earlier.Made(rules)
}

// onlyTicksFrom reports whether no site or operator has had anything logged from a sequence on.
func (a *Archive) onlyTicksFrom(ctx context.Context, sequence uint64) bool {
	tail := &entries{Archive: a, next: sequence, stretchMs: endOfTime - stretchMs}
	for _, tail.logged, _ = a.config.Log.Span(a.id); ; {
		if entry, err := tail.read(ctx); err != nil || entry.Record.Scan != nil || entry.Record.Act != nil {
			return errors.Is(err, errEnd)
		}
	}
}

// Follow returns once the old rules have finished all before the first record under this program's. A Recover then begins those.
func (a *Archive) Follow(ctx context.Context, sequence uint64, othersRun func() bool) error {
	for began := time.Now(); ; {
		newest, err := a.newest(ctx)
		if err != nil {
			return err
		}
		if folder.LastSequenceOf(newest)+1 < sequence {
			newest = a.copyUnoffered(ctx, newest)
		}
		switch {
		case folder.LastSequenceOf(newest) >= sequence, folder.LastSequenceOf(newest)+1 == sequence && newest != nil && newest.RulesAfter() == a.rules, a.remainsAfter(ctx, newest).Sequence == sequence:
			return nil
		case othersRun() && time.Since(began) < othersFinishWithin:
		default:
			if err := a.finishAfter(ctx, newest, sequence); err != nil {
				return err
			}
		}
		if !sleep.For(ctx, lookAgainAfter/2) {
			return ctx.Err()
		}
	}
}

// reign is the records that some rules have left unfinished.
type reign struct {
	previous     *shelf.Seal // the stretch before them, or nil
	rules        string
	announcement sector.Record
	end          folder.Position // the first record after them
}

func (a *Archive) finishAfter(ctx context.Context, newest *shelf.Seal, bySequence uint64) error {
	r, err := a.reignAfter(ctx, newest, bySequence)
	if err != nil {
		return err
	}
	if r.announcement.Change.StandIn || r.rules == "" { // every node has lost the history that named them
		return a.standIn(ctx, r)
	}
	if err = a.runKept(ctx, r); err == nil {
		return nil
	}
	if untried := a.remainsAfter(ctx, newest); untried.Sequence != 0 && untried.Rules == r.rules && ctx.Err() == nil && a.hasLongFailed(r) {
		return a.passOver(ctx, r, untried)
	}
	return fmt.Errorf("the last records under %s cannot be finished: %w", r.rules, err)
}

// reignAfter reads the log from the end of a stretch to the first change of the rules that is unfinished.
func (a *Archive) reignAfter(ctx context.Context, previous *shelf.Seal, bySequence uint64) (r reign, err error) {
	first, _, err := a.config.Log.Span(a.id)
	if err != nil {
		return r, err
	}
	if r.previous = previous; previous != nil {
		r.rules = previous.RulesAfter()
	}
	var succession sector.Succession
	finished := a.remainsAfter(ctx, previous).Sequence
	err = a.config.Log.Follow(ctx, a.id, max(first, folder.LastSequenceOf(previous)+1), func(entry log.Entry) error {
		var record sector.Record
		if sector.HoldsRules(entry.Data) {
			record, _ = sector.DecodeRecord(entry.Data) // the replica has read it
		}
		switch announcement, changed := succession.Read(entry.StampMs, record); {
		case changed && entry.Sequence > finished:
			r.announcement, r.end = announcement, folder.Position{Sequence: entry.Sequence, StampMs: entry.StampMs}
			return errEnough
		case changed:
			r.rules = announcement.Announced()
		case entry.Sequence >= bySequence:
			return errors.New("the log has no change of the rules there")
		case r.rules == "" && record.Founds():
			r.rules = record.Rules
		}
		return nil
	})
	if errors.Is(err, errEnough) {
		return r, nil
	}
	return r, cmp.Or(err, errEnd)
}

// closeLast closes the open stretch, if it has every record before the first of other rules.
func (w *writer) closeLast(ctx context.Context, sequence uint64) error {
	if w.open == nil || w.next != sequence {
		return nil
	}
	return w.close(ctx)
}
