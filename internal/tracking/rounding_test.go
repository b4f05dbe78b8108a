package tracking_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking/gaussian"
)

// format is what a site's wire format does to its tracks. A unit of 0 rounds nothing.
type format struct {
	degrees, mps float64
	seenMs       int64
	polar        bool // it sends speed and course, the latter in whole degrees
	sigmasOnly   bool // it has no covariance of position with velocity
}

func (w *waters) anyFormat() format {
	return format{oneOf(w, 0, 1e-6, 1e-5, 1e-4), oneOf(w, 0, 0.05, 0.25, 0.5), oneOf[int64](w, 1, 1000), oneOf(w, false, true), oneOf(w, false, true)}
}

// sent rounds a report, and allows for that in its covariance.
func (f format) sent(r api.Report) api.Report {
	round := func(x, unit float64) float64 {
		if unit == 0 {
			return x
		}
		if parts := math.Round(1 / unit); unit < 0.01 { // as a decimal is parsed
			return math.Round(x*parts) / parts
		}
		return unit * math.Round(x/unit)
	}
	cov, unitM, speed, unitMps := (*gaussian.Matrix)(&r.Cov), 111_000*f.degrees, math.Hypot(r.Ve, r.Vn), f.mps
	r.Lat, r.Lon, r.SeenMs = round(r.Lat, f.degrees), round(r.Lon, f.degrees), r.SeenMs-r.SeenMs%max(1, f.seenMs)
	if f.polar {
		sin, cos := math.Sincos(round(math.Atan2(r.Ve, r.Vn), math.Pi/180))
		r.Ve, r.Vn, unitMps = sin*round(speed, f.mps), cos*round(speed, f.mps), max(f.mps, speed*math.Pi/180)
	} else {
		r.Ve, r.Vn = round(r.Ve, f.mps), round(r.Vn, f.mps)
	}
	if cov.AddRound(unitM*unitM/12, unitMps*unitMps/12); f.sigmasOnly {
		cov[gaussian.EU], cov[gaussian.EV], cov[gaussian.NU], cov[gaussian.NV] = 0, 0, 0, 0
	}
	return r
}

// mast is a sensor in the middle of the waters, whose errors grow with the range. It follows one craft.
type mast struct {
	format
	kind    coast.Kind
	everyS  int64
	noise   float64
	reckons bool // it reports in the seconds between its looks too
	lost    bool // it gets no more echoes, and carries its track on
}

func (w *waters) anyMast(craft *boat) *mast {
	m := &mast{w.anyFormat(), oneOf(w, coast.Radar, coast.Camera), oneOf[int64](w, 1, 2, 3, 5), oneOf(w, 0.0005, 0.002, 0.05), oneOf(w, false, true), false}
	track := w.noisy(craft.Vector, 10, 0.5)
	w.site(m.kind, 0, 0, func() []api.Report {
		looks := w.nowS%m.everyS == 0
		if track = track.carried(1, m.noise); looks && !m.lost {
			track = track.times(m.echoOf(craft, w))
		}
		if !looks && !m.reckons {
			return nil
		}
		return []api.Report{m.sent(track.report(craft.label))}
	})
	return m
}

func (m *mast) echoOf(b *boat, w *waters) (echo gaussian.Vector, info *gaussian.Matrix) {
	rangeM := math.Hypot(b.E, b.N)
	alongM, acrossM := 8.0, 0.0026*rangeM
	if m.kind == coast.Camera {
		alongM, acrossM = 2e-6*rangeM*rangeM, 0.001*rangeM
	}
	along, across := gaussian.Vector{E: b.E / rangeM, N: b.N / rangeM}, gaussian.Vector{E: b.N / rangeM, N: -b.E / rangeM}
	info = new(gaussian.Matrix)
	info.AddOuter(1/(alongM*alongM), &along)
	info.AddOuter(1/(acrossM*acrossM), &across)
	return b.Plus(alongM*w.random.NormFloat64(), along).Plus(acrossM*w.random.NormFloat64(), across), info
}

// onMasts runs a test on many random sites, each with a dark craft that draws away from it.
func onMasts(t *testing.T, test func(w *waters, m *mast)) {
	t.Parallel()
	for seed := range uint64(240) {
		onMast(t, seed, test)
	}
}

func (w *waters) drawMast() (*mast, float64) {
	sin, cos := math.Sincos(w.between(-1.5, 1.5))
	speed := oneOf(w, 0.3, 2, 6, 12, 22) * w.between(0.8, 1.2)
	return w.anyMast(w.launch(0, w.between(800, 3000), speed*sin, speed*cos)), speed
}

func onMast(t *testing.T, seed uint64, test func(w *waters, m *mast)) {
	w := newWaters(t, seed)
	m, speed := w.drawMast()
	t.Run(fmt.Sprintf("%d %.1f m/s %+v", seed, speed, *m), func(t *testing.T) {
		w.T = t
		test(w, m)
	})
}

