package local

import (
	"coastpic/internal/coast"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
)

// HasHung reports whether a site's scans have stopped bringing news. It would not see a vessel come, turn or go.
func (s *Site) HasHung() bool {
	return s.Motion.Frozen || s.Motion.EchoesStuck || s.HasAlwaysHung() || s.Motion.IdleMs > StaleMs/2
}

// Motion notices a tracker that has hung, and sends its last tracks again under new times.
type Motion struct {
	Stuck               int32 // the evidence of that, since a track last moved
	pause               int32 // the most such evidence that it has given in a short pause, and then moved on
	run                 int32 // the scans in a row in which its tracks moved, before this pause or up to now, up to steadyRun
	RepeatsMs           int32 // the longest that one of its tracks has stood still between two looks
	IdleMs              int32 // for how long most of its tracks have been idle
	FrozenUntilMs       int64 // the time of its last scan that said nothing, which a revision may still read
	EchoMovedMs         int64 // of its last report that had a new place, and was no fix
	DarkMovedMs         int64 // of the last such that had no MMSI either
	HasMoved, ManyMoved bool  // one of its tracks has, and several at once
	Frozen              bool  // its reports say nothing about now
	EchoesStuck         bool  // its own tracks have all stopped, though it may still pass on fixes
	DarkStuck           bool  // those without an MMSI have
}

// SeveralVessels is how many must move, or stick, at once for that to say much of their site.
const SeveralVessels = 3

// A scan in which several vessels are stuck counts for this many in which one or two are. Three such show that a tracker has hung.
const (
	severalStuck = 5
	HungFrom     = 3 * 5
)

// A site may repeat its positions for this long before its first new look.
const firstLook = 15 * severalStuck

// A site whose tracks do not move in this many scans in a row repeats its positions between looks, or rounds them coarsely.
const steadyRun = 3

// Note takes in a scan: how many of its vessels under way have moved, and how many have not.
func (m *Motion) Note(moving, stuck int) {
	const longestPause, longestLook = 10 * severalStuck, 30 * severalStuck
	switch {
	case moving > 0:
		if m.Stuck <= longestPause || m.isFitful() && m.Stuck <= longestLook {
			m.pause = max(m.pause, m.Stuck)
		}
		if m.Stuck > 0 {
			m.run = 0
		}
		m.run = min(m.run+1, steadyRun)
		m.Stuck, m.HasMoved, m.ManyMoved = 0, true, m.ManyMoved || moving >= SeveralVessels
	case stuck >= SeveralVessels:
		m.Stuck += severalStuck
	case stuck > 0:
		m.Stuck++
	}
}

// NoteLook takes in a local track that is about to move on.
func (m *Motion) NoteLook(t *Track) {
	if !t.Plain && t.Slip.StuckMs <= pauseMs(t.Report) {
		m.RepeatsMs = max(m.RepeatsMs, t.Slip.StuckMs)
	}
}

func (m *Motion) isFitful() bool { return m.HasMoved && m.run < steadyRun }

// patience is the evidence from which a site is called hung: twice its longest pause. One that moves only by fits may not yet have made that.
func (m *Motion) patience() int32 {
	if m.isFitful() {
		return max(firstLook, 2*m.pause)
	}
	return max(HungFrom, 2*m.pause)
}

// JudgeMotion calls a site frozen only if its own tracks, or the coast's, are known to move. Until then its stuck tracks are widened.
func (s *Site) JudgeMotion(tracksMove bool, described *coast.Site) {
	m := &s.Motion
	if m.Frozen = (tracksMove || m.HasMoved) && m.Stuck >= m.patience() && (m.Frozen || !s.awaitsFixes(described)); m.Frozen {
		m.FrozenUntilMs = s.NewestMs
	}
}

