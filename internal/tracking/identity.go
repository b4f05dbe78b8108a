package tracking

import (
	"math"
	"slices"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking/associate"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
)

// A vessel that broadcasts a false position becomes two groups: a broadcast that no radar sees, and a
// dark track that moves just like it. Where it is clear which dark track that is, the broadcast is
// listed with it, at no weight. Where it is not, the broadcast is shown with an ellipse that reaches
// all the dark tracks that it could be. Both are flagged as disputed.

// Identity is what is remembered about a vessel's broadcasts.
type Identity struct {
	MMSI uint32 // the last that it had
	// For a broadcast that no radar sees: the dark track that moves most like it, since when it has kept station, and where.
	Shadow        ID
	ShadowSinceMs int64
	ShadowM       [2]float64
	// When it was last found to be in doubt, and by how much. One second in which its shadow turns, or
	// clutter passes by, does not clear it.
	DoubtedMs int64
	DoubtedM2 float64
}

// dispute is what the step makes of a contradicted broadcast.
type dispute struct {
	disowned []int32 // sources that this vessel is taken to send, from a place where it is not
	disguise bool    // it is those sources, and another vessel lists them
	doubtM2  float64 // the variance to add to a broadcast that may come from somewhere else
}

const (
	spoofReachM = 2500
	// A dark track is taken for the sender once it has kept station with the broadcast's reports for this long; or for the
	// second, if others move like it too. A mistake hides an honest vessel that land keeps from the radars, and in a lane many go alike.
	shadowMs, rivalledShadowMs, stationM = 20_000, 70_000, 25
	// A doubt stands this long, unless two radars see the vessel.
	doubtMs = 25_000
	// Radars are expected to see a vessel within this share of their nominal range.
	surelyInRange = 0.85
)

// checkBroadcasts holds each broadcast that has no radar's support against the dark tracks near it.
func (s *step) checkBroadcasts() {
	var unseen []int32
	silenced := map[uint32]int32{} // dark tracks, by the MMSI that they had
	for g := range s.vessels {
		v, group := &s.vessels[g], &s.scene.Groups[g]
		switch {
		case v.dead || !v.Confirmed:
		case group.MMSI == 0 && v.MMSI != 0 && !v.coasting:
			silenced[v.MMSI] = int32(g)
		case group.MMSI != 0 && !slices.ContainsFunc(group.Members, s.bearsOut):
			unseen = append(unseen, int32(g))
		case group.MMSI != 0 && s.TimeMs-v.DoubtedMs < doubtMs && s.witnesses(int32(g), &group.Point) < 2:
			v.doubtM2 = v.DoubtedM2
		default:
			v.Identity = Identity{MMSI: group.MMSI}
		}
	}
	for _, g := range unseen {
		v, group := &s.vessels[g], &s.scene.Groups[g]
		v.MMSI = group.MMSI
		sender, found := silenced[group.MMSI]
		if found && s.hasLeftStation(sender, g) {
			s.vessels[sender].MMSI, v.Shadow, v.ShadowSinceMs, found = 0, 0, 0, false
		}
		if !found || v.Shadow != s.vessels[sender].ID && !s.couldSend(sender, g) {
			sender, found = s.findShadow(g, s.isMasked(g, unseen))
		}
		s.holdDoubt(v)
		if found {
			s.pin(g, sender)
		}
	}
}

// pin lists a broadcast with the vessel that sends it. If that is another region's to show, which may not think
// so, the broadcast stays in the picture, with an ellipse that reaches the sender.
func (s *step) pin(g, sender int32) {
	v, host, group := &s.vessels[g], &s.vessels[sender], &s.scene.Groups[g]
	if host.MMSI = group.MMSI; v.Shadow != host.ID {
		v.Shadow, v.ShadowSinceMs = host.ID, 0 // it was that vessel's own broadcast, and need keep no station
	}
	v.DoubtedMs, v.DoubtedM2 = s.TimeMs, reachM2(s.scene.Groups[sender].From(&group.Point, group.Scale))
	if v.Shown && !host.Shown {
		v.doubtM2 = max(v.doubtM2, v.DoubtedM2)
		return
	}
	host.disowned = append(host.disowned, group.Members...)
	v.Shown, v.disguise = false, true
}

