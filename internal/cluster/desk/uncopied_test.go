package desk

import (
	"net/http"
	"testing"
)

func TestAnEditOfAVersionThatNoAnsweringSectorHasIsToBeSentAgain(t *testing.T) {
	t.Parallel()
	const zone = `{"polygon": [[0, 50.5], [0.1, 50.5], [0, 50.6]]}`
	n := newStageNode(t, 1, emptySea)
	n.run(2)
	put := func(key, ifMatch string, want int) {
		t.Helper()
		n.key, n.ifMatch = key, ifMatch
		if status, got := n.ask("PUT /v1/zones/z", zone); status != want {
			t.Errorf("%s over %s gets %d %s", key, ifMatch, status, got.Error)
		}
	}
	put("first", "none", http.StatusOK)
	n.down = map[int]bool{1: true}
	put("second", "first", http.StatusOK)
	n.down = map[int]bool{0: true}
	put("third", "second", http.StatusServiceUnavailable)
	n.down = nil
	put("stale", "first", http.StatusPreconditionFailed)
}
