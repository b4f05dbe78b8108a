package alerts

import (
	"cmp"
	"slices"

	"coastpic/api"
)

// detectEntries raises an alert when a hull's centre is inside a zone. It lasts until the hull and
// its uncertainty are clear, so that a vessel on the boundary raises only one.
func detectEntries(s *scene) {
	for z := range s.zones {
		zone := &s.zones[z]
		if zone.Entry == api.EntryNone {
			continue
		}
		around := zone.ring.Bounds.Widened(widestMarginM)
		for i := range s.tracks {
			if t := &s.tracks[i]; around.Contains(t.Lat, t.Lon) && !zone.admits(t) {
				s.checkEntry(zone, i)
			}
		}
	}
}

const widestMarginM = 500

func (z *zone) admits(t *api.Track) bool {
	return broadcasts(t) && (z.Entry == api.EntryDark || slices.Contains(z.ExemptMMSI, t.MMSI))
}

func (s *scene) checkEntry(z *zone, i int) {
	t := &s.tracks[i]
	entry := subject{Kind: api.AlertZone, Tracks: [2]string{t.ID}, Place: z.ID}
	if s.conditions.raised(entry) {
		if !z.touches(t) {
			return
		}
	} else if s.isDoubtful(i) || !z.ring.Contains(t.Lat, t.Lon) {
		return
	}
	s.hold(entry, 0, s.position(i), func() api.Alert {
		alert := reason(api.Warning, "%s is inside %s, at %.0f knots.", s.vessels[i].name(), cmp.Or(z.Name, z.ID), speedOf(&t.State)/knotMps)
		alert.Zone = z.ID
		return alert
	})
}

// touches reports whether some of the hull may be inside.
func (z *zone) touches(t *api.Track) bool {
	marginM := min(float64(lengthM(t)/2)+float64(2*sigmaM(&t.State)), widestMarginM)
	return slices.ContainsFunc([]vector{{}, {1, 0}, {-1, 0}, {0, 1}, {0, -1}}, func(way vector) bool {
		p := positionOf(&t.State).moved(way.times(marginM))
		return z.ring.Contains(p.Lat, p.Lon)
	})
}
