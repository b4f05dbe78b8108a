package stitch

import (
	"coastpic/internal/coast"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// noteMove takes in whether a report has a new place. Revisions read a frozen site's reports for a while after it has recovered.
func noteMove(v *local.Vitality, moved bool, m *local.Motion, now *state.Moment) {
	if v.Unmoved = !moved; m.Stuck > 0 {
		v.LivesOn = v.LivesOn || moved
	} else if m.FrozenUntilMs < now.OverMs() {
		v.LivesOn = false
	}
}

// noteMotion takes in what the reports say of whether the site has hung.
func (s *stitcher) noteMotion() {
	moving, stuck, stirs, repeats := 0, 0, false, false
	for at, k := range s.continues {
		h, r := &s.heard[at], s.heard[at].Report
		if r.ViaAIS { // it moves, or stands, whatever the radar does
			continue
		}
		if k == scene.None {
			k = s.repeatedFixBefore(h)
		}
		if k == scene.None {
			stirs = stirs || state.IsCall(r.Status) || state.IsBeacon(r.MMSI)
			continue
		}
		switch t := &s.site.Tracks[k]; {
		case r.IsStuckAt(t.Report):
			stuck++
		case !r.IsStill():
			moving++
			s.site.Motion.NoteLook(t)
		case h.Key == t.Key && !r.LiesAt(t.Report):
			stirs = true
		case r.Cov == t.Report.Cov && (!r.IsAtRest() || h.Batch.TimeMs-r.SeenMs > local.PatienceMs(scan.MooredBroadcastMs)):
			repeats = true
		}
	}
	if stirs || s.described.Kind == coast.AIS && !repeats && 0 < stuck && stuck < local.SeveralVessels && s.mayStillHear() {
		stuck = 0
	}
	if stirs && moving == 0 {
		s.site.Motion.Stuck = 0
	}
	s.site.Motion.Note(moving, stuck)
}

// repeatedFixBefore returns the local track in which a site has been repeating a sender's last fix, or none. The next fix
// can be too far on to continue that, and is a sign of life all the same.
func (s *stitcher) repeatedFixBefore(h *local.Heard) int32 {
	k, known := s.site.Find(h.Key)
	if mmsi := h.Report.MMSI; !known || mmsi == 0 || s.site.Tracks[k].Report.MMSI != mmsi || !s.site.Tracks[k].Unmoved {
		return scene.None
	}
	return int32(k)
}

// mayStillHear reports whether a receiver has a vessel that is not stuck. A transponder can stick by itself, and its moored
// neighbours may have nothing new to say for minutes.
func (s *stitcher) mayStillHear() bool {
	return s.countHeld(func(t *local.Track) bool { return !t.Unmoved || t.Report.IsAtRest() }) > 0
}

// countHeld counts some of the local tracks that the site still reports. A scan may have only a few of them.
func (s *stitcher) countHeld(counts func(*local.Track) bool) (count int) {
	for k := range s.site.Tracks {
		if t := &s.site.Tracks[k]; counts(t) && s.holds(t) {
			count++
		}
	}
	return count
}

func (s *stitcher) holds(t *local.Track) bool {
	return !t.Superseded && s.site.EndMs(t, s.described) >= s.site.NewestMs
}

func (s *stitcher) stoppedTracks() (own local.Stopped) {
	for k := range s.site.Tracks {
		t := &s.site.Tracks[k]
		if t.Plain && (!t.Unmoved || own.Filtered) {
			continue
		}
		if own.AnyStuck = own.AnyStuck || t.Slip.StuckMs > 0; !t.Unmoved || !s.holds(t) {
			continue
		}
		if own.Filtered = own.Filtered || t.Claims.Filtered; t.Report.Sender() == 0 && !t.Report.ViaAIS && t.Slip.StuckMs > 0 && t.Slip.HasMoved() {
			own.Steered, own.LookMs = own.Steered || t.Claims.Steering > local.PlainSteering, max(own.LookMs, s.site.LookMs(t))
		}
	}
	return own
}

// judgeEchoes notices a hung radar or camera that seems alive because it passes on fixes, which need no working sensor. It may be
// wrong about which tracks are fixes, so only those that are stuck themselves are left out.
func (s *stitcher) judgeEchoes() {
	m, own := &s.site.Motion, s.stoppedTracks()
	for k := 0; k < len(s.site.Tracks) && min(m.EchoMovedMs, m.DarkMovedMs) < s.site.NewestMs; k++ {
		if t := &s.site.Tracks[k]; !t.Unmoved && !t.Asleep && !s.site.IsPassedOnFix(t, own) {
			m.EchoMovedMs = max(m.EchoMovedMs, t.TimeMs)
			if t.Report.MMSI == 0 {
				m.DarkMovedMs = max(m.DarkMovedMs, t.TimeMs)
			}
		}
	}
	if s.described.Kind == coast.AIS || !s.site.Origin.Tracker || !m.HasMoved {
		m.EchoesStuck, m.DarkStuck = false, false
		return
	}
	isStuckDark := func(t *local.Track) bool {
		return t.Report.MMSI == 0 && !t.Report.ViaAIS && t.IsPlainlyStuck(scan.Span(m.DarkMovedMs, s.site.NewestMs))
	}
	m.DarkStuck = m.DarkMovedMs < s.site.NewestMs && s.countHeld(isStuckDark) > 0
	isStuck := func(t *local.Track) bool { return t.IsPlainlyStuck(scan.Span(m.EchoMovedMs, s.site.NewestMs)) }
	isStuckEcho := func(t *local.Track) bool { return isStuck(t) && !s.site.IsPassedOnFix(t, own) }
	m.EchoesStuck = own.AnyStuck && s.countHeld(isStuckEcho) > 0
	for k := 0; k < len(s.site.Tracks) && m.EchoesStuck; k++ {
		if t := &s.site.Tracks[k]; isStuckEcho(t) || isStuck(t) && s.site.StoppedWithEchoes(t) {
			t.StaleUntilMs = t.TimeMs
		}
	}
}
