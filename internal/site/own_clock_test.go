package site

import (
	"math/rand/v2"
	"testing"
	"time"
)

// followWithOwnClock sails a ship past a station whose clock is slow, and whose feed is late. Every tenth message is later by lateMore.
func followWithOwnClock(t *testing.T, slow, late, lateMore, told time.Duration) (reports int) {
	a := agentOf(readAIS())
	a.OwnClock, a.ClockBehind = true, told
	for second := range int64(120) {
		nowMs := placesBeganMs + 1000*second
		if second%2 == 0 {
			takenMs := nowMs - late.Milliseconds()
			if second%20 == 10 {
				takenMs -= lateMore.Milliseconds()
			}
			state := placeAt(0.006*float64(takenMs-placesBeganMs), 0, 6, 0)
			a.hearLive(broadcastOf(235000001, state, 0, takenMs, takenMs-slow.Milliseconds()), nowMs, true)
		}
		for _, r := range a.plot.reports(nowMs) {
			if sigmas, metres := sigmasOff(&r, placeAt(6*float64(second), 0, 6, 0)); sigmas > 3 || r.SeenMs > nowMs-late.Milliseconds()+promptMs {
				t.Fatalf("slow by %v, and late by %v or %v more: at %d s it is %.0f m off, as %+v", slow, late, lateMore, second, metres, r)
			}
			reports++
		}
	}
	return reports
}

func TestWithItsOwnClockTheAgentLetsNoOldFixPassForNew(t *testing.T) {
	followWithOwnClock(t, 0, 6*time.Hour, 0, 0)
	forSeeds(t, 100, func(t *testing.T, random *rand.Rand) {
		followWithOwnClock(t, 0, time.Duration(1+random.IntN(oneOf(random, 100, 20_000)))*time.Second, 0, 0)
	})
}

func TestAWrongClockIsCorrectedThoughSomeMessagesAreLate(t *testing.T) {
	const hour, odd = time.Hour, 17 * time.Second
	for _, c := range []struct{ slow, told time.Duration }{{-hour, 0}, {-odd, 0}, {odd, 0}, {6*hour + odd, 0}, {6 * hour, 6 * hour}, {0, 0}} {
		for _, lateMore := range []time.Duration{0, 5 * time.Minute, 333 * time.Second} {
			if reports := followWithOwnClock(t, c.slow, 0, lateMore, c.told); reports < 50 {
				t.Errorf("%+v, with some %v late, gives %d reports", c, lateMore, reports)
			}
		}
	}
}
