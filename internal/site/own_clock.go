package site

import (
	"math"

	"coastpic/internal/formats/ais"
	"coastpic/internal/formats/fix"
	"coastpic/internal/formats/nmea"
)

// An AIS message that is stamped in the past has come from a slow clock, or has been held up by a relay. To time it by its arrival
// would let an old fix pass for new. So even with OwnClock a stamp is only corrected, by as much as its clock is shown to be wrong:
// by stamps from the future, by transponders whose seconds fit our clock and not the stamps, or by the administrator's word.

// A message that is no later than this has only just come.
const promptMs = 5000

// stationClock is what is known of the clock of one station, which a tag s names.
type stationClock struct {
	votes    int // that it is wrong
	behindMs int64
	shownMs  int64 // when a message last bore that out
}

// hear takes the stamp of a message that has come now, and the second that its transponder states, if any.
func (c *stationClock) hear(stampMs, nowMs, second int64, stated bool) {
	const mostVotes, lapsesAfterMs = 5, 60_000
	fits := func(timeMs int64) bool {
		delayMs := timeMs - fix.Nearest(second*1000, 60_000, timeMs)
		return stated && delayMs >= -promptMs/2 && delayMs <= promptMs
	}
	lagMs := nowMs - stampMs
	if fits(stampMs) && lagMs >= -promptMs {
		c.votes = max(c.votes-1, -mostVotes)
		return
	}
	if !fits(nowMs) && lagMs >= -promptMs {
		return
	}
	c.votes = min(c.votes+1, mostVotes)
	// A late message lags by more than its clock does, so a greater lag counts only once the lesser has lapsed.
	if lagMs <= c.behindMs+promptMs || math.Abs(float64(nowMs-c.shownMs)) > lapsesAfterMs {
		c.behindMs, c.shownMs = lagMs, nowMs
	}
}

// clockBehindMs returns how far behind ours the clock is that has stamped a frame of AIS.
func (a *agent) clockBehindMs(frame []byte, stampMs, nowMs int64) int64 {
	const mostStations = 10_000
	s, _ := nmea.Parse(frame) // a table's row has no station, and no second apart from its stamp
	if a.clocks == nil || len(a.clocks) >= mostStations {
		a.clocks = map[string]stationClock{}
	}
	clock := a.clocks[s.Tags["s"]]
	second, stated := ais.StatedSecond(&s)
	clock.hear(stampMs, nowMs, second, stated)
	a.clocks[s.Tags["s"]] = clock
	if max(nowMs-stampMs, stampMs-nowMs) <= promptMs { // a sound station may share the feed, and have no tag
		return 0
	}
	if clock.votes > 0 && a.ClockBehind == 0 {
		return clock.behindMs
	}
	return a.ClockBehind.Milliseconds()
}

// useOwnClock moves a frame's fixes from the feed's clock to ours. A radar states nothing that could tell a delay from a wrong clock.
func (a *agent) useOwnClock(frame []byte, fixes []fix.Fix, nowMs int64) {
	if len(fixes) == 0 || fixes[0].ByArrival {
		return
	}
	var behindMs int64
	_, isAIS := a.Format.reader.(*ais.Reader)
	if isAIS {
		behindMs = a.clockBehindMs(frame, fixes[0].SentMs, nowMs)
	}
	for i := range fixes {
		f := &fixes[i]
		if isAIS && nowMs-f.SentMs > behindMs+promptMs {
			f.Shift(behindMs)
			continue
		}
		f.ByArrival = true
		f.Shift(nowMs - f.SentMs)
		f.AddTimeError(a.Format.delaySigmaS)
	}
}
