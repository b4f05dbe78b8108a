package sector

import (
	"slices"

	"coastpic/internal/coast"
)

// The halves share the whole's last finals, which therefore cannot wait for mail that comes after the fork. So a division
// whose time comes while they lack some, as after an outage, is put off to the next half minute. That follows from the
// logged mail alone, and not from ticks.

// Over slow links the mail may never be in time. Once it has been within slowMailMs of that at slowTries in a row, that is enough.
const slowMailMs, slowTries = 3000, 2

// divisionTries is what has become of the last division that was agreed.
type divisionTries struct {
	MayPutOff bool // not if earlier rules agreed on it
	Slow      int
}

// DivisionBy returns the division that the log's next record makes, if it has this stamp. The two halves do not share that record.
func (s *Sector) DivisionBy(stampMs int64) (d coast.Division, due bool) {
	d, agreed := s.NextDivision()
	return d, agreed && d.AtMs <= stampMs && !s.lacksMailFor(d)
}

func (s *Sector) lacksMailFor(d coast.Division) bool {
	if !s.post.Tries.MayPutOff || d.AtMs <= s.resumedMs {
		return false
	}
	finalMs := lastFinalMs(d.AtMs)
	if s.post.Tries.Slow >= slowTries {
		finalMs -= slowMailMs
	}
	return s.post.Neighbours.awaitedFor(finalMs)
}

// putOffDivision comes before a record's cuts.
func (s *Sector) putOffDivision() {
	for d, agreed := s.NextDivision(); agreed && d.AtMs <= s.now.ClockMs && s.lacksMailFor(d); d, agreed = s.NextDivision() {
		afterMs := d.AtMs
		if s.post.Tries.Slow++; s.post.Neighbours.awaitedFor(lastFinalMs(d.AtMs) - slowMailMs) {
			s.post.Tries.Slow, afterMs = 0, s.now.ClockMs // every later try in this gap would fail too
		}
		s.agreed = slices.Clone(s.agreed)
		s.agreed[len(s.Divisions())].AtMs = (afterMs/DivisionEveryMs + 1) * DivisionEveryMs
		s.redateDivision(s.agreed[len(s.Divisions())].AtMs)
	}
}
