package bearing

import (
	"math"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/portable"
)

// A track is a candidate within the first of these, in sigmas of the line and of the track together. It is named only if no other is within the second.
const candidateSigmas, rivalSigmas = 3, 4

// line is a bearing, as a picture will show it.
type line struct {
	api.BearingLine
	east, north float64 // its direction
	sigma       float64 // in radians
	placeM      float64 // the sigma of where it begins
	sinLat      float64
	fits        []fit
}

// fit is a track that is a line's candidate, or nearly.
type fit struct {
	id     string
	sigmas float64
}

func lineOf(site string, e *Entry, b api.Bearing) line {
	from := &e.From
	l := line{placeM: from.SigmaM, BearingLine: api.BearingLine{
		Site: site, Label: b.Label, TimeMs: e.TimeMs, Lat: from.Lat, Lon: from.Lon, BearingDeg: b.BearingDeg, RangeM: from.ReachM,
		SigmaDeg: math.Sqrt(square(b.SigmaDeg) + square(from.HeadingSigmaDeg)),
	}}
	l.east, l.north = sinCos(b.BearingDeg)
	l.sinLat, _ = sinCos(from.Lat)
	l.sigma = l.SigmaDeg * geo.RadiansPerDegree
	return l
}

func square(x float64) float64 { return float64(x * x) }

func sinCos(degrees float64) (sin, cos float64) {
	sin, cos = portable.SinCos(math.Remainder(degrees, 360) / 2 * geo.RadiansPerDegree)
	return float64(2 * sin * cos), square(cos) - square(sin)
}

// offset returns how far a place lies along the line, and to its right. The line is a geodesic, so halfway there it has turned by half
// the convergence of the meridians (Gauss's mid-latitude formulas).
func (l *line) offset(lat, lon float64) (alongM, acrossM float64) {
	scale, eastward := geo.ScaleAt((l.Lat+lat)/2), geo.WrapLon(lon-l.Lon)
	eastM, northM := float64(eastward*scale.EastM), float64((lat-l.Lat)*scale.NorthM)
	alongM, acrossM = float64(eastM*l.east)+float64(northM*l.north), float64(eastM*l.north)-float64(northM*l.east)
	turn := eastward / 2 * l.sinLat * geo.RadiansPerDegree
	return alongM + float64(turn*acrossM), acrossM - float64(turn*alongM)
}

// acrossM2 is the variance of the line's place, at some way along it.
func (l *line) acrossM2(alongM float64) float64 { return square(l.sigma*alongM) + square(l.placeM) }

// try notes a track of some second, if it lay near the line when the bearing was taken.
func (l *line) try(t *api.Track, timeMs int64) {
	const manoeuvreMps2 = 0.05 // a boat at 12 knots that turns by 30° in a minute
	seconds, then := float64(timeMs-l.TimeMs)/1000, gaussian.Point{Lat: t.Lat, Lon: t.Lon, Ve: t.Ve, Vn: t.Vn}
	then.Advance(-seconds, geo.ScaleAt(t.Lat))
	alongM, acrossM := l.offset(then.Lat, then.Lon)
	cov := (*gaussian.Matrix)(&t.Cov)
	spread := cov.Position().Plus(square(seconds), cov.Speed()).Plus(1, gaussian.Round(square(manoeuvreMps2*square(seconds)/2)))
	if alongM > l.RangeM || alongM < 0 && square(alongM) > square(candidateSigmas)*(spread.Quadratic(l.east, l.north)+square(l.placeM)) {
		return
	}
	if sigmas := math.Abs(acrossM) / math.Sqrt(l.acrossM2(max(0, alongM))+spread.Quadratic(l.north, -l.east)); sigmas <= rivalSigmas {
		l.fits = append(l.fits, fit{t.ID, sigmas})
	}
}

// fan is some lines from one place. Most tracks, and most other lines, are out of reach of them all.
type fan struct {
	lines []line
	reach coast.Bounds
}

// fansOf takes lines in order of site.
func fansOf(lines []line) (fans []fan) {
	const slackM = 5000 // for the way that a track has made since
	for len(lines) > 0 {
		first, count := &lines[0], 1
		for count < len(lines) && lines[count].Lat == first.Lat && lines[count].Lon == first.Lon && lines[count].RangeM == first.RangeM {
			count++
		}
		fans, lines = append(fans, fan{lines[:count], boxAround(first.Lat, first.Lon, first.RangeM+slackM)}), lines[count:]
	}
	return fans
}

// try has each line try a track, if that is within reach.
func (f *fan) try(t *api.Track, timeMs int64) {
	if f.reach.Contains(t.Lat, t.Lon) {
		for i := range f.lines {
			f.lines[i].try(t, timeMs)
		}
	}
}

// linesNear returns the fan's own, and those of other fans that they could cross.
func (f *fan) linesNear(fans []fan) (near []*line) {
	for k := range fans {
		for i := 0; i < len(fans[k].lines) && fans[k].reach.Overlaps(f.reach); i++ {
			near = append(near, &fans[k].lines[i])
		}
	}
	return near
}

// candidatesAmong lists the fits that are good enough. If they are all the tracks that could fit, it may name one.
func candidatesAmong(fits []fit, complete bool) (c api.Candidates) {
	for _, f := range fits {
		if f.sigmas <= candidateSigmas {
			c.Tracks = append(c.Tracks, f.id)
		}
	}
	if complete && len(fits) == 1 && len(c.Tracks) == 1 {
		c.Track = c.Tracks[0]
	}
	return c
}

// boxes returns some that together hold all the water in which a track could fit the line.
func (l *line) boxes() (boxes []coast.Bounds) {
	const pieces = 16
	for piece := range pieces {
		alongM := float64((float64(piece) + 0.5) * l.RangeM / pieces)
		at := gaussian.Point{Lat: l.Lat, Lon: l.Lon}
		at.Move(gaussian.Vector{E: alongM * l.east, N: alongM * l.north}, geo.ScaleAt(l.Lat))
		_, strayM := l.offset(at.Lat, at.Lon)
		halfM := float64(l.RangeM / pieces / 2)
		boxes = append(boxes, boxAround(at.Lat, at.Lon, halfM+math.Abs(strayM)+float64(rivalSigmas*math.Sqrt(l.acrossM2(alongM+halfM)))))
	}
	return boxes
}

func boxAround(lat, lon, radiusM float64) coast.Bounds {
	lat, lon = max(-90, min(90, lat)), geo.WrapLon(lon)
	return coast.Bounds{West: lon, South: lat, East: lon, North: lat}.Widened(radiusM)
}
