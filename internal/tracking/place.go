package tracking

import (
	"math"

	"coastpic/api"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/nearby"
	"coastpic/internal/tracking/scene"
)

// Place is where a vessel was at a time. It is part of a handover, so its fields keep their meanings.
type Place struct {
	TimeMs   int64   `json:"ms"`
	Lat      float64 `json:"lat"`
	Lon      float64 `json:"lon"`
	Ve       float64 `json:"ve"`
	Vn       float64 `json:"vn"`
	SigmaM   float64 `json:"m"`
	SigmaMps float64 `json:"mps"`
}

// PlaceOf returns that of a report or a track.
func PlaceOf(s *api.State, timeMs int64) *Place {
	sigmaM, sigmaMps := (&Reading{State: *s}).sigmas()
	return (&fix{timeMs, s.Lat, s.Lon, s.Ve, s.Vn, sigmaM * sigmaM, sigmaMps * sigmaMps}).place()
}

// place rounds a fix, so that a handover stays small.
func (f *fix) place() *Place {
	round := func(x, parts float64) float64 { return math.Round(x*parts) / parts }
	return &Place{
		f.timeMs, round(f.lat, 1e5), round(f.lon, 1e5), round(f.ve, 10), round(f.vn, 10),
		math.Ceil(math.Sqrt(f.varianceM2)), math.Ceil(10*math.Sqrt(f.speedVariance)) / 10,
	}
}

func (p *Place) fix() fix {
	return fix{p.TimeMs, p.Lat, p.Lon, p.Ve, p.Vn, p.SigmaM * p.SigmaM, p.SigmaMps * p.SigmaMps}
}

// courses are where the vessels of a moment's names should be by now.
type courses struct {
	*scene.Scene
	now      *moment
	expected []gaussian.Point // beside the names
	byPlace  nearby.Index
}

func coursesOf(s *scene.Scene, now *moment) *courses {
	c := &courses{Scene: s, now: now, expected: make([]gaussian.Point, len(now.Names))}
	for k := range now.Names {
		if p := now.Names[k].Last; p != nil {
			c.expected[k] = now.pointOf(&Reading{State: api.State{Lat: p.Lat, Lon: p.Lon, Ve: p.Ve, Vn: p.Vn}}, p.TimeMs, now.TimeMs)
			c.byPlace.Add(&c.expected[k], int32(k))
		}
	}
	c.byPlace.Sort()
	return c
}

// allow reports whether a source with one of a name's labels can be its vessel's. Sites use their labels again, so it must lie about
// where that was heading, and not plainly where another was.
func (c *courses) allow(k int, source *scene.Source) bool {
	const slackM, slackMps, turning, sigmas = 200, 2, 0.5, 4
	name, g := &c.now.Names[k], &c.Groups[source.Group]
	named := source.Broadcast && name.Sender != 0
	if named && source.MMSI != name.Sender {
		return false
	}
	p := name.Last
	if p == nil {
		return true
	}
	seconds, last := math.Abs(float64(c.now.TimeMs-p.TimeMs))/1000, p.fix()
	sigmaM, offM := p.SigmaM+math.Sqrt(g.Cov[gaussian.EE]+g.Cov[gaussian.NN]), math.Sqrt(g.From(&c.expected[k], g.Scale).LengthM2())
	if offM > slackM+float64(sigmas*sigmaM)+float64((slackMps+p.SigmaMps+float64(turning*last.speed()))*seconds) {
		return false
	}
	return named || offM < 3*sigmaM || !c.leadsWithin(min(offM/3, 2*sigmaM), g)
}

// leadsWithin reports whether any vessel was heading for a group's place.
func (c *courses) leadsWithin(reachM float64, g *scene.Group) bool {
	for k := range c.byPlace.Within(&g.Point, g.Scale, reachM, reachM) {
		if g.From(&c.expected[k], g.Scale).LengthM2() < reachM*reachM {
			return true
		}
	}
	return false
}
