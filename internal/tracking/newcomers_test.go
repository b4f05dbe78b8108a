package tracking_test

import (
	"strconv"
	"testing"
)

// greet has radar a report a new echo each 20 s, each for some seconds, and returns the last when it is 15 s old.
func (s *sea) greet(lastingS int) ship {
	const count, everyS = 8, 20
	echo := func(k int) ship { return ship{label: "n" + strconv.Itoa(k), e: float64(1000 * k), n: 3000} }
	s.steadily(everyS, radarA, traffic()...)
	for second := range (count-1)*everyS + 15 {
		ships := traffic()
		for k := range count {
			if ageS := second - k*everyS; ageS >= 0 && ageS < lastingS {
				ships = append(ships, echo(k))
			}
		}
		s.steadily(1, radarA, ships...)
	}
	return echo(count - 1)
}

func TestANewcomerIsNoLikelierThanItsSitesEarlierOnes(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		lastingS    int
		least, most float64
	}{{16, 0, 0.1}, {1000, 0.9, 1}} {
		s := newSea(t)
		track := s.trackOf(s.greet(c.lastingS))
		if track.Existence < c.least || track.Existence > c.most || s.step.Belief(track.ID) < 0.9 {
			t.Errorf("after echoes that last %d s, it states %v, and is believed in by %v", c.lastingS, track.Existence, s.step.Belief(track.ID))
		}
	}
}

func TestAgeOrASecondFeedLiftsTheCapOnANewcomer(t *testing.T) {
	t.Parallel()
	for seconds, sites := range map[int][]string{30: radarA, 5: radars} {
		s := newSea(t)
		last := s.greet(16)
		if s.steadily(seconds, sites, append(traffic(), last)...); s.trackOf(last).Existence < 0.9 {
			t.Errorf("after %d s more from %v, it states %v", seconds, sites, s.trackOf(last).Existence)
		}
	}
}
