package live_test

import (
	"net/http"
	"strings"
	"testing"

	"coastpic/internal/cluster/logbook"
	"coastpic/internal/trial/rig"
)

func TestWhatANodeDoesNotUnderstandIsRefusedByName(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, sound, 1)
	for _, r := range []struct{ method, path, body, named string }{
		{"GET", "/v1/tracks?bbox=-1,50,1,51&from_ms=1&to_ms=2", "", "from_ms"},
		{"GET", "/v1/alerts?box=-1,50,1,51", "", "box"},
		{"GET", "/v1/alerts?kind=zone;limit=1", "", "semicolon"},
		{"POST", "/v1/credentials", `{"role": "console", "regions": ["r01"]}`, "regions"},
		{"PUT", "/v1/sites/north", `{"kind": "radar", "lat": 50.3, "long": 0.2}`, "long"},
		{"PUT", "/v1/sites/north", `{"kind": "radar", "lat": 50.3}`, "lon"},
		{"PUT", "/v1/sites/north", `{"kind": "radar", "lat": 50.3, "lon": 0.2}`, "range_m"},
		{"PUT", "/v1/sites/north", `{"kind": "radar", "lat": 50.3, "lat": 0.2}`, "twice"},
		{"PUT", "/v1/zones/cable", `{"polygon": [[0.1, 50.1], [0.2, 50.1], [0.2, 50,2]]}`, "item 3"},
		{"PUT", "/v1/sites/north", `{"kind": "radar", "lat": 0.2, "lon": 50.3}`, "exchanged"},
	} {
		if status, answer := c.Request(0, r.method, r.path, c.AdminToken, []byte(r.body)); status != http.StatusBadRequest || !strings.Contains(string(answer), r.named) {
			t.Errorf("%s %s %s gave %d: %s", r.method, r.path, r.body, status, answer)
		}
	}
	if status, answer := c.Request(0, "POST", "/v1/credentials?x=1", c.ConsoleToken, []byte(`{"role": "admin"}`)); status != http.StatusForbidden {
		t.Errorf("a viewer at an administrator's route, with an unknown parameter, gets %d: %s", status, answer)
	}
}

func TestASavedLogbookHasEveryEntry(t *testing.T) {
	t.Parallel()
	const issued = 130
	c := rig.Start(t, sound, 1)
	for range issued {
		awaitStatus(t, c, 0, "POST", "/v1/credentials", c.AdminToken, []byte(`{"role": "console"}`), http.StatusCreated)
	}
	if page := decode[logbook.Page](t, []byte(coastpic(t, "logbook", "--cluster", c.Dir, "--json"))); len(page.Entries) <= 100 || page.Older > 0 {
		t.Errorf("it has %d entries, and lacks %d", len(page.Entries), page.Older)
	}
}
