package sector

import "slices"

// silence is the seconds that skipSilence has passed over. They have no cuts, so the final that follows them speaks for them.
type silence struct {
	Span
	*lack // it is filled as that final settles
}

// beginSilence takes the seconds that have just been passed over. The final after the last silence may have yet to settle.
func (s *Sector) beginSilence(seconds Span) {
	s.silence = &silence{seconds, new(lack)}
	s.post.silences = append(slices.Clip(s.post.silences), s.silence)
}

// isLackEnding reports whether the next final says unheard for a lack of mail that is over, and so for only a few seconds more.
// All the seconds of a silence say the same, so none may begin until then.
func (s *Sector) isLackEnding() bool {
	return slices.ContainsFunc(s.post.Neighbours, func(n neighbour) bool {
		lackedMs, goesOn := max(n.LackedMs, n.UnsureMs), !n.Far && !n.Awaited && n.LackedMs == s.settledMs()
		return lackedMs != 0 && !goesOn && s.final.timeMs < lackedMs+titlesMendWithinMs
	})
}

// takeSilence returns the one that ends just before a final which is settling, or nil.
func (p *post) takeSilence(finalMs int64) (ended *silence) {
	for len(p.silences) > 0 && p.silences[0].ThroughMs < finalMs {
		if p.silences[0].ThroughMs+1000 == finalMs {
			ended = p.silences[0]
		}
		p.silences = p.silences[1:]
	}
	return ended
}

// endedSilence returns the one that the newest final follows, if it does.
func (s *Sector) endedSilence() *silence {
	if s.silence == nil || s.final.timeMs != s.silence.ThroughMs+1000 {
		return nil
	}
	return s.silence
}

// SkippedFinal makes the empty final of a second that the last silence has passed over. It returns nil for any other second.
func (s *Sector) SkippedFinal(timeMs int64) *Cut {
	if s.silence == nil || timeMs <= s.silence.AfterMs || timeMs > s.silence.ThroughMs {
		return nil
	}
	c := s.newCut(timeMs, FinalRevision, nil)
	c.tracks, c.border, c.after = tracksOf(nil), s.final.border, s.state()
	c.lack = s.silence.lack
	c.tile(s.layout, s.index, c.sortedInto(s.layout, s.index))
	return c
}

// Silence gives the seconds just before a final that were passed over, as the last that was not, and what their empty finals say.
// It gives zeros if there were none.
func (c *Cut) Silence() (afterMs int64, unheard []string, missedMs int64) {
	if !c.Final || c.after.silence == nil {
		return 0, nil, 0
	}
	s := c.after.silence
	return s.AfterMs, s.unheard, s.missedMs()
}
