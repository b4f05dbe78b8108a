package desk

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts"
)

// An old book has an alert as it stood then. It may since have ended or been acknowledged, and been dropped.
// The book that tells is somewhere between that one and the newest, and is found by halving.

// outcomes is a search for what became of some alerts.
type outcomes struct {
	*Desk
	index int
	book  alerts.Book // with all that has been found
	// unknownUntilMs is just after the raising of the last alert whose outcome history could not give.
	unknownUntilMs int64
}

// settle returns an extended memory in which each alert that a question wants stands as it last did.
func (d *Desk) settle(ctx context.Context, index int, extended, newest *alerts.Memory, q question) (_ *alerts.Memory, completeFromMs int64, _ error) {
	wanted := slices.DeleteFunc(extended.Alerts(alerts.Now), func(a api.Alert) bool { return !q.spans(a.RaisedMs) || !q.wants(a.Kind) })
	if len(wanted) == 0 {
		return extended, 0, nil
	}
	ctx, cancel := context.WithTimeout(ctx, extendWithin)
	defer cancel()
	search := outcomes{Desk: d, index: index, book: extended.Book}
	_, dropped := sortOut(wanted, newest)
	err := search.between(ctx, dropped, wanted[0].RaisedMs, newest)
	settled := *extended
	settled.Book = search.book
	return &settled, search.unknownUntilMs, err
}

// sortOut returns the alerts that a memory has yet to raise or still has, as they stand there, and those that it no longer has.
func sortOut(all []api.Alert, memory *alerts.Memory) (kept, dropped []api.Alert) {
	standing := map[string]api.Alert{}
	for _, alert := range memory.Alerts(alerts.Now) {
		standing[alert.ID] = alert
	}
	for _, alert := range all {
		there, has := standing[alert.ID]
		if !has && alert.RaisedMs <= memory.TimeMs {
			dropped = append(dropped, alert)
			continue
		}
		alert.EndedMs, alert.Acknowledged = max(alert.EndedMs, there.EndedMs), cmp.Or(alert.Acknowledged, there.Acknowledged)
		alert.Latest = cmp.Or(there.Latest, alert.Latest)
		kept = append(kept, alert)
	}
	return kept, dropped
}

// between finds the outcomes of alerts that had none by some time, and that a later memory no longer has.
func (o *outcomes) between(ctx context.Context, dropped []api.Alert, fromMs int64, later *alerts.Memory) error {
	dropped = slices.DeleteFunc(dropped, func(a api.Alert) bool {
		sinceMs := max(fromMs, a.RaisedMs)
		mayHaveEnded := a.EndedMs == 0 && later.DroppedMs > sinceMs // or else it went to the other half of a division
		return !mayHaveEnded && (a.Acknowledged != nil || later.ActsDroppedMs <= sinceMs)
	})
	if len(dropped) == 0 {
		return nil
	}
	if found, err := o.fromStored(ctx, dropped, fromMs, later); found || err != nil {
		return err
	}
	if later.TimeMs-fromMs <= 1000 { // a flood pushed them out in the second in which they ended
		for i := range dropped {
			dropped[i].EndedMs = cmp.Or(dropped[i].EndedMs, later.TimeMs)
		}
		o.book = o.book.WithOutcomes(dropped, later.Book)
		return nil
	}
	middle, err := o.memoryBetween(ctx, fromMs, later.TimeMs)
	if err != nil && ctx.Err() == nil {
		return err
	}
	if middle == nil {
		o.unknownUntilMs = max(o.unknownUntilMs, dropped[len(dropped)-1].RaisedMs+1)
		return nil
	}
	kept, droppedEarlier := sortOut(dropped, middle)
	o.book = o.book.WithOutcomes(kept, middle.Book)
	return errors.Join(o.between(ctx, droppedEarlier, fromMs, middle), o.between(ctx, kept, middle.TimeMs, later))
}

// fromStored reports whether the stored alerts have told all that happened to some between a time and a later memory.
// It reads them only once the halving has come down to what lies between two thinned checkpoints.
func (o *outcomes) fromStored(ctx context.Context, dropped []api.Alert, fromMs int64, later *alerts.Memory) (bool, error) {
	toMs := min(later.TimeMs, later.DroppedMs) // whatever happened after that is still in its book
	if o.StoredAlerts == nil || toMs-fromMs > settledMs {
		return false, nil
	}
	sought := map[string]bool{}
	for i := range dropped {
		sought[dropped[i].ID] = true
	}
	stored, err := o.StoredAlerts(ctx, o.index, fromMs, toMs, func(a *api.Alert) bool { return sought[a.ID] && a.EndedMs != 0 })
	if ctx.Err() != nil {
		return false, nil //nolint:nilerr // the search then says from when it is complete
	}
	if err != nil || stored.DroppedMs >= fromMs {
		return false, err
	}
	ended := make([]api.Alert, len(stored.Raised))
	for i, alert := range stored.Raised {
		ended[i] = *alert
	}
	o.book = o.book.WithOutcomes(ended, later.Book).WithOutcomes(nil, stored)
	return true, nil
}

// memoryBetween returns a memory from after one time and before another, or nil. A checkpoint takes no fusion, so it comes first.
func (o *outcomes) memoryBetween(ctx context.Context, fromMs, toMs int64) (*alerts.Memory, error) {
	middleMs := (fromMs + toMs) / 2000 * 1000
	for _, read := range []func() (*alerts.Memory, error){
		func() (*alerts.Memory, error) { return o.node.WatchAfter(ctx, o.index, middleMs) },
		func() (*alerts.Memory, error) { return o.memoryAt(ctx, o.index, middleMs) },
		func() (*alerts.Memory, error) { return o.node.WatchAfter(ctx, o.index, fromMs+1000) }, // the middle may lie in an outage
	} {
		memory, err := read()
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		if memory != nil && fromMs < memory.TimeMs && memory.TimeMs < toMs {
			return memory, nil
		}
	}
	return nil, nil //nolint:nilnil // history may lack it
}

// onceEach joins the sectors' lists. Both halves of a divided sector have its older alerts, but only one knows what became of each.
func onceEach(all []api.Alert) (joined []api.Alert) {
	type name struct {
		id       string
		lat, lon float64
	}
	places := map[name]int{}
	joined = all[:0]
	for _, alert := range all {
		n := name{alert.ID, alert.Lat, alert.Lon}
		if i, listed := places[n]; listed {
			joined[i].EndedMs, joined[i].Acknowledged = max(joined[i].EndedMs, alert.EndedMs), cmp.Or(joined[i].Acknowledged, alert.Acknowledged)
			joined[i].Latest = cmp.Or(joined[i].Latest, alert.Latest)
			continue
		}
		places[n] = len(joined)
		joined = append(joined, alert)
	}
	return joined
}
