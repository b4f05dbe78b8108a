package fix

import "cmp"

// DayMs is the length of a day.
const DayMs = 86_400_000

// Calendar gives dates to a feed that tells only the time of day.
type Calendar struct{ lastMs int64 }

// Date returns the instant with that time of day which is nearest to the frame's arrival, or, in a
// recording, to the instant before. So a frame from just before midnight may come just after it.
func (c *Calendar) Date(sinceMidnightMs, arrivedMs int64) int64 {
	const anyNoonMs = 10_000*DayMs + DayMs/2 // a replay shifts its times, so the date does not matter
	c.lastMs = Nearest(sinceMidnightMs, DayMs, cmp.Or(arrivedMs, c.lastMs, anyNoonMs))
	return c.lastMs
}

// Nearest returns the instant closest to nearMs that lies phaseMs into a period.
func Nearest(phaseMs, periodMs, nearMs int64) int64 {
	aheadMs := ((phaseMs-nearMs)%periodMs + periodMs) % periodMs
	if aheadMs > periodMs/2 {
		aheadMs -= periodMs
	}
	return nearMs + aheadMs
}
