package fix

import (
	"cmp"
	"strconv"
	"strings"
	"time"
)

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

var timeLayouts = []string{time.RFC3339, "2006-01-02T15:04:05", "2006-01-02T15:04:05Z0700", "2006-01-02T15:04:05Z07", "2006/01/02T15:04:05"}

// ParseTimeMs reads a Unix time in seconds or milliseconds, or a date with the year first and a time, in UTC unless it gives an offset.
// It returns 0 for anything else, and for a time outside the years 2001 to 2286.
func ParseTimeMs(text string) int64 {
	if text == "" {
		return 0
	}
	ms, err := strconv.ParseFloat(text, 64)
	if ms < 1e10 {
		ms *= 1000
	}
	for i := 0; err != nil && i < len(timeLayouts); i++ {
		var at time.Time
		at, err = time.Parse(timeLayouts[i], strings.Replace(strings.TrimSuffix(text, " UTC"), " ", "T", 1))
		ms = float64(at.UnixMilli())
	}
	if ms >= 1e12 && ms < 1e13 {
		return int64(ms)
	}
	return 0
}
