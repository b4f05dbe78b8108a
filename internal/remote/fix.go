package remote

import (
	"cmp"
	"math"
	"strings"

	"coastpic/api"
	"coastpic/internal/tracking/gaussian"
)

// fix is what is kept of a report. Its numbers are rounded, and its errors round, so that it packs well.
type fix struct {
	mmsi uint32
	// seat tells apart the vessels that share an MMSI, and sinceMs is when the first fix of its vessel came. A new fix has neither.
	seat    uint8
	sinceMs int64
	// superseded means that it came after a newer one of its site. It is kept only to tell a namesake's old fixes by.
	superseded  bool
	site, label string
	// The state is of fixMs, and was measured at seenMs. The site got it at timeMs.
	timeMs, fixMs, seenMs int64

	lat, lon, ve, vn, sigmaM, sigmaMps, existence float64
	headingDeg                                    api.Optional[float64]
	status                                        api.Optional[uint8]
	particulars                                   api.Particulars
}

func round(x, parts float64) float64 { return math.Round(x*parts)/parts + 0 }

// stateOf returns a fix with only a state.
func stateOf(s *api.State, existence float64, headingDeg api.Optional[float64]) (f fix) {
	up := func(variance, parts float64) float64 { return (math.Floor(math.Sqrt(variance)*parts) + 2) / parts }
	f.lat, f.lon, f.ve, f.vn, f.existence = round(s.Lat, 1e6), round(s.Lon, 1e6), round(s.Ve, 100), round(s.Vn, 100), round(existence, 1000)
	// No direction has more variance than the trace.
	f.sigmaM, f.sigmaMps = up(s.Cov[gaussian.EE]+s.Cov[gaussian.NN], 1), up(s.Cov[gaussian.UU]+s.Cov[gaussian.VV], 100)
	if headingDeg.Given {
		f.headingDeg = api.Some(math.Mod(round(headingDeg.Value, 10), 360))
	}
	return f
}

func fixOf(site string, timeMs int64, r *api.Report) fix {
	f := stateOf(&r.State, r.Existence, r.HeadingDeg)
	f.mmsi, f.site, f.label, f.status = r.MMSI, site, strings.Clone(r.Label), r.Status
	f.timeMs, f.fixMs, f.seenMs = timeMs, r.FixMs, min(r.FixMs, cmp.Or(r.SeenMs, r.FixMs))
	if p := r.Particulars; p != nil {
		f.particulars = *p
		f.particulars.Name, f.particulars.CallSign = strings.Clone(p.Name), strings.Clone(p.CallSign)
		f.particulars.Destination = strings.Clone(p.Destination)
	}
	return f
}

// key tells a fix from the others of its MMSI.
func (f *fix) key() uint64 {
	const mixer = 0x9e3779b97f4a7c15
	return (math.Float64bits(f.lat)*mixer^math.Float64bits(f.lon))*mixer ^ uint64(f.fixMs)
}
