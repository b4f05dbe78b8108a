package tracking

import (
	"cmp"
	"math"
	"slices"

	"coastpic/internal/tracking/associate"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
)

// Handover tells a region the names of the vessels that a neighbour shows in its margin. It takes
// effect well after the final second that it comes from, which leaves time to log it.
type Handover struct {
	From, To int // regions
	TimeMs   int64
	Tracks   []HandedTrack
	Courses  []Course `json:",omitempty"`
	// MMSIs are those of the vessels that it shows and the other region cannot hear.
	MMSIs []uint32 `json:",omitempty"`
	// Reports are only for a region that is splitting from the sender.
	Reports []HandedReport `json:",omitempty"`
}

// HandedTrack is a name, and labels by which the other region can recognise its vessel.
type HandedTrack struct {
	Name
	Labels []SiteLabel
	// Where it should be when the handover takes effect.
	Lat, Lon float64
}

// SiteLabel is one site's track.
type SiteLabel struct {
	Site int
	Key  Key
}

const (
	handoverEveryMs = 3000
	handoverDelayMs = 10_000
	handedLabels    = 3
	// MMSIs go to this many regions on each side along the coast.
	// The bound keeps a region's work the same however long the coast is.
	mmsisEveryMs, mmsiRegions = 2 * handoverEveryMs, 16
)

// handovers lists, for each region near this one, the vessels shown here that it can hear, and now and
// then the MMSIs of those that it cannot.
func (s *step) handovers() (handovers []*Handover) {
	if s.TimeMs%handoverEveryMs != 0 {
		return nil
	}
	mmsis, nearSeam := make([]uint32, len(s.vessels)), make([]bool, len(s.vessels))
	for g := range s.vessels {
		if v := &s.vessels[g]; !v.dead && v.Shown {
			mmsis[g], nearSeam[g] = s.broadcastMMSI(g), s.layCourse(g)
		}
	}
	for to := range s.Layout.Regions {
		apart := s.Layout.Regions[to].Place - s.Layout.Regions[s.Region].Place
		tellMMSIs := s.TimeMs%mmsisEveryMs == 0 && max(apart, -apart) <= mmsiRegions
		if to == s.Region || !tellMMSIs && !slices.Contains(s.Layout.Regions[s.Region].Neighbours(), to) {
			continue
		}
		h := &Handover{From: s.Region, To: to, TimeMs: s.TimeMs + handoverDelayMs, Reports: s.unheardBy(to)}
		for g := range s.vessels {
			v := &s.vessels[g]
			if v.dead || !v.Shown {
				continue
			}
			if anchor := s.labelOf(s.sources[v.anchor]).Report; s.Layout.Regions[to].Hears(anchor.Lat, anchor.Lon) {
				if h.Tracks = append(h.Tracks, s.handed(g)); nearSeam[g] {
					h.Courses = append(h.Courses, v.Course)
				}
			} else if tellMMSIs && mmsis[g] != 0 {
				h.MMSIs = append(h.MMSIs, mmsis[g])
			}
		}
		if len(h.Tracks)+len(h.MMSIs)+len(h.Reports) > 0 {
			handovers = append(handovers, h)
		}
	}
	return handovers
}

func (s *step) handed(g int) HandedTrack {
	group := &s.scene.Groups[g]
	p := group.Point
	p.Advance(handoverDelayMs/1000, group.Scale)
	// Five decimals are a metre, and keep the record short.
	return HandedTrack{Name: s.vessels[g].Name, Labels: s.sharpestLabels(g), Lat: rounded(p.Lat, 1e5), Lon: rounded(geo.WrapLon(p.Lon+s.meridian), 1e5)}
}