func TestAMeasuredCraftIsShownHoweverItsSiteRounds(t *testing.T) {
	onMasts(t, func(w *waters, _ *mast) {
		w.sail(15)
		w.want("a track", 150, 0, w.boats, func(b *boat) bool { return len(w.tracksOf(b)) == 1 })
	})
}

// Its variance of speed grows as its echoes' does, which is far faster than a Kalman filter's.
func TestACraftIsShownAsItLeavesACameraWithFixedGains(t *testing.T) {
	const gain, speedGain = 0.1, 0.01 / 1.9
	const divisor = gain * (4 - 2*gain - speedGain)
	const ofPlace, ofSpeed = 2 * (2*gain*gain + 2*speedGain - 3*gain*speedGain) / divisor, 4 * speedGain * speedGain / divisor
	onSeeds(t, func(w *waters) {
		craft := w.launch(0, 1000, 0, 8.25)
		track := filter{mean: craft.Vector}
		w.site(coast.Camera, 0, 0, func() []api.Report {
			acrossM, alongM := 0.001*craft.N, 1e-6*craft.N*craft.N+1
			at := track.carried(1, 0).mean
			e, n := craft.E+acrossM*w.random.NormFloat64()-at.E, craft.N+alongM*w.random.NormFloat64()-at.N
			track.mean = at.Plus(gain, gaussian.Vector{E: e, N: n}).Plus(speedGain, gaussian.Vector{U: e, V: n})
			acrossM2, alongM2 := acrossM*acrossM, alongM*alongM
			track.cov = gaussian.Matrix{0: ofPlace * acrossM2, 4: ofPlace * alongM2, 7: ofSpeed * acrossM2, 9: ofSpeed * alongM2}
			return []api.Report{format{mps: 0.25, seenMs: 1, polar: true}.sent(track.report(craft.label))}
		})
		w.sail(20)
		w.want("a track", 400, 0, w.boats, func(b *boat) bool { return len(w.tracksOf(b)) == 1 })
	})
}

func TestACoastedTrackIsDroppedWithinAMinuteHoweverItsSiteRounds(t *testing.T) {
	onMasts(t, loseCraft)
}

// A fast craft that leaves a camera gives the same reports, so the track stays. The scoreboard counts such sites.
func TestACoastedTrackThatPassesForMeasuredIsUncheckedAndVague(t *testing.T) {
	onMast(t, 676, func(w *waters, m *mast) {
		w.sail(60)
		m.lost = true
		w.sail(60)
		w.want("no track that claims much", 20, 0, w.boats, func(b *boat) bool {
			return !slices.ContainsFunc(w.tracks, func(track api.Track) bool {
				return track.Flags&api.Unchecked == 0 || track.BoundM < 1000 || !isBounding(b, &track)
			})
		})
	})
}

func loseCraft(w *waters, m *mast) {
	w.sail(60)
	m.lost = true
	w.sail(60)
	w.want("no track", 20, 0, w.boats, w.hasNoTrack)
}

func TestAFixThatAnySiteKeepsPassingOnIsShownUntilTheNextIsDue(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		w := newWaters(t, seed)
		rate := oneOf(w, [2]float64{0, 180}, [2]float64{0.9, 180}, [2]float64{4, 30}, [2]float64{12, 30}, [2]float64{6, 10})
		f, kind, everyS, hears := w.anyFormat(), oneOf(w, coast.Radar, coast.Camera, coast.AIS), oneOf[int64](w, 1, 3, 5), int64(rate[1])*oneOf[int64](w, 1, 2)
		saysWhen, bare := oneOf(w, false, true), oneOf(w, false, true)
		ship := w.launch(0, 3000, rate[0], 0).sending(mmsi1, 30)
		var track filter
		var fix api.Report
		w.site(kind, 0, 0, func() []api.Report {
			if track = track.carried(1, 1e-4); w.nowS%hears == 1 {
				track, fix = w.noisy(ship.Vector, 5, 0.05), w.fix(ship)
				fix.SeenMs -= w.random.Int64N(1000)
			}
			if fix.State = track.report("").State; !saysWhen {
				fix.SeenMs = 0
			}
			if bare {
				fix.Particulars, fix.HeadingDeg = nil, api.Optional[float64]{}
			}
			if w.nowS%everyS != 0 {
				return nil
			}
			return []api.Report{f.sent(fix)}
		})
		t.Run(fmt.Sprintf("%d %v %v %v", seed, kind, rate, hears), func(t *testing.T) {
			w.T = t
			w.sail(6)
			w.want("the ship", 400, 0, w.boats, func(b *boat) bool { return len(w.tracksOf(b)) == 1 })
		})
	}
}