// hasLeftStation reports whether a dark track that was taken for the sender only because it kept station no longer does.
func (s *step) hasLeftStation(sender, g int32) bool {
	const slackM, sigmas = 10, 2
	v, group, dark := &s.vessels[g], &s.scene.Groups[g], &s.scene.Groups[sender]
	return v.Shadow == s.vessels[sender].ID && v.ShadowSinceMs != 0 &&
		v.offStationM(dark.From(&group.Point, group.Scale)) > slackM+float64(sigmas*(group.Cov.SigmaM()+dark.Cov.SigmaM()))
}

func (i *Identity) offStationM(offset gaussian.Vector) float64 {
	return math.Sqrt(offset.Plus(-1, gaussian.Vector{E: i.ShadowM[0], N: i.ShadowM[1]}).LengthM2())
}

// couldSend reports whether a dark track that once had a broadcast's MMSI could be sending it from elsewhere.
func (s *step) couldSend(sender, g int32) bool {
	group, dark := &s.scene.Groups[g], &s.scene.Groups[sender]
	if s.vessels[g].coasting && leapt(&group.Point, &dark.Point) {
		return false
	}
	return s.movesLike(group, dark) || s.witnesses(sender, &group.Point) >= 2
}

// holdDoubt remembers a doubt that has just been raised, or renews a recent one.
func (s *step) holdDoubt(v *vessel) {
	if v.doubtM2 > 0 {
		v.DoubtedMs, v.DoubtedM2 = s.TimeMs, v.doubtM2
	} else if s.TimeMs-v.DoubtedMs < doubtMs {
		v.doubtM2 = v.DoubtedM2
	}
}

// reachM2 is the variance of an ellipse that reaches an offset.
func reachM2(offset gaussian.Vector) float64 {
	const sigmas = 2.5
	return offset.LengthM2() / (sigmas * sigmas)
}

// isMasked reports whether a broadcast lies still beside another that is unseen too, as where land hides a harbour.
func (s *step) isMasked(g int32, unseen []int32) bool {
	const nearM = 400
	group := &s.scene.Groups[g]
	if group.Speed2() > mooredSpeed2 {
		return false
	}
	for other := range s.scene.Around(&group.Point, group.Scale, nearM) {
		if _, found := slices.BinarySearch(unseen, other); found && other != g {
			return true
		}
	}
	return false
}

// isSighting reports whether a source rests on a sensor's own view of the vessel.
func (s *step) isSighting(i int32) bool {
	source := s.sources[i]
	return source.Current && !source.Stray && source.MMSI == 0 && !source.Broadcast
}

// bearsOut reports whether a source is evidence that a broadcast is true. One that has had to be
// inflated many times over would fit almost anything.
func (s *step) bearsOut(i int32) bool {
	const mostInflation = 10
	return s.isSighting(i) && s.sources[i].inflation < mostInflation
}

func (s *step) movesLike(a, b *associate.Group) bool {
	const gate, slackSpeed2 = 9, 0.05
	variance := float64((a.Cov[gaussian.UU] + a.Cov[gaussian.VV] + b.Cov[gaussian.UU] + b.Cov[gaussian.VV]) / 2)
	return relativeSpeed2(a, b) < gate*(variance+slackSpeed2)
}

func relativeSpeed2(a, b *associate.Group) float64 {
	return gaussian.Vector{E: a.Ve - b.Ve, N: a.Vn - b.Vn}.LengthM2()
}

// witnesses counts, up to two, the separate radars that see a group and should also see a place.
func (s *step) witnesses(g int32, place *gaussian.Point) int {
	first := int32(associate.None)
	for _, i := range s.scene.Groups[g].Members {
		source := s.sources[i]
		site := s.site(source.Site)
		d := place.From(&gaussian.Point{Lat: site.Lat, Lon: geo.WrapLon(site.Lon - s.meridian)}, source.Scale)
		if site.Kind != coast.Radar || !s.isSighting(i) || math.Sqrt(d.LengthM2()) > surelyInRange*site.RangeM {
			continue
		}
		if first == associate.None {
			first = source.Site
		} else if !s.scene.SitesShare(first, source.Site) {
			return 2
		}
	}
	if first == associate.None {
		return 0
	}
	return 1
}

