package judge

import (
	"cmp"
	"slices"

	"coastpic/api"
	"coastpic/internal/tracking/extent"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/lookup"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
	"coastpic/internal/tracking/state"
	"coastpic/internal/tracking/tether"
)

// heedCalls takes a call for help from whichever site has it first, receiver or not, and from a transponder that sends no MMSI.
func heedCalls(i *state.Identity, g *scene.Group, s *scene.Scene, sites local.Sites) {
	if !g.MayBeCalling() {
		return
	}
	for _, k := range g.Members {
		if source := &s.Sources[k]; source.Calling && source.MMSI == cmp.Or(i.MMSI, scan.Nameless) && source.Standing == scene.Current {
			i.Status = sites.TrackOf(source).Report.Status
		}
	}
}

// noteStatusSite remembers whose word the vessel's status is, if one of a group's sources gives it.
func noteStatusSite(i *state.Identity, g *scene.Group, s *scene.Scene, sites local.Sites) {
	if !i.Status.Given {
		return
	}
	for _, k := range g.Members {
		if source := &s.Sources[k]; source.MMSI == i.MMSI && sites.TrackOf(source).Report.Status == i.Status {
			i.StatusFrom = source.Site + 1
			return
		}
	}
}

// dropBarredStatus forgets a status whose site no longer counts. A vessel that only radars hold would keep it for ever.
func dropBarredStatus(i *state.Identity, now *state.Moment) {
	if from := int(i.StatusFrom); from > 0 && (from > len(now.Sites) || now.Sites[from-1].Ignored) {
		i.Status, i.StatusFrom = api.Optional[uint8]{}, 0
	}
}

// Identify gives each vessel its MMSI, and what goes with it.
func Identify(vessels []state.Vessel, s *scene.Scene, sites local.Sites, now *state.Moment) {
	fixes := make([]*local.Track, len(vessels))
	s.EachGroup(func(g int) { fixes[g] = extent.NewestBroadcast(&s.Groups[g], sites) })
	for g := range vessels {
		if host := vessels[g].Host; host != scene.None && fixes[host] == nil {
			fixes[host] = fixes[g]
		}
		if host := vessels[g].Host; host != scene.None {
			borrowParticulars(&vessels[host].Identity, &s.Groups[g], s, sites)
			noteStatusSite(&vessels[host].Identity, &s.Groups[g], s, sites)
		}
	}
	dropOvertaken(fixes, vessels, s, now)
	offers := make([]offer, len(vessels))
	s.Each(func(g int) { offers[g] = offerOf(&vessels[g], fixes[g], &s.Groups[g], s, sites) })
	best := lookup.New[uint32](len(vessels))
	for g, o := range offers {
		if rival, known := best.Get(o.mmsi); o.mmsi != 0 && (!known || o.strength > offers[rival].strength) {
			best.Put(o.mmsi, g)
		}
	}
	s.EachGroup(func(g int) {
		v, o, group := &vessels[g], &offers[g], &s.Groups[g]
		dropBarredStatus(&v.Identity, now)
		switch rival, _ := best.Get(o.mmsi); {
		case o.mmsi == 0 && fixes[g] != nil:
			v.Identity = state.Identity{Particulars: fixes[g].Particulars}
		case o.mmsi == 0 && isOnlyViaAIS(group, s):
			v.Identity = state.Identity{}
		case o.mmsi == 0:
			v.Identity = state.Identity{Dark: true}
		case rival != g && o.yieldsTo(&offers[rival], group.From(&s.Groups[rival].Point, group.Scale)):
			v.Identity, v.EverShown = state.Identity{Dark: true}, false // so that it does not coast on as a dark vessel
		case fixes[g] != nil:
			hearFix(&v.Identity, fixes[g], group, s, now.TimeMs)
		case o.track != nil:
			takeIdentity(&v.Identity, o.track)
			v.HeardFromMs, v.HeardUntilMs, v.Dark, v.Overdue = 0, 0, false, false
		case group.Standing != scene.Ended:
			missBroadcast(&v.Identity, group, s, now.TimeMs-v.HeardUntilMs+scan.MovingBroadcastMs)
			v.Heading = api.Optional[float64]{}
		}
		if heedCalls(&v.Identity, group, s, sites); v.MMSI != 0 {
			noteStatusSite(&v.Identity, group, s, sites)
			borrowParticulars(&v.Identity, group, s, sites)
		}
	})
}

// isOnlyViaAIS reports whether a group has no other voice.
func isOnlyViaAIS(g *scene.Group, s *scene.Scene) bool {
	return g.Voices > 0 && !slices.ContainsFunc(g.Members, func(i int32) bool {
		return s.Sources[i].Standing <= g.Standing && !s.Sources[i].ViaAIS
	})
}

// dropOvertaken lets no fix give a new name to a vessel that radars see, if its transponder has since been heard on another
// that it can have sailed to. One receiver has then missed the newer fixes, and carried an old one on.
func dropOvertaken(fixes []*local.Track, vessels []state.Vessel, s *scene.Scene, now *state.Moment) {
	const laterMs = 3000
	namings := map[uint32]int{}
	for _, g := range state.Where(vessels, func(v *state.Vessel, g int32) bool {
		return fixes[g] != nil && fixes[g].Report.MMSI != v.MMSI && v.Sightings > 0
	}) {
		namings[fixes[g].Report.MMSI] = int(g)
	}
	isNamed := func(v *state.Vessel, _ int32) bool {
		_, named := namings[v.MMSI]
		return named
	}
	for _, h := range state.Where(vessels, isNamed) {
		if fixes[h] == nil || vessels[h].MMSI != fixes[h].Report.MMSI || vessels[h].Host != scene.None {
			continue
		}
		g := namings[vessels[h].MMSI]
		if fixes[g] == nil {
			continue
		}
		gapMs := fixes[h].SeenMs() - fixes[g].SeenMs()
		reachM := state.MixedUpM + tether.RunM(&s.Groups[h], gapMs)
		old := now.AsSent(fixes[g]) // a vague fix can be grouped with a vessel far from it
		if gapMs > laterMs && old.From(&s.Groups[h].Point, s.Groups[g].Scale).LengthM2() < reachM*reachM {
			fixes[g] = nil
		}
	}
}

