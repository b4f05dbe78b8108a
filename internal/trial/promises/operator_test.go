package promises

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestAListThatIsAskedForAgainKeepsNothingOfTheIncompleteOne(t *testing.T) {
	answers := map[string]string{
		"/incomplete": `{"alerts": [{"id": "B", "acknowledged": {"by": "operator", "time_ms": 1}}], "missing_sectors": ["s1"]}`,
		"/whole":      `{"alerts": [{"id": "A"}], "complete_from_ms": 5}`,
	}
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { _, _ = io.WriteString(w, answers[r.URL.Path]) }))
	defer node.Close()
	d, b := desk{url: node.URL, http: node.Client()}, book{}
	if d.list(t.Context(), "/incomplete", &b) == nil {
		t.Error("a list that lacks a sector is taken")
	}
	if err := d.list(t.Context(), "/whole", &b); err != nil || len(b.Alerts) != 1 || b.Alerts[0].Acknowledged != nil || b.CompleteFromMs != 5 {
		t.Errorf("the book is %+v: %v", b, err)
	}
}
