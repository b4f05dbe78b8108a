package judge

import (
	"math"
	"slices"

	"coastpic/internal/coast"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
	"coastpic/internal/tracking/view"
)

// WatchersOf returns the radars and cameras that are at work, and whose silence about a vessel says something.
func WatchersOf(sites local.Sites, now *state.Moment) (watchers []state.Watcher) {
	const slowestLinkMs = 12_000
	for number := range sites {
		if sites[number].IsSwinging() || now.Sites[number].Moving { // its track of a vessel may be anywhere, so its silence says nothing
			continue
		}
		site, described := &sites[number], &now.Sites[number]
		if described.Kind == coast.AIS || site.Motion.Frozen || site.Motion.EchoesStuck || now.TimeMs-site.NewestMs > slowestLinkMs {
			continue
		}
		watchers = append(watchers, state.Watcher{
			Point: gaussian.Point{Lat: described.Lat, Lon: geo.WrapLon(described.Lon - now.Meridian())}, Scale: geo.ScaleAt(described.Lat),
			RangeM: described.RangeM, Site: int32(number), Field: now.Knowledge.Site(number, described).Field,
			UnheardMs: int32(now.TimeMs - site.NewestMs),
		})
	}
	return watchers
}

// isFarFrom is a quick test that passes no point with a cell. On a long coast it passes nearly all.
func isFarFrom(w *state.Watcher, p *gaussian.Point) bool {
	const rounding = 1.01
	const beyond = rounding * view.Reach * view.Reach
	return p.From(&w.Point, w.Scale).LengthM2() > beyond*w.RangeM*w.RangeM
}

// lastSaw reports whether a site reports a group, or did in its newest scan. One that has fallen silent altogether says nothing against it.
func lastSaw(w *state.Watcher, g *scene.Group, s *scene.Scene) bool {
	return slices.ContainsFunc(g.Members, func(i int32) bool {
		source := &s.Sources[i]
		return source.Site == w.Site && (source.Standing == scene.Current || source.AgeMs <= w.UnheardMs)
	})
}

// silence returns the number of unrelated feeds that would be expected to report a group, and do not. Where
// little is known of a site's view, it is taken to be blind, or if presume is set, to see all within its range.
// Cautious sites with few vessels can seem related by chance, so the second number takes for one only those that plainly share a feed.
func silence(g *scene.Group, s *scene.Scene, watchers []state.Watcher, presume bool) (votes, atMost float64) {
	type silent struct {
		site   int32
		chance float64
	}
	const most, leastChance = 24, 0.2
	list := make([]silent, 0, most)
	for k := range watchers {
		w := &watchers[k]
		if isFarFrom(w, &g.Point) {
			continue
		}
		cell, within := w.CellOf(&g.Point)
		if !within || len(list) == most || lastSaw(w, g, s) {
			continue
		}
		if chance := w.Field.Chance(cell, presume); chance > leastChance {
			list = append(list, silent{w.Site, chance})
		}
	}
	for _, one := range list {
		copies, plainCopies := 0.0, 0.0
		for _, other := range list {
			if s.Likeness.Relate(one.site, other.site) {
				copies++
			}
			if s.Likeness.Share(one.site, other.site) {
				plainCopies++
			}
		}
		votes, atMost = votes+one.chance*one.chance/copies, atMost+one.chance*one.chance/plainCopies
	}
	return votes, atMost
}

// isAlongside reports whether a broadcast lies so close beside a ship that radars see, that they may well have one echo of both.
func isAlongside(g *scene.Group, vessels []state.Vessel, s *scene.Scene) bool {
	const gapM, reachM = 50, 300
	for h := range s.Around(&g.Point, g.Scale, reachM, reachM) {
		ship, other := &vessels[h].Hull, &s.Groups[h]
		if g.MMSI == 0 || other.MMSI == 0 || other.MMSI == g.MMSI || vessels[h].Sightings == 0 || ship.LengthM < state.ShipM || !ship.IsKnown() {
			continue
		}
		d := g.From(&other.Point, g.Scale)
		alongM, acrossM := float64(d.E*ship.East)+float64(d.N*ship.North), float64(d.E*ship.North)-float64(d.N*ship.East)
		if 2*(math.Abs(alongM)-gapM) < ship.LengthM && 2*(math.Abs(acrossM)-gapM) < ship.BeamM {
			return true
		}
	}
	return false
}
