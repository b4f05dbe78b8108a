package sector

import (
	"maps"
	"slices"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector/border"
)

// The last finals before a division give each vessel its title. If those are put off, the halves' live steps go on resting on the
// reserve, and the last live step that they share places the vessels instead. The two can differ near the border. So a half whose
// finals have caught up still leaves the other the vessels that were placed there, until its finals have too.

func placedAs(places border.Places) func() border.Places {
	return func() border.Places { return places }
}

// placeVessels follows a live step.
func (s *Sector) placeVessels(timeMs int64, tracks func() []api.Track) {
	if !slices.ContainsFunc(s.post.Neighbours, func(n neighbour) bool { return s.side.WasWholeAt(n.RestsOnMs) }) {
		s.placed = placedAs(nil)
	}
	if d, agreed := s.NextDivision(); !agreed || timeMs+1000 < d.AtMs || !s.Overtakes() {
		return
	}
	side, earlier := s.side, s.placed
	s.changeReserve(func(b *basis) {
		before, finalMs := b.border, b.TimeMs
		places := orElse(func() border.Places { return before().Place(side, timeMs, tracks()) }, placedAs(nil))
		b.border = link(func() reviewed {
			titled := before()
			titled.Register = titled.Placing(places(), finalMs, timeMs)
			return titled
		})
		s.placed = link(func() border.Places {
			all := maps.Collect(maps.All(earlier()))
			maps.Copy(all, places())
			return all
		})
	})
}

// overtakeThrough comes after a division. Finals that are only catching up with an outage come soon, and are worth the wait.
func (s *Sector) overtakeThrough(d coast.Division) {
	if !s.PutsFinalsOff() {
		s.overtaking = overtaking{}
		return
	}
	for _, half := range []string{d.From, d.To} { // as its first watermark will say
		s.post.Neighbours = s.post.Neighbours.changed(half, func(n *neighbour) { n.RestsOnMs, n.HeardMs = s.overtaking.reserve.TimeMs, d.AtMs })
	}
}
