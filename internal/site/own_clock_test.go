package site

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"coastpic/api"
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

// One station's clock is slow, and another's is sound. Neither has a tag, and the sound one's messages are ten minutes late.
func TestASlowClockExcusesNoOtherStationsDelay(t *testing.T) {
	const lateMs = 600_000
	for _, c := range []struct{ slow, told time.Duration }{{6 * time.Hour, 6 * time.Hour}, {6*time.Hour + 17*time.Second, 0}} {
		a, reports := agentOf(readAIS()), 0
		a.OwnClock, a.ClockBehind = true, c.told
		for second := range int64(60) {
			nowMs := placesBeganMs + 1000*second
			a.hearLive(broadcastOf(235000001, placeAt(6*float64(second), 0, 6, 0), 0, nowMs, nowMs-c.slow.Milliseconds()), nowMs, true)
			if second%10 == 9 {
				a.hearLive(broadcastOf(235000002, placeAt(6*float64(second), 5000, 6, 0), 0, nowMs-lateMs, nowMs-lateMs), nowMs, true)
			}
			for _, r := range a.plot.reports(nowMs) {
				if reports++; r.MMSI != 235000001 {
					t.Fatalf("%+v: at %d s an old fix passes for new: %+v", c, second, r)
				}
			}
		}
		if reports < 25 {
			t.Errorf("%+v gives %d reports", c, reports)
		}
	}
}

// A late feed and a slow clock may look alike, so the call itself is always new.
func TestWithItsOwnClockTheAgentGivesTheAgeOfALateCallsPosition(t *testing.T) {
	const odd = 17 * time.Second
	for _, c := range []struct{ slow, late, told time.Duration }{
		{0, 0, 0},
		{0, 6 * time.Hour, 0},
		{0, 333 * time.Second, 0},
		{-time.Hour, 0, 0},
		{time.Hour + odd, 0, 0},
		{time.Hour, 0, time.Hour},
		{time.Hour, 10 * time.Minute, time.Hour},
	} {
		a, takenMs := agentOf(readAIS()), placesBeganMs-c.late.Milliseconds()
		a.OwnClock, a.ClockBehind = true, c.told
		a.hearLive(broadcastOf(970990001, placeAt(0, 0, 1, 0), 14, takenMs, takenMs-c.slow.Milliseconds()), placesBeganMs, true)
		calls := a.distress.take(placesBeganMs)
		if len(calls) != 1 || !calls[0].Located() || calls[0].HeardMs != placesBeganMs || calls[0].PositionAgeMs != c.late.Milliseconds() {
			t.Errorf("%+v gives %+v", c, calls)
		}
	}
}

func TestWithItsOwnClockTheAgentLendsANewTextNoOldPosition(t *testing.T) {
	const mmsi = 235000001
	for lateMs, located := range map[int64]bool{0: true, 3_600_000: false} {
		a, takenMs := agentOf(readAIS()), placesBeganMs-lateMs
		a.OwnClock = true
		a.hearLive(broadcastOf(mmsi, placeAt(0, 0, 6, 0), 0, takenMs, takenMs), placesBeganMs, true)
		mayday := onAir(6, 14, 2, 0, 30, mmsi, 2, 0, 6, 'M'&63, 6, 'A'&63, 6, 'Y'&63, 6, 'D'&63, 6, 'A'&63, 6, 'Y'&63, 2, 0)
		a.hearLive(stampedAt(placesBeganMs, mayday), placesBeganMs, true)
		if calls := a.distress.take(placesBeganMs); len(calls) != 1 || calls[0].Located() != located {
			t.Errorf("after a position that is %d ms late, the calls are %+v", lateMs, calls)
		}
	}
}

// A table's rows are no sentences, so only their fixes tell of a call.
func TestAStatusThatCallsForHelpIsPassedOnThoughItsFixIsRefused(t *testing.T) {
	const lateMs = 6 * 3_600_000
	const takenMs = placesBeganMs - lateMs
	row := func(status int) string {
		return fmt.Sprintf("MMSI,BaseDateTime,LAT,LON,SOG,COG,Status\n235000001,%s,50.5,-1,0.0,0,%d", time.UnixMilli(takenMs).UTC().Format(time.RFC3339), status)
	}
	sentence := func(status uint8, timeMs int64) string {
		return strings.TrimSpace(string(broadcastOf(235000001, placeAt(0, 0, 0, 0), status, timeMs, timeMs)))
	}
	for text, kind := range map[string]string{
		sentence(6, takenMs): api.AgroundCall, row(6): api.AgroundCall, row(14): api.BeaconCall,
		sentence(0, takenMs): "", sentence(6, placesBeganMs): "",
	} {
		for _, own := range []bool{false, true} {
			a := agentOf(readAIS())
			a.OwnClock = own
			for line := range strings.Lines(text) {
				a.hearLive([]byte(strings.TrimSpace(line)), placesBeganMs, true)
			}
			calls := a.distress.take(placesBeganMs)
			if kind == "" && len(calls) == 0 {
				continue
			}
			if len(calls) != 1 || calls[0].Kind != kind || !calls[0].Located() || calls[0].PositionAgeMs < lateMs {
				t.Errorf("%q, with --own-clock=%v, gives %+v", text, own, calls)
			}
		}
	}
}
