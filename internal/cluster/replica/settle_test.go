package replica

import (
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/region"
)

type finalOf struct {
	region int
	timeMs int64
}

func (w regionWitness) Computed(cut *region.Cut) {
	if cut.Final {
		w.finals.Store(finalOf{w.index, cut.TimeMs}, cut)
	}
}

// disagree has each region hear one label on its own side of the seam, and returns a second for which both have. Copies are not passed on.
func disagree(t *testing.T, west *replica) (timeMs int64) {
	await(t, "both logs to take a report", func() bool {
		timeMs = west.NowMs() / 1000 * 1000
		for index, lon := range []float64{0.6099, 0.6101} {
			record := scanNow("1")
			record.Copy, record.Scan.TimeMs, record.Scan.Tracks[0].Lon = true, timeMs, lon
			if west.append(t.Context(), region.Part{Region: index, Record: record}, time.Second) != nil {
				return false
			}
		}
		return true
	})
	return timeMs
}

// settled waits for a final on every replica, and returns its tracks.
func settled(t *testing.T, witnesses []*witness, name finalOf) []api.Track {
	var first *api.Picture
	for _, w := range witnesses {
		await(t, "a final to be settled", func() bool { _, found := w.finals.Load(name); return found })
		cut, _ := w.finals.Load(name)
		if len(cut.(*region.Cut).Proposed().Tracks) != 1 {
			t.Fatalf("region %d did not propose the vessel", name.region)
		}
		if picture, _ := cut.(*region.Cut).Picture(); first == nil {
			first = picture
		} else if picture.Digest != first.Digest {
			t.Errorf("the replicas of region %d differ", name.region)
		}
	}
	return first.Tracks
}

func TestOfTwoRegionsThatProposeOneVesselOnlyOneShowsIt(t *testing.T) {
	t.Parallel()
	witnesses := []*witness{{}, {}, {}}
	sets := startSets(t, halved, witnesses)
	await(t, "both regions", func() bool { return sets[0].Current(0) && sets[0].Current(1) })
	timeMs := disagree(t, sets[0].local(0))
	if west, east := settled(t, witnesses, finalOf{0, timeMs}), settled(t, witnesses, finalOf{1, timeMs}); len(west)+len(east) != 1 {
		t.Errorf("the west shows %v, and the east %v", west, east)
	}
}

func TestAFinalDoesNotWaitForANeighbourThatIsAwayAndThatOneGivesWay(t *testing.T) {
	t.Parallel()
	witnesses := []*witness{{}, {}, {}}
	for _, w := range witnesses {
		w.eastAway.Store(true)
	}
	sets := startSets(t, halved, witnesses)
	await(t, "the west", func() bool { return sets[0].Current(0) })
	timeMs := disagree(t, sets[0].local(0))
	west := settled(t, witnesses, finalOf{0, timeMs})
	for _, w := range witnesses {
		w.eastAway.Store(false)
	}
	if east := settled(t, witnesses, finalOf{1, timeMs}); len(west) != 1 || len(east) != 0 {
		t.Errorf("the west shows %v, and the east %v", west, east)
	}
}
