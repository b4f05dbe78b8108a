package desk

import (
	"context"
	"fmt"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/cluster/archive"
	"coastpic/internal/sector"
)

// thinned is a history whose reports have expired, with a checkpoint every five minutes whose book holds ten seconds.
// An alert is raised each second. It is acknowledged after 20 s, and ends after 1,000 s.
type thinned struct{ Node }

func alertOf(raisedMs, atMs int64) *api.Alert {
	alert := &api.Alert{ID: fmt.Sprint(raisedMs), Kind: api.AlertZone, RaisedMs: raisedMs}
	if atMs >= raisedMs+1_000_000 {
		alert.EndedMs = raisedMs + 1_000_000
	}
	return alert
}

func thinnedMemory(timeMs int64) *alerts.Memory {
	memory := &alerts.Memory{TimeMs: timeMs, Book: alerts.Book{DroppedMs: timeMs - 10_000, ActsDroppedMs: timeMs - 10_000}}
	for raisedMs := max(1000, timeMs-1_009_000); raisedMs <= timeMs; raisedMs += 1000 {
		memory.Raised = append(memory.Raised, alertOf(raisedMs, timeMs))
		if raisedMs+20_000 <= timeMs {
			memory.Entries = append(memory.Entries, acknowledgementOf(raisedMs))
		}
	}
	return memory
}

func acknowledgementOf(raisedMs int64) alerts.Entry {
	return alerts.Entry{Act: api.Act{ID: fmt.Sprint("act", raisedMs), Kind: api.Acknowledge, Operation: api.Operation{Alert: fmt.Sprint(raisedMs)}, EffectMs: raisedMs + 20_000}}
}

func (thinned) WatchAfter(_ context.Context, _ int, timeMs int64) (*alerts.Memory, error) {
	return thinnedMemory((timeMs + 299_999) / 300_000 * 300_000), nil
}

func (thinned) Past(context.Context, int, int64) (*sector.Cut, error) { return nil, archive.ErrNotKept }

func (thinned) stored(_ context.Context, _ int, fromMs, toMs int64, wanted func(*api.Alert) bool) (alerts.Book, error) {
	found := alerts.Book{DroppedMs: fromMs - 1}
	within := func(ms int64) bool { return fromMs <= ms && ms <= toMs }
	for raisedMs := int64(1000); raisedMs <= toMs; raisedMs += 1000 {
		if alert := alertOf(raisedMs, toMs); (within(raisedMs) || within(alert.EndedMs)) && wanted(alert) {
			found.Raised = append(found.Raised, alert)
		}
		if e := acknowledgementOf(raisedMs); within(e.EffectMs) {
			found.Entries = append(found.Entries, e)
		}
	}
	return found, nil
}

// S-1000
func TestAlertsBetweenTwoCheckpointsAreListedWithTheirOutcomes(t *testing.T) {
	t.Parallel()
	d := &Desk{node: thinned{}, StoredAlerts: thinned{}.stored}
	q := question{Topic: raisedAlerts, FromMs: 100_000, ToMs: 159_000, AtMs: alerts.Now}
	memory, completeFromMs, err := d.reachBack(t.Context(), 0, thinnedMemory(30_000_000), q)
	if err != nil || completeFromMs != 0 {
		t.Fatalf("it is complete from %d: %v", completeFromMs, err)
	}
	listed := 0
	for _, alert := range memory.Alerts(alerts.Now) {
		if !q.spans(alert.RaisedMs) {
			continue
		}
		if listed++; alert.EndedMs != alert.RaisedMs+1_000_000 || alert.Acknowledged == nil {
			t.Fatalf("an alert is %+v", alert)
		}
	}
	if listed != 60 {
		t.Errorf("%d of 60 are listed", listed)
	}
}
