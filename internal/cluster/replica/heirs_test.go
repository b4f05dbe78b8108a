package replica

import (
	"errors"
	"testing"

	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

type forked struct {
	undivided
	fork sector.Fork
}

func (f forked) Forks() []sector.Fork { return []sector.Fork{f.fork} }

// The only disk that is left of the old half is an image from before the division.
func TestALogDoesNotPassADivisionThatItLacksWhileTheNewHalfHasHistory(t *testing.T) {
	layout := coast.NewLayout(coast.Coast{
		Bounds: coast.Bounds{West: -0.5, South: 50, East: 0.5, North: 50.5}, SitesPerRegion: 1,
		Sites: []coast.Site{{ID: "west", Lat: 50.25, Lon: -0.1}, {ID: "east", Lat: 50.25, Lon: 0.1}},
	})
	d := coast.Division{From: "s1", To: "s2", AtMs: 60_000}
	set := &Set{Config: Config{Atlas: forked{undivided{layout}, sector.Fork{Division: d, FirstSequence: 100}}}}
	f := newFollower(&replica{Set: set, id: "s1"}, sector.New(layout, 0), 1)
	f.state.Apply(20_000, sector.Record{})
	if err := f.checkNotOutlived(f.state, 90_000); err != nil {
		t.Errorf("nobody has the new half's history, and yet: %v", err)
	}
	set.heirs.note(heirNews{Node: "n4", Storing: []coast.Division{d}})
	if before, after := f.checkNotOutlived(f.state, 59_000), f.checkNotOutlived(f.state, 90_000); before != nil || !errors.Is(after, errOutlived) {
		t.Errorf("a record before the division gets %v, and one after it %v", before, after)
	}
}