// findShadow looks for dark tracks that could be sending a broadcast, and returns one if it is sure.
// One radar's word is enough for a doubt, unless the broadcast lies still as so many others do.
func (s *step) findShadow(g int32, masked bool) (sender int32, sure bool) {
	v, group := &s.vessels[g], &s.scene.Groups[g]
	if v.coasting && v.Shadow == 0 {
		return 0, false // an old broadcast is not where radars look for it, and moves like anything
	}
	candidates, witnesses, moored := 0, 0, group.Speed2() < mooredSpeed2
	offset, leastSpeed2 := gaussian.Vector{}, math.Inf(1)
	for other := range s.scene.Around(&group.Point, group.Scale, spoofReachM) {
		dark, o := &s.scene.Groups[other], &s.vessels[other]
		named := dark.MMSI == group.MMSI
		if other == g || !named && (masked || dark.MMSI != 0) || o.dead || !o.Confirmed || !s.movesLike(group, dark) {
			continue
		}
		if seenBy := s.witnesses(other, &group.Point); seenBy == 2 || seenBy == 1 && (named || !moored) {
			d, speed2 := dark.From(&group.Point, group.Scale), relativeSpeed2(group, dark)
			if o.ID == v.Shadow && v.offStationM(d) < stationM {
				speed2 = -1
			}
			if speed2 < leastSpeed2 {
				sender, offset, witnesses, leastSpeed2 = other, d, seenBy, speed2
			}
			v.doubtM2 = max(v.doubtM2, reachM2(d))
			candidates++
		}
	}
	if witnesses < 2 || moored {
		return sender, false
	}
	if leastSpeed2 >= 0 || v.ShadowSinceMs == 0 {
		v.Shadow, v.ShadowSinceMs, v.ShadowM = s.vessels[sender].ID, s.TimeMs, [2]float64{offset.E, offset.N}
	}
	keptMs := v.newestMs - v.ShadowSinceMs
	return sender, keptMs >= rivalledShadowMs || keptMs >= shadowMs && candidates == 1
}

// flagConflicts marks the tracks whose MMSI another vessel has too, here or in another region. They
// are beside their groups.
func (s *step) flagConflicts(tracks []api.Track, groups []int32) {
	type holders struct {
		first    int32
		conflict bool
	}
	byMMSI := make(map[uint32]holders, len(tracks))
	for g := range s.vessels {
		if mmsi := s.broadcastMMSI(g); mmsi != 0 {
			known, found := byMMSI[mmsi]
			if !found {
				known.first = int32(g)
			}
			// Between close neighbours it is far more often a relay that has mixed them up.
			const neighbourM2 = 150 * 150
			d := s.scene.Groups[g].From(&s.scene.Groups[known.first].Point, s.scene.Groups[g].Scale)
			known.conflict = known.conflict || d.LengthM2() > neighbourM2
			byMMSI[mmsi] = known
		}
	}
	for k, g := range groups {
		if byMMSI[s.scene.Groups[g].MMSI].conflict {
			tracks[k].Flags |= api.MMSIConflict
		}
	}
}

// broadcastMMSI returns the MMSI that a vessel in the picture is being heard to send, or 0. One that
// is only repeated by a few of its radars is hearsay.
func (s *step) broadcastMMSI(g int) uint32 {
	v, group := &s.vessels[g], &s.scene.Groups[g]
	if group.MMSI == 0 || v.dead || !v.Confirmed || group.Eclipsed {
		return 0
	}
	lead := 0
	for _, i := range group.Members {
		switch source := s.sources[i]; {
		case !source.Current || source.Stray:
		case source.MMSI != group.MMSI:
			lead--
		case source.Broadcast:
			return group.MMSI
		default:
			lead++
		}
	}
	if lead > 0 {
		return group.MMSI
	}
	return 0
}
