package tracking

import (
	"slices"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking/associate"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
)

// source is what the step knows about a source, beyond what association needs.
type source struct {
	*LabelMemory      // with its link of the last final second
	ended        bool // its site has stopped reporting it
	inflation    float64
	shiftM       [2]float64
}

const (
	// A site's links are all reviewed once in this many final seconds. Errors change slowly, so
	// looking more often would learn little.
	reviewEvery = 2
	// A scan can be this much older than the second that it is the newest for.
	scanSlackMs = 1500
	// ForgetAfterMs is the longest that a report can go on being a source.
	ForgetAfterMs = 2*mooredBroadcastMs + 40_000
)

// predict makes a source of each label, at the picture's time.
func (s *step) predict() {
	scene := s.scene
	scene.Sites = scene.Sites[:0]
	count := 0
	for _, site := range s.sites {
		scene.Sites = append(scene.Sites, associate.Site{
			First: int32(count), End: int32(count + len(site.Labels)), Doubling: site.Doubling,
			Review: s.final && (s.TimeMs/1000+int64(site.Site))%reviewEvery == 0,
		})
		count += len(site.Labels)
	}
	scene.Sources = slices.Grow(scene.Sources[:0], count)[:count]
	s.sources = make([]source, count)
	inParallel(len(s.sites), max(1, 2000*len(s.sites)/(count+1)), func(first, end int) {
		for place := first; place < end; place++ {
			s.predictSite(int32(place))
		}
	})
}

func (s *step) predictSite(place int32) {
	memory, site := &s.sites[place], s.site(place)
	// The site has said all that it will about times up to here.
	closedMs := s.before.TimeMs
	if s.final {
		closedMs = s.TimeMs
	}
	heardMs := max(memory.NewestMs, closedMs-scanSlackMs)
	// A receiver that gives MMSIs has its other tracks from somewhere else.
	anonymous := site.Kind == coast.AIS && !slices.ContainsFunc(memory.Labels, func(l LabelMemory) bool { return l.Report.MMSI != 0 })
	first := int(s.scene.Sites[place].First)
	for k := range memory.Labels {
		label := &memory.Labels[k]
		report := label.Report
		silenceMs, gapMs := heardMs-label.TimeMs, label.expectedGapMs(memory, site.Kind)

		to, beside := &s.scene.Sources[first+k], &s.sources[first+k]
		to.Scale, to.Link, to.Site, to.MMSI = geo.ScaleAt(report.Lat), label.Link, place, report.MMSI
		to.Broadcast = site.Kind == coast.AIS && (report.MMSI != 0 || anonymous)
		to.Current, to.Stray = 10*silenceMs < 9*gapMs, false
		beside.LabelMemory, beside.ended = label, silenceMs > 2*gapMs+usualGapMs
		beside.inflation = s.bringForward(label, site, to.Scale, &to.Point, &to.Cov)
		beside.shiftM = memory.Audit.Apply(&to.Point, &to.Cov, to.Scale)
		if audited := memory.Audit.Inflation; audited > 0 {
			beside.inflation = max(1, beside.inflation) * audited
		}
		to.Cov.Load()
		to.Info.SetInverse(&to.Cov)
	}
}

// bringForward predicts a label's report to the picture's time. It returns the inflation that the
// site's floor called for, or 0.
func (s *step) bringForward(label *LabelMemory, site *coast.Site, scale geo.Scale, point *gaussian.Point, cov *gaussian.Matrix) float64 {
	report := label.Report
	*point, *cov = gaussian.Point{Lat: report.Lat, Lon: geo.WrapLon(report.Lon - s.meridian), Ve: report.Ve, Vn: report.Vn}, report.Cov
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
	point.Move(&gaussian.Vector{source.ShiftM[0], source.ShiftM[1]}, scale)
	cov := gaussian.Matrix(report.Cov)
	cov.Scale(max(1, source.Inflation))
	cov.Predict(seconds, manoeuvres(report.Ve, report.Vn))
	return api.State{Lat: point.Lat, Lon: geo.WrapLon(point.Lon), Ve: point.Ve, Vn: point.Vn, Cov: cov}
}
