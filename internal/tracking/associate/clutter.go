package associate

import (
	"slices"

	"coastpic/internal/tracking/scene"
)

// Little clutter lasts this long.
const lastingMs = 15_000

// MayBeClutter reports whether a source is young, and doubted by its own site.
func MayBeClutter(source *scene.Source) bool {
	return isDoubted(source) && source.HeldMs < lastingMs
}

func isDoubted(source *scene.Source) bool {
	const sure = 0.9
	return source.MMSI == 0 && source.Existence < sure
}

// isStranger reports whether a source is doubted, and has not long been in its group.
func isStranger(source *scene.Source) bool {
	return isDoubted(source) && 1000*source.TenureS < lastingMs
}

// mayTakeOver reports whether a source may be all that reports a lost ship. A doubted one must have begun since the ship's last report, and lasted.
func mayTakeOver(s *scene.Scene, source *scene.Source, ship *scene.Group) bool {
	wasBeside := func(i int32) bool {
		return source.AgeMs+source.HeldMs >= s.Sources[i].AgeMs && !isDoubted(&s.Sources[i])
	}
	return !isDoubted(source) || !MayBeClutter(source) && !slices.ContainsFunc(ship.Members, wasBeside)
}

// wouldSailOnAs reports whether one group is a lost ship, and nothing that reports another may take that over.
func wouldSailOnAs(s *scene.Scene, ship, other *scene.Group) bool {
	takesOver := func(i int32) bool { return s.Sources[i].Standing != scene.Ended && mayTakeOver(s, &s.Sources[i], ship) }
	return IsLostShip(s, ship) && !slices.ContainsFunc(other.Members, takesOver)
}

// IsLostShip reports whether nothing better than clutter reports a vessel with an MMSI, which may have sunk.
func IsLostShip(s *scene.Scene, g *scene.Group) bool {
	isAfloat := func(i int32) bool { return s.Sources[i].Standing != scene.Ended && !isStranger(&s.Sources[i]) }
	return g.Known != 0 && !slices.ContainsFunc(g.Members, isAfloat)
}
