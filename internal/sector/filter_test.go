package sector_test

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
	"coastpic/internal/tracking/gaussian"
)

// estimate is a site's Kalman filter of one vessel. The zero value has seen nothing.
type estimate struct {
	mean gaussian.Vector
	cov  gaussian.Matrix
}

// carried returns it a second later, with some process noise in m²/s³.
func (e estimate) carried(noise float64) estimate {
	e.mean = e.mean.Plus(1, gaussian.Vector{E: e.mean.U, N: e.mean.V})
	e.cov.Predict(1, gaussian.Acceleration{EE: noise, NN: noise})
	return e
}

// times returns its product with some power of another.
func (e estimate) times(other estimate, power float64) estimate {
	var info, sum gaussian.Matrix
	info.SetInverse(&other.cov)
	info.Scale(power)
	sum.SetInverse(&e.cov)
	sum.AddScaled(1, &info)
	e.cov.SetInverse(&sum)
	e.mean = e.mean.Plus(1, e.cov.Times(info.Times(other.mean.Plus(-1, e.mean))))
	return e
}

// after returns it a second later, with an echo of the truth.
func (e estimate) after(random *rand.Rand, truth gaussian.Vector, sigmaM, noise float64) estimate {
	echo := estimate{mean: truth.Plus(sigmaM, gaussian.Vector{E: random.NormFloat64(), N: random.NormFloat64()})}
	if e == (estimate{}) {
		echo.mean = echo.mean.Plus(1, gaussian.Vector{U: random.NormFloat64(), V: random.NormFloat64()})
		echo.cov.AddRound(sigmaM*sigmaM, 1)
		return echo
	}
	echo.cov.AddRound(sigmaM*sigmaM, 1e9)
	return e.carried(noise).times(echo, 1)
}

// report gives no seen_ms, as few sites do.
func (e estimate) report(label string) api.Report {
	report := parseReport(fmt.Sprintf("%s,e=%f,n=%f,ve=%f,vn=%f", label, e.mean.E, e.mean.N, e.mean.U, e.mean.V), 0)
	report.Cov, report.SeenMs = e.cov, 0
	return report
}

// setSites changes the coast of a duty that has not begun.
func (f *duty) setSites(sites []coast.Site) {
	f.layout = coast.NewLayout(coast.Coast{Bounds: f.layout.Coast.Bounds, Sites: sites})
	f.sector = sector.New(f.layout, 0)
}

func (f *duty) keepSites(ids ...string) {
	f.setSites(slices.DeleteFunc(slices.Clone(f.layout.Coast.Sites), func(s coast.Site) bool { return !slices.Contains(ids, s.ID) }))
}
