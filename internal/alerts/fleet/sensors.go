package fleet

import (
	"iter"
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts/plane"
	"coastpic/internal/coast"
)

const (
	// SilentMs without a scan is more than any lateness that is accepted, and a turn of an antenna.
	SilentMs = 15_000
	// CurrentMs is the age up to which a source shows that its site still holds the vessel.
	CurrentMs = 12_000
	// bearings is how many directions a site's waters are sampled in.
	bearings = 8
	// mostMasts that sight one vessel are counted.
	mostMasts = 8
	// A receiver that holds this many vessels without an MMSI has them from other sites. Fewer may be the tracker's mix-ups.
	relaysFrom = 4
	// usefulRange is the share of its range within which a site seldom loses a vessel.
	usefulRange = 0.9
)

// Sensor is what the watch remembers of a site.
type Sensor struct {
	HeardMs   int64
	AwaitedMs int64 // since when the watch has expected its scans
	WorkingMs int64 // since when it has worked without a break; 0 while it does not
	BrokeMs   int64 // when it was last heard before its last break, or run of breaks
	RelayedMs int64 // when it, a receiver, last passed on other sites' tracks
	Waters    Waters
}

// Waters is the way to the furthest vessel that a site has held in each direction. Nothing else tells sea from land.
type Waters [bearings]plane.Vector

// FarWaters are some of a site's waters in which the sector fuses no tracks, since they lie far within another.
type FarWaters struct {
	Site   int // its place
	Waters Waters
}

// Learn takes a site's report, if that is within its range and likely to be of a vessel.
func (w *Waters) Learn(site *coast.Site, r *api.Report) {
	if way := (plane.Point{Lat: site.Lat, Lon: site.Lon}).To(plane.PositionOf(&r.State)); way.Length() < site.RangeM && r.Existence >= LeastExistence {
		w.learn(way)
	}
}

// Sensors are the sites in one step.
type Sensors struct {
	timeMs  int64
	Sites   []Site
	All     []Sensor
	Places  map[string]int32
	unnamed []int        // by site: the vessels without an MMSI that it holds
	Orphans func() []int // by site: the vessels that other sites let go of too, as it broke
}

// WatchSensors brings what is remembered of each site up to a second.
func WatchSensors(before []Sensor, second Second) *Sensors {
	s := &Sensors{timeMs: second.TimeMs, Sites: second.Sites, Places: make(map[string]int32, len(second.Sites))}
	s.All = make([]Sensor, len(second.Sites))
	s.unnamed = make([]int, len(second.Sites))
	s.Orphans = func() []int { return make([]int, len(s.Sites)) } // until the vessels are settled
	copy(s.All, before)
	for _, far := range second.FarWaters {
		for _, way := range far.Waters {
			s.All[far.Site].Waters.learn(way)
		}
	}
	for i, site := range second.Sites {
		s.Places[site.ID] = int32(i)
		if !site.Hung {
			s.All[i].HeardMs = max(s.All[i].HeardMs, site.HeardMs)
		}
		if s.All[i].AwaitedMs == 0 || site.Guest || site.Excluded {
			s.All[i].AwaitedMs = second.TimeMs
		}
		switch {
		case site.Excluded, site.Hung, second.TimeMs-s.All[i].HeardMs > SilentMs:
			s.All[i].stop()
		case s.All[i].WorkingMs == 0:
			s.All[i].WorkingMs = second.TimeMs
		}
	}
	return s
}

func (s *Sensor) stop() {
	if s.WorkingMs != 0 && (s.BrokeMs == 0 || s.HeardMs-s.WorkingMs > OverdueMs) {
		s.BrokeMs = s.HeardMs
	}
	s.WorkingMs = 0
}

// IsReceiver reports whether the site with some id is an AIS receiver.
func (s *Sensors) IsReceiver(id string) bool {
	place, known := s.Places[id]
	return known && s.Sites[place].Kind == coast.AIS
}

// IsExcluded reports whether an administrator has removed or quarantined it.
func (s *Sensors) IsExcluded(id string) bool {
	place, known := s.Places[id]
	return known && s.Sites[place].Excluded
}

