package desk

import (
	"testing"

	"coastpic/internal/alerts"
)

// The desk has no node here, so any reading of history panics.
func TestAFloodOfAlertsSendsNoQuestionAboutActsToHistory(t *testing.T) {
	flooded := &alerts.Memory{Book: alerts.Book{DroppedMs: 5000}}
	for _, topic := range []topic{acts, zones, notes} {
		q := question{Topic: topic, ToMs: alerts.Now, AtMs: 1000}
		if _, completeFromMs, err := new(Desk).reachBack(t.Context(), 0, flooded, q); completeFromMs != 0 || err != nil {
			t.Errorf("topic %v is complete from %d: %v", topic, completeFromMs, err)
		}
	}
}
