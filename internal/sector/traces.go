package sector

import (
	"errors"
	"slices"
	"strings"

	"coastpic/internal/coast"
)

// Traces are what sectors have kept of the coast file that they ran with. Earlier versions kept nothing else of its shape.
type Traces struct {
	Layout       string       // its fingerprint
	First, Added []coast.Site // those with which the sectors began, and the rest. One may be there several times

	clockMs int64
}

// LayoutOf returns the fingerprint of the layout that some rules name, if any.
func LayoutOf(rules string) string {
	_, fingerprint, _ := strings.Cut(rules, "/coast-")
	return fingerprint
}

// Read adds those in a handover, if that can be read.
func (t *Traces) Read(packed []byte) {
	h, err := unpackHandover(packed)
	if err != nil {
		return
	}
	if h.ClockMs > t.clockMs {
		t.Layout, t.clockMs = h.Layout, h.ClockMs
	}
	for _, history := range h.Sites.Histories {
		if history[0].EffectMs == 0 {
			t.First = append(t.First, history[0].Site)
		} else {
			t.Added = append(t.Added, history[0].Site)
		}
	}
}

// LayOut returns the layout that the sectors ran with, from a coast file whose sites may have been edited since.
func (t Traces) LayOut(c coast.Coast) (*coast.Layout, error) {
	known := slices.Concat(t.First, t.Added)
	for _, sites := range [][]coast.Site{c.Sites, t.First, known, slices.Concat(known, c.Sites)} {
		seen := map[string]bool{}
		c.Sites = slices.DeleteFunc(slices.Clone(sites), func(s coast.Site) (again bool) {
			again, seen[s.ID] = seen[s.ID], true
			return again
		})
		if layout := coast.NewLayout(c); layout.Fingerprint() == t.Layout {
			return layout, nil
		}
	}
	return nil, errors.New("its coast file would cut the coast otherwise than an earlier version of coastpic did: " +
		"start a node with the same coast file as the cluster last ran with, and edit it afterwards")
}
