package sector_test

import (
	"slices"
	"testing"

	"coastpic/api"
)

// lostInTheEnd returns the vessels that each sector lists as lost.
func (p *pair) lostInTheEnd() (lost []api.LostVessel) {
	for _, cut := range p.newestWatched() {
		memory, _ := cut.Watch()
		lost = append(lost, memory.SearchLost("")...)
	}
	return lost
}

func TestALostBoatIsNotErasedByOneThatTurnsUpOverTheBorder(t *testing.T) {
	p := pairTold(borderedCoast().Coast, 230, func(second int) (radar, receiver []string) {
		switch {
		case second < 35:
			return []string{"1,e=-3300,ve=20"}, nil
		case second >= 185:
			return []string{"2,e=-3300,n=900,ve=20"}, nil
		}
		return nil, nil
	})
	shown := p.bySector()
	id := shown[moment{30, 0}][0][0].ID
	isLost := slices.ContainsFunc(p.lostInTheEnd(), func(l api.LostVessel) bool { return l.ID == id })
	isShown := slices.ContainsFunc(shown[moment{215, 0}][1], func(track api.Track) bool { return track.ID == id || slices.Contains(track.Was, id) })
	if !isLost && !isShown {
		t.Errorf("%s is neither lost nor on a track", id)
	}
}

func TestAShipWithAGapJustAfterItCrossesIsShownOnce(t *testing.T) {
	o := overABorder(100, func(second int) (radar, receiver []string) {
		if 50 <= second && second < 70 {
			return nil, nil
		}
		return []string{"1,e=-78,ve=2"}, []string{"1,mmsi=235000001,e=-78,ve=2"}
	})
	for second := int64(71); second < 99; second++ {
		if count := len(o.tracks[moment{second, 0}][lanes/2]); count != 1 {
			t.Errorf("second %d has %d tracks", second, count)
		}
	}
}
