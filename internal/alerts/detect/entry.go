package detect

import (
	"cmp"
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts/conditions"
	"coastpic/internal/alerts/fleet"
	"coastpic/internal/alerts/plane"
	"coastpic/internal/tracking/parallel"
)

// detectEntries raises an alert when a hull's centre is inside a zone, or has been since the last step. It lasts until
// the hull and its uncertainty are clear, so that a vessel on the boundary raises only one.
func detectEntries(s *scene) {
	inside, near := s.conditions.Entries(), s.nearZones()
	for z := range s.zones {
		zone := &s.zones[z]
		if zone.isIdle() {
			continue
		}
		known := inside[zone.ID]
		for _, n := range near {
			i, t := n.track, &s.Tracks[n.track]
			isNear := zone.around.Contains(n.Lat, n.Lon)
			if zone.hasRules() && (isNear || n.outOfAGap) {
				s.checkRules(zone, i)
			}
			if !isNear && (!n.outOfAGap || !s.mayHaveCrossedUnseen(zone, i)) || zone.admits(t) {
				continue
			}
			// Zones that all cover the coast hold millions of vessels between them, so no time goes on those that would find no room.
			if known[t.ID] || s.conditions.HasRoom(conditions.Subject{Kind: api.AlertZone, Place: zone.ID}, fleet.OnlySite(t)) {
				s.checkEntry(zone, i)
			} else {
				s.conditions.Overlook(api.AlertZone, s.position(i))
			}
		}
	}
	awake := s.Awake()
	parallel.Each(len(awake), 4*fleet.Batch, func(k int) {
		if i := awake[k]; !s.isUnplaced(i) {
			s.Vessels[i].LeaveWake(&s.Glances[i], s.TimeMs)
		}
	})
}

// nearZone is a track that may be in some zone, or have been.
type nearZone struct {
	plane.Point
	track     int
	outOfAGap bool
}

func (s *scene) nearZones() []nearZone {
	zones := slices.DeleteFunc(slices.Clone(s.zones), func(z zone) bool { return z.isIdle() })
	if len(zones) == 0 {
		return nil
	}
	return gather(len(s.Glances), func(found []nearZone, i int) []nearZone {
		_, outOfAGap := slices.BinarySearch(s.concerned[mayHaveCrossed], i)
		at, near := s.position(i), outOfAGap
		for z := 0; z < len(zones) && !near; z++ {
			near = zones[z].around.Contains(at.Lat, at.Lon)
		}
		if near {
			return append(found, nearZone{at, i, outOfAGap})
		}
		return found
	})
}

const widestMarginM = 500

// A vessel is taken to have kept a straight course between two steps that are up to this far apart.
const straightMs = 30_000

// isIdle reports whether a zone raises no alerts of its own.
func (z *zone) isIdle() bool { return z.Entry == api.EntryNone && !z.hasRules() }

func (z *zone) admits(t *api.Track) bool {
	return z.Entry == api.EntryNone || plane.Broadcasts(t) && (z.Entry == api.EntryDark || slices.Contains(z.ExemptMMSI, t.MMSI))
}

func (s *scene) checkEntry(z *zone, i int) {
	t := &s.Tracks[i]
	entry := conditions.Subject{Kind: api.AlertZone, Tracks: [2]string{t.ID}, Place: z.ID}
	what := "is inside"
	switch {
	case s.conditions.Raised(entry):
		if !z.touches(t) {
			return
		}
		if !z.ring.Contains(t.Lat, t.Lon) {
			what = "is at the edge of"
		}
	case s.isUnplaced(i):
		return
	case z.ring.Contains(t.Lat, t.Lon):
	case s.mayHaveCrossedUnseen(z, i):
		what = "was out of sight, and may have passed through"
	case s.hasJustCrossed(z, i):
		what = "has passed through"
	default:
		return
	}
	s.hold(entry, 0, s.position(i), func() api.Alert {
		alert := reason(api.Warning, "%s %s %s, at %.0f knots.", s.Vessels[i].Name(), what, cmp.Or(z.Name, z.ID), s.Glances[i].Speed/knotMps)
		alert.Zone = z.ID
		return alert
	})
}

func (s *scene) hasJustCrossed(z *zone, i int) bool {
	v := s.Vessels[i]
	return s.TimeMs-v.WakeMs <= straightMs && s.hasCrossed(z, i, max(s.Glances[i].Speed, v.Plot.SpeedMps))
}

// mayHaveCrossedUnseen is hasCrossed, after a gap such as an outage. The vessel may have stopped since.
func (s *scene) mayHaveCrossedUnseen(z *zone, i int) bool {
	return s.isOutOfAGap(i) && s.hasCrossed(z, i, plane.FastestMps/2.0)
}

// isOutOfAGap reports whether a vessel has long gone unjudged, or has a new fix long after its last.
func (s *scene) isOutOfAGap(i int) bool {
	v := s.Vessels[i]
	gapMs := s.TimeMs - v.WakeMs
	isLong := gapMs > straightMs || len(s.zones) > 0 && v.SeenMs-v.Plot.SeenMs > fleet.FreshMs
	return isLong && gapMs <= fleet.UnseenCourseMs && !s.isUnplaced(i)
}

// hasCrossed reports whether a vessel that is outside a zone has sailed through it, at about some speed. A track that jumps has not.
// Between fixes the way is predicted, so that an alert comes in time. Each new fix is judged from the last, whatever was predicted.
func (s *scene) hasCrossed(z *zone, i int, speedMps float64) bool {
	const slackM = 20
	t, v := &s.Tracks[i], s.Vessels[i]
	from, to := v.Wake, s.position(i)
	if v.HasNewFix() {
		from = v.Plot.At
	}
	// A neighbour's wake may come late, and the vessel have turned since it came out of its gap.
	if v.WakeMs == v.ToldWakeMs && s.TimeMs-v.FirstSeenMs > straightMs && v.Jump.TimeMs == 0 {
		to = v.Origin
	}
	if !z.isCrossed(from, to) || from != v.Wake && z.isCrossed(from, v.Wake) { // the prediction has raised that one
		return false
	}
	if v.WakeMs > v.BornMs && z.ring.Contains(v.Wake.Lat, v.Wake.Lon) { // it was judged there, as a new track may not have been
		return false
	}
	runM := float64(2 * speedMps * plane.SecondsOf(s.TimeMs-min(v.Plot.SeenMs, v.WakeMs)))
	return from.DistanceM(to) <= runM+slackM+float64(3*plane.SigmaM(&t.State))
}

func (z *zone) isCrossed(from, to plane.Point) bool {
	return z.ring.Crosses(from.Lat, from.Lon, to.Lat, to.Lon)
}

// touches reports whether some of the hull may be inside.
func (z *zone) touches(t *api.Track) bool {
	return z.ring.Contains(t.Lat, t.Lon) || slices.ContainsFunc(extremesOf(t), func(p plane.Point) bool { return z.ring.Contains(p.Lat, p.Lon) })
}

// extremesOf returns how far a hull may reach to the east, west, north and south.
func extremesOf(t *api.Track) []plane.Point {
	at, m := plane.PositionOf(&t.State), min(float64(plane.LengthM(t)/2)+float64(2*plane.SigmaM(&t.State)), widestMarginM)
	return []plane.Point{at.Moved(plane.Vector{East: m, North: 0}), at.Moved(plane.Vector{East: -m, North: 0}), at.Moved(plane.Vector{East: 0, North: m}), at.Moved(plane.Vector{East: 0, North: -m})}
}
