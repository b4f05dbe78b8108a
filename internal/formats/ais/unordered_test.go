package ais

import (
	"testing"

	"coastpic/api"
	"coastpic/internal/formats/fix"
)

// said is a message with a name, a position, or both.
type said struct {
	name string
	lat  float64
}

func (s said) describe(p *api.Particulars) {
	if s.name != "" {
		p.Name = s.name
	}
}

func (s said) hasPosition() bool { return s.lat != 0 }

func (s said) position() (position, bool) { return position{lat: s.lat, second: 60}, s.lat != 0 }

// E-2023: a name that came after the last position was never sent, and one of an earlier pass was forgotten.
func TestANameJoinsALateFixWhicheverComesFirst(t *testing.T) {
	const hourMs, nowMs = 3_600_000, 1_800_000_000_000
	r := &register{Unordered: true, nowMs: fix.Untimed}
	first := r.hear(1, said{lat: 50}, nowMs)
	r.hear(1, said{lat: 49.9}, nowMs-60_000)
	if again := r.hear(1, said{name: "HERON"}, nowMs+60_000); len(again) != 1 || again[0].TimeMs != first[0].TimeMs || again[0].Lat != 50 || again[0].Particulars.Name != "HERON" {
		t.Errorf("the name gives %+v", again)
	}
	for hour := range int64(7) {
		r.hear(2, said{lat: 51}, nowMs+hour*hourMs)
	}
	if next := r.hear(1, said{lat: 50.5}, nowMs+6*hourMs); next[0].Particulars == nil {
		t.Error("six hours later it has no name")
	}
}
