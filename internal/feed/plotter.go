package feed

import (
	"fmt"
	"slices"
	"time"

	"coastpic/api"
	"coastpic/internal/formats/accuracy"
	"coastpic/internal/formats/ais"
	"coastpic/internal/formats/nmea"
	"coastpic/internal/formats/radar"
)

// particularsEveryS is how often a vessel's name is repeated, for plotters that have connected since.
const particularsEveryS = 10

// plotter writes NMEA for chart plotters. A plotter knows an AIS target by its MMSI alone, so a track
// goes as one only if it has an MMSI to itself. Any other is a radar target.
type plotter struct {
	targets *numbering
	writer  ais.Writer
	meter   meter
	last    batch
}

func newPlotter(m meter) *plotter {
	return &plotter{targets: newNumbering(radar.TargetNumbers), meter: m}
}

func (p *plotter) sentences(s *scene) batch {
	var b []byte
	holders := make(map[uint32]int, len(s.sightings))
	for _, t := range s.sightings {
		holders[t.MMSI]++
		if t.Flags&api.Distress != 0 { // a radar target has no other way to say so
			b = nmea.AppendText(b, "DISTRESS TRACK "+t.ID)
		}
	}
	var targets []sighting
	for _, t := range s.sightings {
		if !ais.CanSend(t.MMSI) || holders[t.MMSI] > 1 || t.Flags&api.MMSIConflict != 0 {
			targets = append(targets, t)
			continue
		}
		b = accuracy.Append(b, accuracy.OfMMSI(t.MMSI), t.Track, t.timeMs)
		b = p.writer.AppendPosition(b, t.Track, t.timeMs)
		if t.Particulars != nil && (t.timeMs/1000+int64(t.MMSI))%particularsEveryS == 0 {
			b = p.writer.AppendParticulars(b, t.MMSI, t.Particulars)
		}
	}
	news, unnumbered := p.targets.update(targets, time.Now().UnixMilli())
	p.meter.unnumbered.Set(float64(unnumbered))
	made := p.last.next(news)
	for _, t := range news {
		if !t.ended {
			b = accuracy.Append(b, accuracy.OfNumber(t.number), t.Track, t.timeMs)
		}
		from := len(b)
		if b = radar.AppendTarget(b, t.number, t.Track, t.timeMs, t.ended); t.ended {
			made.ends = append(made.ends, end{t.number, made.turn, slices.Clone(b[from:])})
		}
	}
	if unnumbered > 0 {
		b = nmea.AppendText(b, fmt.Sprintf("%d RADAR TARGETS NOT SHOWN", unnumbered))
	}
	if len(s.missing) > 0 {
		b = nmea.AppendText(b, fmt.Sprintf("NO PICTURE OF %d REGIONS", len(s.missing)))
	}
	if len(s.unwatched) > 0 {
		b = nmea.AppendText(b, fmt.Sprintf("%d REGIONS MAY LACK VESSELS", len(s.unwatched)))
	}
	made.bytes, p.last = b, made
	return made
}
