package follow

import (
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// A false broadcast passes over other vessels, and is grouped with each in turn. Their courses and their sightings say nothing
// for it. So what is known of a broadcast goes with its fixes, from group to group.

// followBroadcast brings a vessel's broadcast up to date, from the vessels that its fixes were with a second ago.
func followBroadcast(v *state.Vessel, g *scene.Group, s *scene.Scene, sites local.Sites, before []*state.Vessel) {
	fix := g.NewestFix()
	if fix == nil {
		return
	}
	if v.Told.MMSI != fix.MMSI {
		v.Told = state.Broadcast{MMSI: fix.MMSI}
	}
	for source := range s.Voices(g) {
		if source.Broadcast && source.Former != scene.None {
			joinBroadcast(&v.Told, &before[source.Former].Told)
		}
	}
	stated := (*gaussian.Matrix)(&sites.TrackOf(fix).Report.Cov) // since an inflated fix fits any course
	v.Told.Course.Steer(&fix.Point, stated)
	v.Told.Unlike = v.Told.Course.PartsFrom(&v.Course) || !state.MoveAlike(fix.From(&g.Point, g.Scale), stated, &g.Cov)
}

// joinBroadcast takes up the better course and the greater doubt of another record of the same broadcast.
func joinBroadcast(b *state.Broadcast, other *state.Broadcast) {
	if other.MMSI != b.MMSI {
		return
	}
	if other.Course.Precision > b.Course.Precision {
		b.Course = other.Course
	}
	b.UnmatchedS, b.OwnEchoMs = max(b.UnmatchedS, other.UnmatchedS), max(b.OwnEchoMs, other.OwnEchoMs)
	if other.Swerve.Last.TimeMs > b.Swerve.Last.TimeMs {
		b.Swerve = other.Swerve
	}
	if other.UnseenS > b.UnseenS {
		b.UnseenS, b.UnseenMs = other.UnseenS, other.UnseenMs
	}
}

// PassesOver reports whether a broadcast is grouped with echoes that it has never kept station with.
func PassesOver(v *state.Vessel, g *scene.Group) bool {
	return g.MMSI != 0 && v.Told.Unlike && v.Sightings > 0 && v.FirmnessWith(g) < state.LeastBond && !v.CallsForHelp(g)
}

// A vessel is past another within the first time, and a slow one within the second.
const (
	JustMetS   = 60
	slowlyMetS = 120
)

// HasOnlyMetEchoes reports whether a group has a broadcast, and every track that sees it was elsewhere until lately.
func HasOnlyMetEchoes(g *scene.Group, s *scene.Scene, latelyS int32) bool {
	fix := g.NewestFix()
	if fix == nil {
		return false
	}
	for source := range s.Voices(g) {
		togetherS := min(source.TenureS, fix.TenureS)
		if state.IsSighting(source) && (togetherS > latelyS || min(source.HeldMs, fix.HeldMs) <= togetherS*scan.SecondMs+local.SettledMs) {
			return false
		}
	}
	return true
}
