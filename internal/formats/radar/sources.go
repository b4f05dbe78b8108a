package radar

import (
	"fmt"
	"strconv"

	"coastpic/internal/formats/nmea"
)

// A ship's network (IEC 61162-450) carries several radars on one port, each with its own tag s. A target's number is unique only
// within its source, and its range counts from that source's antenna.

// sources are the radars that have been heard on a feed.
type sources struct {
	places map[string]int // in the order in which they came
	// The last two that have stated a range, and when each did.
	newest, other     string
	newestMs, otherMs int64
}

// A radar that has no targets is silent, so it is remembered for long.
const sourceRememberedMs = 600_000

// IsAnothers reports whether a sentence names another source than this radar.
func (s *Sensor) IsAnothers(sentence *nmea.Sentence) bool {
	source := sentence.Tags["s"]
	return s.Source != "" && source != "" && source != s.Source
}

// label returns the name of a source's target. The first source's have their plain numbers.
func (s *sources) label(source string, number int) string {
	const mostSources = 1024 // a flood of forgeries
	if _, known := s.places[source]; !known && source != "" {
		if s.places == nil || len(s.places) >= mostSources {
			s.places = map[string]int{}
		}
		s.places[source] = len(s.places)
	}
	if place := s.places[source]; place > 0 {
		return fmt.Sprintf("%d.%d", place+1, number)
	}
	return strconv.Itoa(number)
}

// checkAntenna refuses a sentence of ranges while two sources send those, since only one can be at the antenna that was given.
func (s *sources) checkAntenna(sentence *nmea.Sentence, nowMs int64) error {
	if sentence.Type == "TLL" {
		return nil
	}
	if source := sentence.Tags["s"]; source != "" {
		if source != s.newest {
			s.other, s.otherMs = s.newest, s.newestMs
		}
		s.newest, s.newestMs = source, nowMs
	}
	if s.other != "" && max(nowMs-s.otherMs, s.otherMs-nowMs) < sourceRememberedMs {
		return fmt.Errorf("the radars %q and %q share the feed, and --antenna can be only one's: give each its own site, with --source",
			s.other, s.newest)
	}
	return nil
}
