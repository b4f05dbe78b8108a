package tracking

import (
	"slices"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking/associate"
	"coastpic/internal/tracking/audit"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/parallel"
)

// source is a label at the picture's time. It repeats what the later stages need of the label and its
// report, because following those pointers, vessel by vessel, missed the cache every time.
// It has no pointers of its own, so the collector passes over the millions of bytes that sources take.
type source struct {
	associate.Source
	key       Key
	timeMs    int64
	inflation float64
	shiftM    [2]float64
	existence float64
	rawDet    float64 // of its position, as it was reported
	at        int32   // its place among its site's labels
	track     int32   // that it was in at the last final second
	ended     bool    // its site has stopped reporting it
	described bool    // its report has particulars
}

// labelOf returns a source's label, with its link of the last final second.
func (s *step) labelOf(source *source) *LabelMemory { return &s.sites[source.Site].Labels[source.at] }

const (
	// Each site's links, and each track, are reviewed once in this many final seconds. Errors change slowly, so
	// looking more often would learn little.
	reviewEvery = 3
	// A link that has long had no rival is reviewed only once in this many.
	reviewSureEvery = 4 * reviewEvery
	// A scan can be this much older than the second that it is the newest for.
	scanSlackMs = 1500
	// ForgetAfterMs is the longest that a report can go on being a source.
	ForgetAfterMs = 2*mooredBroadcastMs + 40_000
)

// predict makes a source of each label, at the picture's time.
func (s *step) predict() {
	scene := &s.scene
	scene.Sites = scene.Sites[:0]
	count := 0
	for _, site := range s.sites {
		scene.Sites = append(scene.Sites, associate.Site{
			First: int32(count), End: int32(count + len(site.Labels)), Doubling: site.Doubling,
			Stranger: len(site.Audit.Peers) == 0, ReviewBelow: s.reviewBelow(int64(site.Site)),
		})
		count += len(site.Labels)
	}
	habits := make([]habits, len(s.sites))
	for place := range habits {
		habits[place] = s.habitsOf(int32(place))
	}
	order := s.layOut(count)
	parallel.Ranges(count, 2048, func(first, end int) {
		// Reading a few labels and reports ahead of their use lets their cache misses overlap.
		const ahead = 32
		var labels [ahead]*LabelMemory
		var reports [ahead]Reading
		for ; first < end; first += ahead {
			next := order[first:min(first+ahead, end)]
			for k, at := range next {
				labels[k] = &s.sites[at.place].Labels[at.label]
				reports[k] = *labels[k].Report
			}
			for k, at := range next {
				s.store[first+k].at = at.label
				s.predictOne(&s.store[first+k], labels[k], &reports[k], &habits[at.place])
			}
		}
	})
}

// reviews reports whether it is the turn of the site or track with this number.
func (s *step) reviews(number int64) bool { return s.final && (s.TimeMs/1000+number)%reviewEvery == 0 }

func (s *step) reviewBelow(site int64) float32 {
	switch {
	case !s.reviews(site):
		return 0
	case (s.TimeMs/1000+site)%reviewSureEvery == 0:
		return associate.ReviewAll
	}
	return associate.ReviewUnsure
}

// layOut finds room for the sources. They are numbered site by site, but lie in memory vessel by vessel,
// as they were at the last final second, since that is how nearly every later stage reads them.
func (s *step) layOut(count int) []labelPlace {
	next := make([]int32, len(s.before.Tracks)+2) // sources with no track come first
	for place := range s.sites {
		for k := range s.sites[place].Labels {
			next[s.sites[place].Labels[k].Group+2]++
		}
	}
	for track := 1; track < len(next); track++ {
		next[track] += next[track-1]
	}
	s.store, s.order = slices.Grow(s.store[:0], count)[:count], slices.Grow(s.order[:0], count)[:count]
	s.numbers, s.groups = slices.Grow(s.numbers[:0], count)[:count], s.groups[:0]
	for track := range s.before.Tracks {
		s.groups = append(s.groups, slices.Clip(s.numbers[next[track+1]:next[track+2]]))
	}
	s.sources, s.scene.Sources = s.sources[:0], s.scene.Sources[:0]
	for place := range s.sites {
		for k := range s.sites[place].Labels {
			at := &next[s.sites[place].Labels[k].Group+1]
			s.order[*at], s.numbers[*at] = labelPlace{int32(place), int32(k)}, int32(len(s.sources))
			s.sources, s.scene.Sources = append(s.sources, &s.store[*at]), append(s.scene.Sources, &s.store[*at].Source)
			*at++
		}
	}
	return s.order
}

// labelPlace finds a label among the step's sites.
type labelPlace struct{ place, label int32 }

// habits is what predicting a label needs to know of its site.
type habits struct {
	*coast.Site
	place      int32
	correction audit.Correction
	// The site has said all that it will about times up to heardMs.
	heardMs int64
	// A receiver that gives any MMSIs has its other tracks from somewhere else; an anonymous one gives none.
	anonymous      bool
	passesMessages bool
}

