package ais

import "coastpic/internal/formats/nmea"

// StatedSecond returns the second of the minute at which a transponder took the fix in a sentence. That is by the satellites' clock,
// so it can tell a receiver's wrong clock from a late feed.
func StatedSecond(s *nmea.Sentence) (second int64, stated bool) {
	message, err := unarmour(s.Field(4), 0)
	if err != nil || s.Type != "VDM" && s.Type != "VDO" || s.Field(0) != "1" {
		return 0, false
	}
	if wanted, _ := message.wanted(true); !wanted {
		return 0, false
	}
	p, known := message.position()
	return int64(p.second), known && p.second < noSecond
}
