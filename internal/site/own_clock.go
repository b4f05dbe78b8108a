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

// lateMs returns how long a message has been held up, by its lag and by how slow its clock is said to be. It is 0 for a prompt one.
func (c *stationClock) lateMs(lagMs, toldMs int64) int64 {
	behindMs := toldMs
	if toldMs == 0 && c.votes > 0 {
		behindMs = c.behindMs
	}
	if lagMs <= max(promptMs, behindMs/2) { // a sound station may share the feed, and have no tag
		behindMs = min(behindMs, 0)
	}
	if max(lagMs, -lagMs) <= promptMs || lagMs-behindMs <= promptMs {
		return 0
	}
	return lagMs - behindMs
}

// clockAfter returns the station that has stamped a sentence, and what that shows of its clock. It keeps nothing.
func (a *agent) clockAfter(s *nmea.Sentence, stampMs, nowMs int64) (station string, clock stationClock) {
	station = s.Tags["s"]
	clock = a.clocks[station]
	second, stated := ais.StatedSecond(s)
	clock.hear(stampMs, nowMs, second, stated)
	return station, clock
}

// learnLateMs returns how long a frame of AIS has been held up, and keeps what it shows of its station's clock.
func (a *agent) learnLateMs(frame []byte, stampMs, nowMs int64) int64 {
	const mostStations = 10_000
	s, _ := nmea.Parse(frame) // a table's row has no station, and no second apart from its stamp
	if a.clocks == nil || len(a.clocks) >= mostStations {
		a.clocks = map[string]stationClock{}
	}
	station, clock := a.clockAfter(&s, stampMs, nowMs)
	a.clocks[station] = clock
	return clock.lateMs(nowMs-stampMs, a.ClockBehind.Milliseconds())
}

// callLateMs returns how long a sentence that may be a call has been held up, as far as the feed can show that.
func (a *agent) callLateMs(s *nmea.Sentence, stampMs, nowMs int64) int64 {
	if _, isAIS := a.Format.reader.(*ais.Reader); !isAIS || stampMs == 0 {
		return 0
	}
	_, clock := a.clockAfter(s, stampMs, nowMs)
	return clock.lateMs(nowMs-stampMs, a.ClockBehind.Milliseconds())
}

// useOwnClock moves a frame's fixes from the feed's clock to ours. A radar states nothing that could tell a delay from a wrong clock.
func (a *agent) useOwnClock(frame []byte, fixes []fix.Fix, nowMs int64) {
	if len(fixes) == 0 || fixes[0].ByArrival {
		return
	}
	var lateMs int64
	if _, isAIS := a.Format.reader.(*ais.Reader); isAIS {
		lateMs = a.learnLateMs(frame, fixes[0].SentMs, nowMs)
	}
	for i := range fixes {
		f := &fixes[i]
		f.Shift(nowMs - lateMs - f.SentMs)
		if lateMs == 0 {
			f.ByArrival = true
			f.AddTimeError(a.Format.delaySigmaS)
		}
	}
}