func (s *step) habitsOf(place int32) habits {
	memory, closedMs := &s.sites[place], s.before.TimeMs
	if s.final {
		closedMs = s.TimeMs
	}
	h := habits{Site: s.site(place), place: place, correction: s.correctionOf(place), heardMs: max(memory.NewestMs, closedMs-scanSlackMs)}
	if h.Kind == coast.AIS {
		h.anonymous = !slices.ContainsFunc(memory.Labels, func(l LabelMemory) bool { return l.Report.MMSI != 0 })
		h.passesMessages = !memory.mostlySteady()
	}
	return h
}

func (s *step) predictOne(to *source, label *LabelMemory, report *Reading, site *habits) {
	memory := &s.sites[site.place]
	unheardMs, gapMs := site.heardMs-label.TimeMs, label.expectedGapMs(memory, site.passesMessages)
	to.Scale, to.Link, to.Site, to.MMSI = geo.ScaleAt(report.Lat), label.Link, site.place, report.MMSI
	to.Broadcast = (report.MMSI != 0 || site.anonymous) && site.Kind == coast.AIS
	to.Current, to.Stray, to.ended = 10*unheardMs < 9*gapMs, false, unheardMs > 2*gapMs+usualGapMs
	to.key, to.timeMs, to.track, to.described = label.Key, label.TimeMs, label.Group, label.Particulars != nil
	to.existence, to.rawDet = report.Existence, (*gaussian.Matrix)(&report.Cov).PositionDet()

	inflation := s.bringForward(label, site.Site, to.Scale, &to.Point, &to.Cov)
	if audited := site.correction.Inflation; audited > 0 {
		inflation = max(1, inflation) * audited
	}
	shift := site.correction.Apply(&to.Point, &to.Cov, to.Scale)
	to.inflation, to.shiftM[0], to.shiftM[1] = inflation, shift.E, shift.N
	to.Cov.Load()
	to.Info.SetInverse(&to.Cov)
}

// bringForward predicts a label's report to the picture's time. It returns the inflation that the
// site's floor called for, or 0.
func (s *step) bringForward(label *LabelMemory, site *coast.Site, scale geo.Scale, point *gaussian.Point, cov *gaussian.Matrix) float64 {
	report := label.Report
	*cov = report.Cov
	*point = gaussian.Point{Lat: report.Lat, Lon: geo.WrapLon(report.Lon - s.meridian), Ve: report.Ve, Vn: report.Vn}
	inflation := applyFloors(cov, site)
	seconds := float64(s.TimeMs-label.TimeMs) / 1000
	point.Advance(seconds, scale)
	cov.Predict(seconds, manoeuvres(report.Ve, report.Vn))
	return inflation
}

// applyFloors widens a covariance that claims more than its site can know. It returns the factor by
// which the whole was inflated, or 0.
func applyFloors(cov *gaussian.Matrix, site *coast.Site) (inflation float64) {
	const leastSpeed2 = 0.02 * 0.02
	if floor := float64(site.MinSigmaM * site.MinSigmaM); floor > 0 {
		if least := max(0, cov.LeastPositionVariance()); least < floor {
			// A claim that is far out says little about the rest of the covariance.
			const most = 1e4
			inflation = min(floor/least, most)
			cov.Scale(inflation)
			cov.AddRound(max(0, floor-float64(least*inflation)), 0)
		}
	}
	cov[gaussian.UU], cov[gaussian.VV] = max(cov[gaussian.UU], leastSpeed2), max(cov[gaussian.VV], leastSpeed2)
	return inflation
}

// manoeuvres is the process noise of a vessel. It can change speed a little whatever it is doing,
// and a turn pushes it sideways in proportion to its speed.
func manoeuvres(ve, vn float64) gaussian.Acceleration {
	const anyWay, sideways = 0.025, 0.003 // in m²/s³, and in 1/s
	return gaussian.Acceleration{EE: anyWay + float64(sideways*vn*vn), EN: -sideways * ve * vn, NN: anyWay + float64(sideways*ve*ve)}
}

// Predicted returns a report as fusion saw it at a picture's time, given its entry among the sources.
func Predicted(report *api.Report, source api.Source, timeMs int64) api.State {
	point, scale := gaussian.Point{Lat: report.Lat, Lon: report.Lon, Ve: report.Ve, Vn: report.Vn}, geo.ScaleAt(report.Lat)
	seconds := float64(timeMs-source.TimeMs) / 1000
	point.Advance(seconds, scale)
	point.Move(gaussian.Vector{E: source.ShiftM[0], N: source.ShiftM[1]}, scale)
	cov := gaussian.Matrix(report.Cov)
	cov.Scale(max(1, source.Inflation))
	cov.Predict(seconds, manoeuvres(report.Ve, report.Vn))
	return api.State{Lat: point.Lat, Lon: geo.WrapLon(point.Lon), Ve: point.Ve, Vn: point.Vn, Cov: cov}
}
