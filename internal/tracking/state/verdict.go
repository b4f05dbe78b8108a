package state

import (
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/trackid"
)

// Verdict is whether a vessel is believed in.
type Verdict struct {
	Existence        float64
	LeftOver         float64 // the chance that it is only a second track of its neighbours, which existence allows for
	GraceS           int32   // the seconds for which it has been sure, less those for which it has not since. It is kept for so long
	FirmMs           int64   // the last step in which it was a vessel of its own, with all the grace that there is
	Shown, EverShown bool
	Attested         bool       // it has been firm while several unrelated feeds saw it, and none missed it
	WholeID          trackid.ID // of the vessel that it is listed as a part of, or 0
	MostFeeds        float64    // that have reported it at once, fading slowly
	Silence          float64    // the number of unrelated feeds that would be expected to see it, and do not
	MostSilence      float64    // the most that that may be. It can flag a vessel, and never hides one
}

// IsUnderWay reports whether a group is surely moving.
func IsUnderWay(g *scene.Group) bool {
	const sigmas = 3
	return g.Speed2() > sigmas*sigmas*(g.Cov[gaussian.UU]+g.Cov[gaussian.VV])/2
}