// offer is a vessel's claim to an MMSI.
type offer struct {
	mmsi     uint32
	strength int
	track    *local.Track // that gives it, or nil if it is only remembered
}

// Each source with the MMSI adds 1 to an offer's strength, and each broadcast this much more.
const heardStrength = 100

// yieldsTo reports whether an offer is a mistake, given a stronger one so far away. If not, two vessels use one MMSI.
func (o *offer) yieldsTo(stronger *offer, apart gaussian.Vector) bool {
	if o.track == nil || apart.LengthM2() < state.MixedUpM*state.MixedUpM {
		return true
	}
	return o.strength < heardStrength && stronger.strength >= heardStrength
}

// offerOf returns the MMSI that a receiver gives a vessel; failing that, the one that it had for long enough before its
// broadcast stopped; and failing that, the one that another kind of site passes on.
func offerOf(v *state.Vessel, fix *local.Track, g *scene.Group, s *scene.Scene, sites local.Sites) (o offer) {
	switch {
	case g.Voices == 0, v.Host != scene.None:
		return o
	case fix != nil:
		o = offer{fix.Report.MMSI, heardStrength, fix}
	case g.Standing == scene.Ended, v.IsSteady():
		return offer{mmsi: v.MMSI}
	default:
		if o.track = passedOn(g, s, sites); o.track != nil {
			o.mmsi = o.track.Report.MMSI
		}
	}
	for _, i := range g.Members {
		if source := &s.Sources[i]; source.MMSI == o.mmsi && source.Standing != scene.Ended {
			o.strength++
			if source.Broadcast {
				o.strength += heardStrength
			}
		}
	}
	return o
}

// hearFix takes up a receiver's report.
func hearFix(i *state.Identity, fix *local.Track, g *scene.Group, s *scene.Scene, nowMs int64) {
	if fix.Report.MMSI != i.MMSI || i.HeardFromMs == 0 {
		i.HeardFromMs = min(fix.SeenMs(), nowMs)
	}
	takeIdentity(i, fix)
	i.HeardUntilMs = nowMs
	gapMs := fix.Report.BroadcastGapMs()
	if lateMs := nowMs - fix.MeasuredMs() - gapMs; lateMs > gapMs+scan.SecondMs {
		missBroadcast(i, g, s, lateMs)
	} else {
		i.Dark, i.Overdue = false, false
	}
}

// missBroadcast takes a vessel whose broadcast has been due for some time. It is known to be dark once a radar or a camera has measured it meanwhile.
func missBroadcast(i *state.Identity, g *scene.Group, s *scene.Scene, lateMs int64) {
	isSeen := slices.ContainsFunc(g.Members, func(k int32) bool {
		source := &s.Sources[k]
		return !source.Broadcast && !source.ViaAIS && source.Standing != scene.Ended && int64(source.SeenAgoMs) <= lateMs
	})
	i.Dark, i.Overdue = true, !isSeen && (i.Overdue || !i.Dark)
}

// borrowParticulars takes the particulars that any source with the vessel's MMSI gives, if it has none. They are sent
// only every six minutes, so the receiver with the newest fix may not have them yet.
func borrowParticulars(i *state.Identity, g *scene.Group, s *scene.Scene, sites local.Sites) {
	for _, k := range g.Members {
		if i.Particulars != nil {
			return
		}
		if source := &s.Sources[k]; source.MMSI == i.MMSI {
			i.Particulars = sites.TrackOf(source).Particulars
		}
	}
}

func takeIdentity(i *state.Identity, t *local.Track) {
	if t.Particulars != nil || t.Report.MMSI != i.MMSI {
		i.Particulars = t.Particulars
	}
	i.MMSI, i.Heading, i.Status = t.Report.MMSI, t.Report.HeadingDeg, t.Report.Status
}

// passedOn returns a local track with the MMSI that most of a group's sources give, or nil.
func passedOn(g *scene.Group, s *scene.Scene, sites local.Sites) *local.Track {
	if g.Passed == 0 {
		return nil
	}
	gives := func(source *scene.Source) bool { return source.MMSI != 0 && source.Standing != scene.Ended }
	var votes state.Tally
	for _, i := range g.Members {
		if gives(&s.Sources[i]) {
			votes.Add(int32(s.Sources[i].MMSI))
		}
	}
	for _, i := range g.Members {
		if source := &s.Sources[i]; gives(source) && int32(source.MMSI) == votes.Winner() {
			return sites.TrackOf(source)
		}
	}
	return nil
}

// FindConflicts marks the shown vessels that give the same MMSI as another.
func FindConflicts(vessels []state.Vessel) {
	first := lookup.New[uint32](len(vessels))
	for g := range vessels {
		v := &vessels[g]
		if v.Conflict = false; !v.Shown || v.Dark || v.MMSI == 0 {
			continue
		}
		if other, taken := first.Get(v.MMSI); taken {
			v.Conflict, vessels[other].Conflict = true, true
		} else {
			first.Put(v.MMSI, g)
		}
	}
}
