package calls

import (
	"fmt"
	"slices"

	"coastpic/api"
)

// Each sector gives a call without a position to its own track of that MMSI. If only one such track is within reach of a site that
// heard the call, a list shows that one's alert, and says in it where the others lie.
// No acknowledgement covers those, so each is listed anew if a repeat shows that it may be the caller.

// RadioM is how far a site is taken to hear a call at least: 30 NM, whatever the range of the radar beside it.
const RadioM = 55_000

func (c copies) areOnANearTrack() bool {
	return slices.ContainsFunc(c, func(a api.Alert) bool {
		return len(a.Tracks) > 0 && !a.Distant || HadATrack(&a) && !a.AtLatest().Distant
	})
}

// trueCallerFor returns the alerts that the very same messages raised on a likelier vessel than that of some copies, or nil.
func (f *Fold) trueCallerFor(c copies) *copies {
	distant := slices.IndexFunc(c, func(a api.Alert) bool { return a.AtLatest().Distant })
	if distant < 0 || c.areOnANearTrack() {
		return nil
	}
	isElsewhere := func(a api.Alert) bool { return areOnNamesakes(&a, &c[distant]) }
	for _, other := range f.byCaller[c[0].Caller.MMSI] {
		if first := &(*other)[0]; other.areOnANearTrack() && first.Rank <= c[0].Rank && isEchoOf(first, &c[0]) && slices.ContainsFunc(*other, isElsewhere) {
			return other
		}
	}
	return nil
}

// withBystander folds a distant namesake's alert into its caller's.
func withBystander(one, bystander api.Alert) api.Alert {
	latest, at := one.AtLatest(), LatestPlace(&bystander)
	latest.Reason += fmt.Sprintf(" A vessel at %.4f, %.4f uses the same MMSI, but is far from the site that heard the call.", at.Lat, at.Lon)
	one.Latest, one.Folded = &latest, slices.Concat(one.Folded, []string{bystander.ID}, bystander.Folded)
	return one
}
