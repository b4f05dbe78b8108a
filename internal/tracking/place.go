package tracking

import (
	"math"

	"coastpic/api"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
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

// leadsTo reports whether a group lies about where the vessel was heading.
func (p *Place) leadsTo(g *scene.Group, now *moment) bool {
	const slackM, slackMps, turning, sigmas = 200, 2, 0.5, 4
	last := p.fix()
	expected := now.pointOf(&Reading{State: api.State{Lat: p.Lat, Lon: p.Lon, Ve: p.Ve, Vn: p.Vn}}, p.TimeMs, now.TimeMs)
	strayMps := slackMps + p.SigmaMps + float64(turning*last.speed())
	sigmaM := p.SigmaM + math.Sqrt(g.Cov[gaussian.EE]+g.Cov[gaussian.NN])
	reachM := slackM + float64(sigmas*sigmaM) + float64(strayMps*math.Abs(float64(now.TimeMs-p.TimeMs))/1000)
	return g.From(&expected, geo.ScaleAt(p.Lat)).LengthM2() < reachM*reachM
}

// mayBe reports whether a source with one of a name's labels can be its vessel's. Sites use their labels again.
func (n *Name) mayBe(source *scene.Source, s *scene.Scene, now *moment) bool {
	if source.Broadcast && n.Sender != 0 && source.MMSI != n.Sender {
		return false
	}
	return n.Last == nil || n.Last.leadsTo(&s.Groups[source.Group], now)
}
