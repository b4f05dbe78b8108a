package doubt

import (
	"coastpic/internal/tracking/follow"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
)

// countUnseen brings UnseenS up to date. A broadcast must be seen for as long as it was not, and far longer on borrowed echoes.
func countUnseen(v *state.Vessel, g *scene.Group, s *scene.Scene, now *state.Moment) {
	const borrowedS = 8 // make up for one
	const minorityS = 5 // are not made up while more feeds miss it than see it
	if v.Dark || g.MMSI == 0 {
		v.UnseenS = local.Count(v.UnseenS, isUnseen(v, g), 2*state.UnseenForS)
		return
	}
	fix := g.NewestFix()
	passing := fix != nil && follow.PassesOver(v, g) && v.IsApart(v, fix.From(&g.Point, g.Scale))
	v.Told.Borrowed = passing || borrowsEchoes(v, g, s, now)
	switch told := &v.Told; {
	case passing, isUnseen(v, g):
		told.UnseenS, told.UnseenMs = min(told.UnseenS+1, 3*state.UnseenForS), now.TimeMs
	case v.Silence > v.Sightings && told.UnseenS <= minorityS:
	case !told.Borrowed, now.TimeMs/scan.SecondMs%borrowedS == 0:
		told.UnseenS = max(0, told.UnseenS-1)
	}
	v.UnseenS = v.Told.UnseenS
}

// noteOwnEcho brings OwnEchoMs up to date.
func noteOwnEcho(v *state.Vessel, g *scene.Group, now *state.Moment) {
	switch {
	case v.Echo != scene.None, v.HasLeapt():
		v.Told.OwnEchoMs = 0
	case v.IsBorneOut() && v.FirmnessWith(g) >= state.FirmBond && !Disputed(v) && !isUnmatched(&v.Told):
		v.Told.OwnEchoMs = now.TimeMs
	}
}

// borrowsEchoes reports whether a broadcast that went unseen is now seen only by tracks that were elsewhere at the time. A vessel
// that comes out of a shadow gets new tracks. One that a broadcast has moved onto had them all along. Its own vessel, if it
// comes back to that, still has their bond.
func borrowsEchoes(v *state.Vessel, g *scene.Group, s *scene.Scene, now *state.Moment) bool {
	if v.Told.UnseenS == 0 || v.FirmnessWith(g) >= state.LeastBond {
		return false
	}
	older, sinceMs, fix := 0.0, scan.Span(v.Told.UnseenMs, now.TimeMs), g.NewestFix()
	for source := range s.Voices(g) {
		wasThere := fix != nil && min(source.TenureS, fix.TenureS)*scan.SecondMs >= sinceMs+v.Told.UnseenS*scan.SecondMs/2
		if state.IsSighting(source) && !wasThere && source.AgeMs+source.HeldMs > sinceMs+local.SettledMs {
			older += float64(source.Worth)
		}
	}
	return older >= state.Corroborated
}

// isUnseen reports whether sites that should see a vessel do not. Radars miss many moored boats that broadcast, and few under way.
func isUnseen(v *state.Vessel, g *scene.Group) bool {
	if v.Dark {
		const keeping = state.UnseenVotes / 3 // or it would clear itself by sailing to where less is known of the others' views
		return (v.MostSilence > state.UnseenVotes || v.UnseenS >= state.UnseenForS/2 && v.MostSilence > keeping) && v.MostFeeds < state.Corroborated
	}
	const underWayMps = 1 // an old fix is vague about its speed now, but was sure of it then
	return v.IsOutvoted() && g.Speed2() > underWayMps*underWayMps && !v.CallsForHelp(g)
}

// oddsFromItsPast returns the odds that a broadcast is false from having gone unseen, whatever sees it now. A neighbour alongside
// excuses that, but only in a craft that is small enough for radars to lose there.
func (q *inquiry) oddsFromItsPast(g int32) float64 {
	const perUnseenS, most, smallM = 0.03, 0.3, 50
	v := &q.vessels[g]
	if !v.Told.IsInDoubt() {
		return 0
	}
	lengthM, _ := v.Particulars.SizeM()
	if masked, _ := q.surroundings(g); masked > 1 && lengthM < smallM && !v.Told.Borrowed {
		return 0
	}
	return min(most, perUnseenS*float64(v.Told.UnseenS))
}
