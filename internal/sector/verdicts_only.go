package sector

import (
	"coastpic/internal/alerts"
	"coastpic/internal/remote"
	"coastpic/internal/sector/border"
	"coastpic/internal/tracking"
)

// A verdict depends on the ledger, the limits and the sites, and on no step. So a sector can let go of all that the steps read.

// StopCutting leaves the sector able only to judge scans and acts, which it does as before. There is no way back but from a snapshot.
// It still divides at the same record, and its Heir judges too. It refuses until it has replayed what came before its snapshot.
func (s *Sector) StopCutting() bool {
	if !s.hasBegun() {
		return false
	}
	s.verdictsOnly = true
	s.dropSteps()
	return true
}

// VerdictsOnly returns a copy that has stopped cutting, for another goroutine, or nil if StopCutting would refuse.
func (s *Sector) VerdictsOnly() *Sector {
	if !s.hasBegun() {
		return nil
	}
	twin := s.Clone()
	twin.StopCutting()
	return twin
}

func (s *Sector) hasBegun() bool { return s.nextCutMs != 0 && s.now.ClockMs >= s.resumedMs }

// passCuts is cutDue for a sector that makes none.
func (s *Sector) passCuts() {
	if s.nextCutMs <= s.now.ClockMs {
		s.nextCutMs, s.final.timeMs = NextCutMs(s.now.ClockMs), lastFinalMs(s.now.ClockMs)
		s.dropSteps() // acts and calls have added to them
	}
}

func (s *Sector) dropSteps() {
	s.batches, s.departures, s.directory, s.packed = nil, nil, tracking.ParticularsPool{}, packedMemory{}
	s.final = finalStep{timeMs: s.final.timeMs, memory: remembered(nil), sound: remembered(nil), border: reviewedAs(border.Register{})}
	s.live, s.overtaking, s.silence = liveStep{memory: remembered(nil)}, overtaking{}, nil
	kept := inbox{Neighbours: s.post.Neighbours, Tries: s.post.Tries} // the time of a division depends on these
	s.watch, s.post = newWatch(orders{}, new(alerts.Memory)), post{brought: new(ledger), whereabouts: whereabouts{}, inbox: kept}
	s.veterans, s.fixes = func() Veterans { return Veterans{} }, remote.Timeline{}
}

// skim is receive for such a sector. It takes only what the mail says of the guests, and how far it is complete.
func (s *Sector) skim(mail *Mail) {
	for _, letter := range mail.Letters {
		if len(letter.Scan.Calls) == 0 && len(letter.Scan.Tracks) > 0 && !letter.isOfFixes() && s.isOpen(letter.Scan.TimeMs) {
			s.meetGuest(letter)
		}
	}
	for _, word := range mail.Standings {
		s.hearStandings(word)
	}
	if mail.Watermark != nil {
		s.readWatermark(mail.Watermark)
	}
	for _, timeout := range mail.Timeouts {
		s.readTimeout(timeout)
	}
}

// meetGuest takes a letter of a second that is not final.
func (s *Sector) meetGuest(letter Letter) {
	s.setSites(s.sites.withGuest(letter.Site, secondOf(letter.Scan.TimeMs)))
	s.inferRelease(letter.Site.ID, letter.Scan.TimeMs)
}
