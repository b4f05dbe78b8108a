package tracking

import (
	"cmp"
	"math"
	"slices"

	"coastpic/internal/coast"
	"coastpic/internal/tracking/associate"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
)

// vessel is what the step decides about one group.
type vessel struct {
	TrackMemory
	named    bool
	founded  bool // its name is new
	coasting bool
	dead     bool
	newestMs int64
	clutter  float64
	dispute
	// existence is the fused probability that it is there.
	existence float64
	anchor    int32 // its sharpest source
}

const (
	maxFormerIDs = 4
	// A label that turns up this many times further off than is plausible has been reused.
	wanderedOffset = 30
	// Former ids are listed for this long, for consoles that skipped the second of the change.
	formerIDsMs = 30_000
)

// claim is a group's case for the name of a track of the last final second.
type claim struct {
	track, group int32
	strength     float64 // the sources that they have in common
	offset       float64 // how far the group is from where the track was heading, as a share of what is plausible
}

// name gives each group a name. Association is free to regroup, so names are settled afterwards: a
// track's name goes to the group that has most of its sources, or failing that to one where it should be.
func (s *step) name() {
	claims := s.claimsBySources()
	// The oldest name is offered first, so that it survives a merge; each goes to its strongest claim.
	inherited := make([]bool, len(s.before.Tracks))
	s.grant(claims, inherited)
	for _, c := range claims {
		if former := &s.before.Tracks[c.track]; former.Confirmed && s.vessels[c.group].named && !inherited[c.track] {
			s.vessels[c.group].addFormer(former.ID, s.TimeMs)
		}
	}
	s.grant(s.claimsByPlace(inherited), inherited)
	taken := map[ID]bool{}
	for g := range s.vessels {
		if v := &s.vessels[g]; !v.named && len(s.scene.Groups[g].Members) > 0 {
			s.found(v, s.scene.Groups[g].Members, taken)
		}
	}
}

func (s *step) claimsBySources() []claim {
	claims := make([]claim, 0, len(s.vessels))
	for g := range s.scene.Groups {
		first := len(claims)
		for _, i := range s.scene.Groups[g].Members {
			track := s.sources[i].track
			if track == associate.None {
				continue
			}
			at := slices.IndexFunc(claims[first:], func(c claim) bool { return c.track == track })
			if at < 0 {
				at = len(claims) - first
				claims = append(claims, claim{track: track, group: int32(g), offset: s.offset(track, int32(g))})
			}
			claims[first+at].strength++
		}
	}
	// One label that leaps away has been swapped or reused, and does not take the name with it. Nor do
	// several that leap far: others may have leapt into the next region, which remembers the name too.
	return slices.DeleteFunc(claims, func(c claim) bool {
		return c.offset > 1 && (c.strength < 2 || leapt(&s.before.Tracks[c.track].Point, &s.scene.Groups[c.group].Point))
	})
}

// leapt reports whether two places are further apart than a vessel goes while a second is open. It is
// half the margin, so any two places that are not so far from a third are heard by both their regions.
func leapt(from, to *gaussian.Point) bool {
	d := to.From(from, geo.ScaleAt(from.Lat))
	return d.LengthM2() > 1000*1000
}

func (s *step) claimsByPlace(inherited []bool) []claim {
	var claims []claim
	for track := range s.before.Tracks {
		former := &s.before.Tracks[track]
		if inherited[track] || !former.Confirmed {
			continue
		}
		heading, reachM := s.heading(former)
		for g := range s.scene.Around(&heading, geo.ScaleAt(heading.Lat), reachM) {
			if offset := s.offset(int32(track), g); !s.vessels[g].named && offset <= 1 {
				claims = append(claims, claim{track: int32(track), group: g, offset: offset})
			}
		}
	}
	return claims
}

// heading returns where a remembered track should be now, and how far from there it can plausibly be.
func (s *step) heading(former *TrackMemory) (p gaussian.Point, reachM float64) {
	const sigmas, vesselM, hardestTurn = 4, 20, 1.0 // the turn is in m/s²
	seconds := float64(s.TimeMs-s.before.TimeMs) / 1000
	p = former.Point
	p.Advance(seconds, geo.ScaleAt(p.Lat))
	return p, vesselM + float64(sigmas*(former.SigmaM+float64(former.SigmaSpeed*seconds))) + float64(hardestTurn*seconds*seconds/2)
}

