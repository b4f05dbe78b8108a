package sector

import (
	"slices"

	"coastpic/internal/coast"
)

// The halves share the whole's last finals, which therefore cannot wait for mail that comes after the fork. So a division
// whose time comes while they lack some, as after an outage, is put off to the next half minute. That follows from the
// logged mail alone, and not from ticks.

// slowMailMs is how far behind the mail may be at a later try. Over slow links it may never be in time.
const slowMailMs = 3000

// DivisionBy returns the division that the log's next record makes, if it has this stamp. The two halves do not share that record.
func (s *Sector) DivisionBy(stampMs int64) (d coast.Division, due bool) {
	d, agreed := s.NextDivision()
	return d, agreed && d.AtMs <= stampMs && !s.lacksMailFor(d)
}

func (s *Sector) lacksMailFor(d coast.Division) bool {
	if s.post.AgreedForMs == 0 || d.AtMs <= s.resumedMs {
		return false
	}
	finalMs := lastFinalMs(d.AtMs)
	if d.AtMs > s.post.AgreedForMs {
		finalMs -= slowMailMs
	}
	return s.post.Neighbours.awaitedFor(finalMs)
}

// putOffDivision comes before a record's cuts.
func (s *Sector) putOffDivision() {
	if d, agreed := s.NextDivision(); agreed && d.AtMs <= s.now.ClockMs && s.lacksMailFor(d) {
		s.agreed = slices.Clone(s.agreed)
		s.agreed[len(s.Divisions())].AtMs = (s.now.ClockMs/DivisionEveryMs + 1) * DivisionEveryMs
	}
}