// awaitsFixes reports whether a site's stuck tracks are all fixes whose next is not overdue. It has learned no pause
// from those if some other track has moved in every scan.
func (s *Site) awaitsFixes(described *coast.Site) (awaits bool) {
	for k := range s.Tracks {
		t := &s.Tracks[k]
		if t.Slip.StuckMs == 0 || t.Report.ViaAIS || s.Standing(t, described, s.NewestMs) != scene.Current {
			continue
		}
		if !s.awaitsNextFix(t) {
			return false
		}
		awaits = true
	}
	return awaits
}

// awaitsNextFix reports whether a local track repeats a fix under way, and the next is not overdue.
func (s *Site) awaitsNextFix(t *Track) bool {
	return t.Report.MMSI != 0 && 0 < t.Slip.StuckMs && t.Slip.StuckMs <= min(scan.MovingBroadcastMs, 2*s.LookMs(t))
}

// LookMs returns the time between a local track's last two places. A fast ship's next fix may begin a new local track, which has only its site to go by.
func (s *Site) LookMs(t *Track) int32 {
	if !t.Slip.HasMoved() {
		return s.Motion.RepeatsMs
	}
	return int32(scan.SecondMs * t.Claims.lastS)
}

// HasFrozen reports whether a local track is left out because its site has hung.
func (s *Site) HasFrozen(t *Track) bool { return s.Motion.Frozen && s.Freezes(t) }

// Freezes reports whether a local track is one that its site's hanging takes with it.
func (s *Site) Freezes(t *Track) bool { return !t.LivesOn && !s.awaitsNextFix(t) }

// Vitality is what one local track says of whether its site has hung.
type Vitality struct {
	Unmoved bool // its newest report has just the place of the one before
	LivesOn bool // it has moved since its site seemed to hang, as a fix does that a hung radar passes on
}

// Stopped is what a site's own tracks were like before they stopped.
type Stopped struct {
	Filtered bool  // one stated a filter's covariance
	Steered  bool  // one was corrected as a filter's is
	LookMs   int32 // the longest time between two places of one; 0 if that is unknown
	AnyStuck bool  // some track of any kind is
}

// PlainSteering is the steering from which a track is plainly a filter's. Up to its opposite it is plainly none.
const PlainSteering = 0.3

// IsPassedOnFix reports whether a local track repeats a broadcast, and is no filter's track. A radar may give its own echoes an MMSI too,
// so a bare MMSI is enough only on a track that is unlike the site's own: in its covariance, its corrections or its pace.
func (s *Site) IsPassedOnFix(t *Track, own Stopped) bool {
	unlike := own.Filtered || own.Steered && t.Claims.Steering < -PlainSteering || own.LookMs > 0 && s.LookMs(t) > 2*own.LookMs
	return t.Report.ViaAIS || t.Report.Sender() != 0 && !t.Claims.Filtered && (t.RepeatsBroadcast() || unlike && t.Report.GrowthM2() == 0)
}

// RepeatsBroadcast reports whether a local track says what no radar or camera can see for itself.
func (t *Track) RepeatsBroadcast() bool {
	return t.Particulars != nil || t.Report.Status.Given || t.Report.HeadingDeg.Given
}

// IsPlainlyStuck reports whether a local track under way has stood still for longer than any look of its sensor can take, within some time.
func (t *Track) IsPlainlyStuck(withinMs int32) bool {
	const longestLookMs = 30_000
	stuckMs := min(t.Slip.StuckMs, withinMs)
	return stuckMs >= StaleMs || t.Slip.HasMoved() && stuckMs > max(longestLookMs, int32(2*scan.SecondMs*t.Claims.lastS))
}

// StoppedWithEchoes reports whether a local track with at most a bare MMSI has not moved since its site's echoes did. It is then no live fix.
func (s *Site) StoppedWithEchoes(t *Track) bool {
	return !s.IsPassedOnFix(t, Stopped{}) && t.TimeMs-int64(t.Slip.StuckMs) <= s.Motion.EchoMovedMs+PatienceMs(int64(t.GapMs))
}