// couldBe reports whether a group is near enough to be a handed vessel, which may have gone on or
// turned since. A label alone is not enough: it may have been given to another vessel by now.
func (s *step) couldBe(g int32, handed *HandedTrack, effectMs int64) bool {
	const reachM, hardestTurn = 150, 1.0 // the turn is in m/s²
	group, seconds := &s.scene.Groups[g], float64(s.TimeMs-effectMs)/1000
	then := group.Point
	then.Advance(-seconds, group.Scale)
	d := then.From(&gaussian.Point{Lat: handed.Lat, Lon: geo.WrapLon(handed.Lon - s.meridian)}, group.Scale)
	unknownS := seconds + handoverDelayMs/1000
	return math.Sqrt(d.LengthM2()) < reachM+float64(hardestTurn*unknownS*unknownS/2)+float64(3*group.Cov.SigmaM())
}

func (s *step) sharpestLabels(g int) []SiteLabel {
	members := slices.DeleteFunc(slices.Clone(s.scene.Groups[g].Members), func(i int32) bool {
		return s.sources[i].Stray || !s.counts(&s.vessels[g], i)
	})
	slices.SortStableFunc(members, func(i, j int32) int {
		return cmp.Compare(s.sources[i].Cov.PositionDet(), s.sources[j].Cov.PositionDet())
	})
	var labels []SiteLabel
	for _, i := range members[:min(len(members), handedLabels)] {
		labels = append(labels, s.siteLabel(i))
	}
	return labels
}

func (s *step) siteLabel(i int32) SiteLabel {
	return SiteLabel{s.sites[s.sources[i].Site].Site, s.sources[i].key}
}

// adopt gives vessels the names that neighbours have handed over. A vessel that this region already
// shows keeps its own name, unless the other is older.
func (s *step) adopt() {
	if len(s.Handovers) == 0 {
		return
	}
	bearers := s.bearers()
	inOrder := func(a, b *Handover) int { return cmp.Or(cmp.Compare(a.TimeMs, b.TimeMs), a.From-b.From) }
	for _, h := range slices.SortedFunc(slices.Values(s.Handovers), inOrder) {
		for _, handed := range h.Tracks {
			g := s.recognise(handed.Labels)
			if g == associate.None || !s.couldBe(g, &handed, h.TimeMs) {
				continue
			}
			v, bearer := &s.vessels[g], bearers[handed.ID]
			if bearer == v || bearer != nil && s.keepsName(bearer, handed.Labels) || v.Shown && !handed.olderThan(v.Name) {
				continue
			}
			if v.Shown {
				v.addFormer(v.ID, s.TimeMs)
			}
			if delete(bearers, v.ID); bearer != nil {
				bearer.Name, bearers[v.ID] = v.Name, bearer
			}
			v.Name, v.Confirmed, bearers[handed.ID] = handed.Name, true, v
		}
	}
}

func (s *step) bearers() map[ID]*vessel {
	bearers := make(map[ID]*vessel, len(s.vessels))
	for g := range s.vessels {
		if v := &s.vessels[g]; v.named {
			bearers[v.ID] = v
		}
	}
	return bearers
}

// keepsName reports whether a vessel keeps its name though the handed labels are mostly another's. A
// handover is many seconds old, and they may have gone over to one that was passing. A single label proves nothing.
func (s *step) keepsName(v *vessel, labels []SiteLabel) bool {
	return v.Shown || len(labels) == 1 || slices.ContainsFunc(labels, func(label SiteLabel) bool {
		g := s.recognise([]SiteLabel{label})
		return g != associate.None && &s.vessels[g] == v
	})
}

// recognise returns the group that holds most of those labels that are known here, or None.
func (s *step) recognise(labels []SiteLabel) int32 {
	groups := make([]int32, 0, handedLabels)
	for _, label := range labels {
		if place, at, found := findLabel(s.sites, label); found {
			groups = append(groups, s.sources[int(s.scene.Sites[place].First)+at].Group)
		}
	}
	slices.Sort(groups)
	for k := 0; k+len(groups)/2 < len(groups); k++ {
		if groups[k] == groups[k+len(groups)/2] {
			return groups[k]
		}
	}
	return associate.None
}