func (s *step) offset(track, g int32) float64 {
	heading, reachM := s.heading(&s.before.Tracks[track])
	group := &s.scene.Groups[g]
	d := group.From(&heading, group.Scale)
	return math.Sqrt(d.LengthM2()) / (reachM + float64(2*group.Cov.SigmaM()))
}

// grant hands over names, the strongest claims first.
func (s *step) grant(claims []claim, inherited []bool) {
	rivals := make([]int32, len(s.before.Tracks)+len(s.vessels))
	byTrack, byGroup := rivals[:len(s.before.Tracks)], rivals[len(s.before.Tracks):]
	for _, c := range claims {
		byTrack[c.track]++
		byGroup[c.group]++
	}
	give := func(c claim) {
		if v := &s.vessels[c.group]; !v.named && !inherited[c.track] {
			v.TrackMemory, v.named, inherited[c.track] = s.before.Tracks[c.track], true, true
			if s.TimeMs-v.RenamedMs > formerIDsMs {
				v.Was = nil
			}
		}
	}
	var contested []claim
	for _, c := range claims {
		if byTrack[c.track] == 1 && byGroup[c.group] == 1 {
			give(c)
		} else {
			contested = append(contested, c)
		}
	}
	slices.SortFunc(contested, func(a, b claim) int {
		return cmp.Or(cmp.Compare(s.merit(b), s.merit(a)), int(a.track-b.track), int(a.group-b.group))
	})
	for _, c := range contested {
		give(c)
	}
}

// merit ranks a contested claim. A name that operators have known for a while counts for more than a
// young one, so that it survives a merge.
func (s *step) merit(c claim) float64 {
	const knownMs = 20_000
	former := &s.before.Tracks[c.track]
	standing := 0.5
	if former.Confirmed {
		standing = 1 + float64(2*min(1, float64(s.before.TimeMs-former.BornMs)/knownMs))
	}
	if c.offset > 1 {
		standing /= 4
	}
	return float64(standing*(c.strength+1)) - min(c.offset, 1)
}

// found names a new vessel after one of the labels of its first second, so that the pictures before
// and after that second is final agree.
func (s *step) found(v *vessel, members []int32, taken map[ID]bool) {
	founder := slices.MinFunc(members, func(i, j int32) int {
		return cmp.Or(cmp.Compare(s.labelOf(s.sources[i]).firstSecond(), s.labelOf(s.sources[j]).firstSecond()), s.vagueness(i)-s.vagueness(j))
	})
	label, place := s.labelOf(s.sources[founder]), s.sources[founder].Site
	v.Name = Name{ID: newID(s.site(place).ID, label), BornMs: label.SinceMs}
	origin, known := s.origin(founder)
	reused := known && leapt(&origin, &s.sources[founder].Point)
	if reused {
		v.ID = hashID("", uint64(v.ID))
	} else if label.Group == associate.None && label.Report.MMSI != 0 {
		if id := broadcastID(label); !taken[id] {
			v.ID, taken[id] = id, true
		}
	}
	v.named, v.founded, v.Lone, v.Unproven = true, true, true, true
	if label.Group != associate.None {
		v.BornMs = s.before.TimeMs
		if parent := &s.before.Tracks[label.Group]; parent.Confirmed && !reused {
			v.addFormer(parent.ID, s.TimeMs)
			v.Wanderer = !parent.Lone && s.offset(label.Group, s.sources[founder].Group) < wanderedOffset
		}
	}
}

// origin returns where a source's label was at the last final second, or else where it first appeared.
func (s *step) origin(i int32) (p gaussian.Point, found bool) {
	label, site := s.labelOf(s.sources[i]), s.sites[s.sources[i].Site].Site
	if label.Group != associate.None {
		return s.before.Tracks[label.Group].Point, true
	}
	first, found := find(s.before, s.Batches, site, label.text(), label.SinceMs)
	return gaussian.Point{Lat: first.Lat, Lon: geo.WrapLon(first.Lon - s.meridian)}, found
}

// vagueness ranks sources by how easily their kind is taken for the wrong vessel.
func (s *step) vagueness(i int32) int {
	switch source := s.sources[i]; {
	case source.MMSI != 0:
		return 0
	case s.site(source.Site).Kind == coast.Radar:
		return 1
	}
	return 2
}

func (t *TrackMemory) addFormer(id ID, nowMs int64) {
	if !slices.Contains(t.Was, id) {
		t.Was = append(slices.Clone(t.Was[max(0, len(t.Was)+1-maxFormerIDs):]), id)
	}
	t.RenamedMs = nowMs
}
