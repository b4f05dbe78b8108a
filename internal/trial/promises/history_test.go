package promises

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"coastpic/client"
)

func TestHistoryMayLackAFirstRevisionButNotAFinal(t *testing.T) {
	empty := httptest.NewServer(http.NotFoundHandler())
	defer empty.Close()
	console, err := client.New(client.Config{URLs: []string{empty.URL}})
	if err != nil {
		t.Fatal(err)
	}
	defer console.Close()
	h := &history{console: console}
	if err := h.read(t.Context(), client.Region{ID: "r01"}, 1000, 1000); err == nil {
		t.Error("a missing final was let pass")
	}
	if got := h.undrawn.Load(); got != 1 {
		t.Errorf("%d first revisions were counted as missing, not 1", got)
	}
}