// Witness is a site that held a vessel.
type Witness struct {
	Site     int32
	Others   [3]int32 // further sites of its kind that lately held the vessel, each plus 1; 0 for none
	OthersMs int64    // when they did
	TimeMs   int64    // of its report; 0 if there is no witness
	Depth    float64  // how far inside its nominal range the vessel lay, as a share of that range
}

// testimony is who holds a vessel now: the radar or camera, and the receiver, in whose range it lies deepest.
type testimony struct {
	sighted, heard Witness
	direct         Witness // is like heard, but among the receivers that pass on nothing from other sites
	masts          int     // the different places from which it is sighted
}

// lessons are what some tracks tell of their sites.
type lessons struct {
	ways    []siteWay // that go beyond the waters known
	unnamed []int32   // a receiver, for each vessel without an MMSI that it holds
}

type siteWay struct {
	site int32
	way  plane.Vector
}

func (s *Sensors) learn(l lessons) {
	for _, far := range l.ways {
		s.All[far.site].Waters.learn(far.way)
	}
	for _, site := range l.unnamed {
		if s.unnamed[site]++; s.unnamed[site] >= relaysFrom {
			s.All[site].RelayedMs = s.timeMs
		}
	}
}

// numberOf gives a site's number as a glance has it, which is 0 for none.
func (s *Sensors) numberOf(site string) (number int32, known bool) {
	if site == "" {
		return 0, true
	}
	place, known := s.Places[site]
	return place + 1, known
}

// testify reads a track's sources, and adds what they tell of their sites to some lessons.
func (s *Sensors) testify(t *api.Track, l *lessons) (said testimony) {
	masts := make([]plane.Point, 0, mostMasts)
	for i := range t.Sources {
		source := &t.Sources[i]
		if s.timeMs-source.TimeMs > CurrentMs {
			continue
		}
		place, known := s.Places[source.Site]
		if !known {
			continue
		}
		site := &s.Sites[place]
		way := site.Mast().To(plane.PositionOf(&t.State))
		w := Witness{Site: place, TimeMs: source.TimeMs, Depth: 1 - way.Length()/max(site.RangeM, 1)}
		if site.Moving { // so that any site which watches the place is remembered instead
			w.Depth = 0
		}
		if w.Depth > 0 && s.All[place].Waters.lacks(way) {
			l.ways = append(l.ways, siteWay{place, way})
		}
		if site.Kind == coast.AIS {
			if said.heard = deeper(said.heard, w); t.MMSI == 0 && !t.Status.Given {
				l.unnamed = append(l.unnamed, place)
			} else if s.timeMs-s.All[place].RelayedMs > SilentMs {
				said.direct = deeper(said.direct, w)
			}
			continue
		}
		said.sighted = deeper(said.sighted, w)
		if !site.Moving && len(masts) < mostMasts && !slices.Contains(masts, site.Mast()) {
			masts = append(masts, site.Mast())
		}
	}
	said.masts = len(masts)
	return said
}

// after returns the witness to remember. Sites let go of a vessel one by one, and the last to do
// so is seldom the best placed.
func (w Witness) after(newer Witness) Witness {
	if newer.TimeMs == 0 || newer.TimeMs-w.TimeMs < CurrentMs && w.Depth > newer.Depth && w.Site != newer.Site {
		return w
	}
	if newer.Others[0] == 0 && newer.TimeMs-w.OthersMs < 2*CurrentMs {
		newer.Others, newer.OthersMs = w.Others, w.OthersMs
	}
	return newer
}

func deeper(a, b Witness) Witness {
	if a.TimeMs == 0 {
		return b
	}
	others := a.Others
	if b.Depth > a.Depth {
		a, b = b, a
	}
	if a.Others = others; a.Site != b.Site && b.Depth > 1-usefulRange {
		a.Others = [...]int32{b.Site + 1, others[0], others[1]}
	}
	a.OthersMs = a.TimeMs
	return a
}

func (w *Waters) learn(way plane.Vector) {
	if w.lacks(way) {
		w[octant(way)] = way
	}
}

func (w *Waters) lacks(way plane.Vector) bool {
	furthest := w[octant(way)]
	return way.Dot(way) > furthest.Dot(furthest)
}

