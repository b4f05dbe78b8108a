package desk

import (
	"context"
	"errors"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts"
)

// The desk has no node here, so any reading of history panics.
func TestAFloodOfAlertsSendsNoQuestionAboutActsToHistory(t *testing.T) {
	t.Parallel()
	flooded := &alerts.Memory{Book: alerts.Book{DroppedMs: 5000}}
	for _, topic := range []topic{acts, zones, notes} {
		q := question{Topic: topic, ToMs: alerts.Now, AtMs: 1000}
		if _, completeFromMs, err := new(Desk).reachBack(t.Context(), 0, flooded, q); completeFromMs != 0 || err != nil {
			t.Errorf("topic %v is complete from %d: %v", topic, completeFromMs, err)
		}
	}
}

// checkpoints is a node whose book holds a minute. It panics if it is asked to recompute a second.
type checkpoints struct {
	Node
	failure error
}

func (c checkpoints) WatchAfter(_ context.Context, _ int, timeMs int64) (*alerts.Memory, error) {
	alert := &api.Alert{ID: string(rune(timeMs / 1000)), RaisedMs: timeMs}
	return &alerts.Memory{Book: alerts.Book{Raised: []*api.Alert{alert}, DroppedMs: max(0, timeMs-60_000)}}, c.failure
}

func TestOldAlertsComeFromCheckpointsOrTheFailureIsTold(t *testing.T) {
	t.Parallel()
	newest := &alerts.Memory{TimeMs: 1_260_000, Book: alerts.Book{DroppedMs: 1_200_000}}
	for _, failure := range []error{nil, errors.New("it is damaged")} {
		d := &Desk{node: checkpoints{failure: failure}}
		all, completeFromMs, err := d.extend(t.Context(), 0, newest, question{ToMs: alerts.Now})
		if !errors.Is(err, failure) || err == nil && (completeFromMs != 0 || len(all.Raised) != 20) {
			t.Errorf("complete from %d, with %v", completeFromMs, err)
		}
	}
}
