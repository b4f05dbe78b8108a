package tracking_test

import "testing"

// A radar drops a sunken ship at once, while a receiver goes on reckoning from a much older broadcast.
func TestSeenMsDoesNotGoBackWhenTheFreshestSourceEnds(t *testing.T) {
	s, sinker, seenMs := newSea(t), ship{ve: 3}, int64(0)
	reckoned := sinker.sending(mmsi1)
	s.run(60, func() {
		if reckoned.seenS = min(s.nowS, 15); s.nowS <= 30 {
			s.report(radarA, sinker)
		} else {
			s.report(radarA)
		}
		if s.report(receiver, reckoned); s.nowS < 20 {
			return
		}
		track := s.trackOf(sinker)
		if track.SeenMs < seenMs {
			t.Errorf("in second %d seen_ms went back by %d ms", s.nowS-1, seenMs-track.SeenMs)
		}
		seenMs = track.SeenMs
	})
	if final := s.finals[48][0]; seenMs != msAt(30) || final.SeenMs != msAt(30) {
		t.Errorf("it was last measured at %d, but live says %d and the final %d", msAt(30), seenMs, final.SeenMs)
	}
}