// octant numbers the eighths of the circle, in no useful order.
func octant(way plane.Vector) (n int) {
	if way.East < 0 {
		n += 4
	}
	if way.North < 0 {
		n += 2
	}
	if way.East*way.East < way.North*way.North {
		n++
	}
	return n
}

// Mast returns where the site stands.
func (s *Site) Mast() plane.Point { return plane.Point{Lat: s.Lat, Lon: s.Lon} }

// watchesWell reports whether a place is well inside the range of a site's mast.
func (s *Site) watchesWell(at plane.Point) bool {
	return s.HasMast() && s.Mast().DistanceM(at) <= usefulRange*s.RangeM
}

// Overrule reports whether a track has a receiver among its sources, but rests on the others alone.
func (s *Sensors) Overrule(t *api.Track) (heard bool) {
	for _, source := range t.Sources {
		if s.Sites[s.Places[source.Site]].Kind != coast.AIS {
			continue
		}
		if heard = true; source.Weight > 0 {
			return false
		}
	}
	return heard
}

// Sites has -1 for none.
func (w Witness) Sites() [4]int32 {
	return [...]int32{w.Site, w.Others[0] - 1, w.Others[1] - 1, w.Others[2] - 1}
}

// FreshMs is a little over the longest interval of a vessel under way.
const (
	FreshMs    = 35_000
	SlowLinkMs = 10_000
)

// WentWith reports whether the sites of a witness last held its vessel together as one of them broke.
func (s *Sensors) WentWith(w Witness, site int32) bool {
	return site >= 0 && w.OthersMs-CurrentMs <= s.All[site].BrokeMs && s.All[site].BrokeMs <= w.OthersMs+FreshMs
}

// Lookouts yields the sites of a witness that work now, and have a place well inside their range.
// If many vessels went with one of them, the others were only passing on its tracks.
func (s *Sensors) Lookouts(w Witness, at plane.Point) iter.Seq2[string, *Sensor] {
	return func(yield func(string, *Sensor) bool) {
		sites := w.Sites()
		isOrigin := func(site int32) bool { // the orphans are counted only if they are asked for
			return s.WentWith(w, site) && s.All[site].BrokeMs != 0 && s.Orphans()[site] > relaysFrom
		}
		relayed := slices.ContainsFunc(sites[:], isOrigin)
		for _, site := range sites {
			looks := w.TimeMs != 0 && site >= 0 && s.All[site].WorkingMs != 0 && s.Sites[site].watchesWell(at)
			if looks && (!relayed || isOrigin(site)) && !yield(s.Sites[site].ID, &s.All[site]) {
				return
			}
		}
	}
}

// WouldStillHold reports whether one of those has worked ever since it held the vessel, so that its silence about it means something.
func (s *Sensors) WouldStillHold(w Witness, at plane.Point) bool {
	for _, site := range s.Lookouts(w, at) {
		if site.WorkingMs <= w.TimeMs {
			return true
		}
	}
	return false
}

// NameOf returns the id of one of those, or else of the witness's own site.
func (s *Sensors) NameOf(w Witness, at plane.Point) string {
	for id := range s.Lookouts(w, at) {
		return id
	}
	return s.Sites[w.Site].ID
}

// Covering counts the working sites that can stand in for a kind, and have a place within their range.
func (s *Sensors) Covering(place plane.Point, kind coast.Kind) (sites int) {
	for i := range s.Sites {
		site := &s.Sites[i]
		alike := (site.Kind == coast.AIS) == (kind == coast.AIS) && site.Watches()
		if alike && s.All[i].WorkingMs != 0 && !site.MayHaveHung && site.Mast().DistanceM(place) <= site.RangeM {
			sites++
		}
	}
	return sites
}

// WaterPoints returns the places that a site is known to watch: halfway to each of its furthest
// vessels, and most of the way. Its mast stands for them until it has held one.
func (s *Sensors) WaterPoints(place int) []plane.Point {
	mast := s.Sites[place].Mast()
	var places []plane.Point
	for _, way := range s.All[place].Waters {
		places = append(places, mast.Moved(way.Times(0.5)), mast.Moved(way.Times(0.8)))
	}
	if seen := slices.DeleteFunc(places, func(p plane.Point) bool { return p == mast }); len(seen) > 0 {
		return seen
	}
	return []plane.Point{mast}
}
