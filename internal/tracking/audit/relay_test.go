package audit

import (
	"testing"

	"coastpic/internal/coast"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/scene"
)

func TestARelayIsHeldToMoreThanASensor(t *testing.T) {
	for _, c := range []struct {
		name                     string
		likeness                 float64 // of the radar to a receiver
		radar, others, receivers float64 // their usual ratios
		vessels                  int
		want                     bool
	}{
		{"a mild loop", 0.4, 1.05, 0.78, 0.5, 400, true},
		{"an honest relay", 0.4, 0.7, 0.78, 0.5, 400, false},
		{"a sensor that reads as high", 0, 1.05, 0.78, 0.5, 400, false},
		{"among sites that all read as high", 0.4, 1.05, 1, 0.5, 400, false},
		{"against witnesses that make receivers read high", 0.4, 1.05, 0.78, 0.75, 400, false},
		{"on few vessels", 0.4, 1.05, 0.78, 0.5, 30, false},
	} {
		site := func(kind coast.Kind, ratio float64) Site {
			return Site{Kind: kind, Record: Record{Usual: usualRatio{ratio, 8}}}
		}
		sensor, receiver := site(coast.Radar, c.others), site(coast.AIS, c.receivers)
		second := &Second{
			Sites: []Site{site(coast.Radar, c.radar), receiver, receiver, sensor, sensor, sensor},
			Scene: &scene.Scene{Sites: []scene.Site{{Sources: make([]int32, c.vessels)}}, Likeness: scene.NewLikeness(6)},
		}
		second.Scene.Likeness.Raise(0, 1, c.likeness)
		e := examination{Second: second, site: &second.Sites[0], next: second.Sites[0].Record}
		if got := e.overcounts(); got != c.want {
			t.Errorf("%s: overcounts is %v", c.name, got)
		}
	}
}

func TestAReceiverIsAllowedForWitnessesThatMakeAllReadHigh(t *testing.T) {
	for usual, want := range map[float64]bool{0.5: true, 0.8: false} {
		receiver := Site{Kind: coast.AIS, Record: Record{Usual: usualRatio{usual, 8}}}
		second := &Second{
			Sites: []Site{receiver, receiver},
			Scene: &scene.Scene{Sources: []scene.Source{{Broadcast: true}}, Likeness: scene.NewLikeness(2)},
		}
		second.Scene.Sources[0].Scale = geo.ScaleAt(0)
		e := examination{Second: second, site: &second.Sites[0]}
		e.samples = []sample{{cov: round(3), reference: reference{offset: gaussian.Vector{E: 17}, cov: round(10)}}}
		if e.inflate(0, 1000); e.next.Inflation > 0 != want {
			t.Errorf("where receivers read %v the inflation is %v", usual, e.next.Inflation)
		}
	}
}
