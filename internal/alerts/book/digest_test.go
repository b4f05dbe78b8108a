package book

import (
	"bytes"
	"math"
	"testing"

	"coastpic/api"
)

func TestBooksThatWouldTellAnOperatorDifferentThingsDiffer(t *testing.T) {
	summary := func(spoil func(*api.Alert, *Entry)) string {
		book := Book{Raised: []*api.Alert{{ID: "alert", Tracks: []string{"A"}, Lat: 50, Reason: "A is aground."}}, Entries: make([]Entry, 1)}
		spoil(book.Raised[0], &book.Entries[0])
		var text bytes.Buffer
		book.Summarise(&text)
		return text.String()
	}
	sound := summary(func(*api.Alert, *Entry) {})
	for name, spoil := range map[string]func(*api.Alert, *Entry){
		"latitude":  func(a *api.Alert, _ *Entry) { a.Lat++ },
		"longitude": func(a *api.Alert, _ *Entry) { a.Lon++ },
		"reason":    func(a *api.Alert, _ *Entry) { a.Reason = "B is aground." },
		"track":     func(a *api.Alert, _ *Entry) { a.Tracks = nil },
		"note":      func(_ *api.Alert, e *Entry) { e.Text = "armed" },
	} {
		if summary(spoil) == sound {
			t.Errorf("another %s makes no difference", name)
		}
	}
	if summary(func(a *api.Alert, _ *Entry) { a.Lon = math.Copysign(0, -1) }) != sound {
		t.Error("a negative zero makes a difference, which a checkpoint does not keep")
	}
}
