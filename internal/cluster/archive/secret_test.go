package archive

import (
	"testing"

	"coastpic/internal/coast"
)

// Without the secret, a site can work out a report that passes for a repeat.
func TestASectorHasTheSecretHoweverItBegan(t *testing.T) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	check := func(how string) {
		if r.state.Secret != secret {
			t.Errorf("a sector that %s has the secret %d", how, r.state.Secret)
		}
	}
	check("is new")
	w.run(80)
	w.trim()
	r.stop()
	r.start()
	check("has restarted")
	r.follow()
	r.stop()
	changed := testLayout.Coast
	changed.Bounds.North++
	w.layout = coast.NewLayout(changed)
	r.start()
	w.restartUnder(w.layout)
	check("has begun new rules")
}
