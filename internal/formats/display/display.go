// Package display reduces a track's state to the few figures that displays' formats can carry.
// Whatever is rounded or left out on the way must never make a track look more certain.
package display

import (
	"cmp"
	"math"

	"coastpic/api"
	"coastpic/internal/formats/fix"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
)

// Sigmas95 is the size, in sigmas, of the ellipse that holds 95% of a two-dimensional Gaussian.
const Sigmas95 = 2.4478

// Spread is the covariance of an east and a north component.
type Spread struct{ EE, EN, NN float64 }

// PositionSpread is the mean squared error of a position that is stated as lat and lon in place of the exact one.
func PositionSpread(s *api.State, lat, lon float64) Spread {
	scale := geo.ScaleAt(s.Lat)
	exact := Spread{s.Cov[gaussian.EE], s.Cov[gaussian.EN], s.Cov[gaussian.NN]}
	return exact.moved(geo.WrapLon(lon-s.Lon)*scale.EastM, (lat-s.Lat)*scale.NorthM)
}

// VelocitySpread is the mean squared error of a velocity that is stated as ve and vn in place of the exact one.
func VelocitySpread(s *api.State, ve, vn float64) Spread {
	return Spread{s.Cov[gaussian.UU], s.Cov[gaussian.UV], s.Cov[gaussian.VV]}.moved(ve-s.Ve, vn-s.Vn)
}

// moved is the spread about a point that lies d from the mean: P + ddᵀ.
func (s Spread) moved(east, north float64) Spread {
	return Spread{s.EE + east*east, s.EN + east*north, s.NN + north*north}
}

// WithCross returns a spread that holds this one, but has the given cross term, which may be zero.
//
// Rounding the two sigmas up is not enough: a thin ellipse pokes out of one that is slightly turned.
// Where the cross term moves by a share δ of σₑσₙ, both variances must grow by that share.
func (s Spread) WithCross(en float64) Spread {
	growth := 1 + math.Abs(s.EN-en)/math.Sqrt(s.EE*s.NN)
	return Spread{s.EE * growth, en, s.NN * growth}
}

// Axes returns one sigma along each of the ellipse's axes, and the bearing of the longer, in [0, 180).
func (s Spread) Axes() (major, minor, bearingDeg float64) {
	mean, difference := (s.EE+s.NN)/2, math.Hypot((s.EE-s.NN)/2, s.EN)
	bearingDeg = math.Atan2(2*s.EN, s.NN-s.EE) / 2 / geo.RadiansPerDegree
	return math.Sqrt(mean + difference), math.Sqrt(max(0, mean-difference)), math.Mod(bearingDeg+180, 180)
}

// Motion returns the speed in m/s, and the course in degrees clockwise from north, in [0, 360).
func Motion(s *api.State) (speed, courseDeg float64) {
	return math.Hypot(s.Ve, s.Vn), math.Mod(math.Atan2(s.Ve, s.Vn)/geo.RadiansPerDegree+360, 360)
}

// SeenMs is when a track of the picture for timeMs was last measured.
func SeenMs(t *api.Track, timeMs int64) int64 { return min(cmp.Or(t.SeenMs, timeMs), timeMs) }

// DatedMs is the time that a format with only one gives a track: that of its measurement. But a remote vessel is not carried along a
// straight line, so its fix cannot be reckoned back to. It is given as the picture has it, with the picture's time.
func DatedMs(t *api.Track, timeMs int64) int64 {
	if t.Flags&api.Remote != 0 {
		return timeMs
	}
	return SeenMs(t, timeMs)
}

// Before reckons a track back by some time, for a format whose only time is that of the measurement.
func Before(t *api.Track, byMs int64) api.State {
	if byMs == 0 {
		return t.State
	}
	return (&fix.Fix{Report: api.Report{State: t.State}}).Reckon(-byMs).State
}

// Nearest rounds to a whole number of steps.
func Nearest(x, step float64) float64 { return math.Round(x/step) * step }

// Name is what to write beside a track: its broadcast name, or else its id.
func Name(t *api.Track) string {
	if t.Particulars != nil && t.Particulars.Name != "" {
		return t.Particulars.Name
	}
	return t.ID
}
