package recorded

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
	"time"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/formats/ais"
	"coastpic/internal/formats/nmea"
	"coastpic/internal/trial/realdata"
)

// network is a recording of AIS, and how to tell when each of its sentences was heard.
type network struct {
	file     string
	bounds   coast.Bounds
	lat, lon float64 // where its receivers are said to stand
	read     func(file []byte) ([]sentence, error)
}

type sentence struct {
	heardMs int64
	text    string
}

var networks = map[string]network{
	"solent-ais":     {realdata.Solent, coast.Bounds{West: -2, South: 50, East: 0, North: 51.5}, 50.78, -1.1, readSolent},
	"danish-ais":     {realdata.Danish, coast.Bounds{West: -75, South: 5, East: 55, North: 80}, 56, 11, readDanish},
	"australian-ais": {realdata.Australian, coast.Bounds{West: 100, South: -60, East: 170, North: 0}, -33.8, 151.2, readAustralian},
	"world-ais":      {realdata.World, coast.Bounds{West: -179.9, South: -80, East: 179.9, North: 80}, 52, 4, readWorld},
}

// readDanish takes the time of each message from the $PGHP line before it.
func readDanish(file []byte) ([]sentence, error) {
	return timed(file, "GHP", func(s *nmea.Sentence) (time.Time, error) {
		clock, err := time.Parse("2006,1,2,15,4,5", strings.Join(s.Fields[1:min(7, len(s.Fields))], ","))
		ms, msErr := strconv.Atoi(s.Field(7))
		return clock.Add(time.Duration(ms) * time.Millisecond), cmp.Or(err, msErr)
	})
}

// readAustralian takes it from the $GPZDA lines that one station adds each second.
func readAustralian(file []byte) ([]sentence, error) {
	file, err := unzip(file)
	if err != nil {
		return nil, err
	}
	return timed(file, "ZDA", func(s *nmea.Sentence) (time.Time, error) {
		return time.Parse("150405 02 01 2006", strings.Join(s.Fields[:min(4, len(s.Fields))], " "))
	})
}

// readWorld spreads the lines, which have no times, evenly over the span of their base stations' clocks.
func readWorld(file []byte) (sentences []sentence, err error) {
	const firstMs, spanMs = 1331724617000, 197_000
	file, err = unzip(file)
	lines := strings.Fields(string(file))
	for i, line := range lines {
		sentences = append(sentences, sentence{firstMs + spanMs*int64(i)/int64(len(lines)), line})
	}
	return sentences, err
}

func unzip(file []byte) ([]byte, error) {
	unzipped, err := gzip.NewReader(bytes.NewReader(file))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(unzipped)
}

// timed gives each AIS sentence the time of the last clock sentence before it.
func timed(file []byte, clockType string, clockOf func(*nmea.Sentence) (time.Time, error)) (sentences []sentence, err error) {
	var nowMs int64
	for line := range strings.Lines(string(file)) {
		line = strings.TrimSpace(line)
		if s, err := nmea.Parse([]byte(line)); err == nil && s.Type == clockType {
			if clock, err := clockOf(&s); err == nil {
				nowMs = clock.UnixMilli()
			}
		} else if nowMs != 0 && strings.HasPrefix(line, "!") {
			sentences = append(sentences, sentence{nowMs, line})
		}
	}
	if len(sentences) == 0 {
		return nil, errors.New("it holds no AIS sentence with a time")
	}
	return sentences, nil
}

// readSolent turns rows of time, MMSI, latitude, longitude, course and knots back into sentences.
func readSolent(file []byte) (sentences []sentence, err error) {
	const unknownCourse, stillKnots = 360, 0.5
	rows, err := csv.NewReader(bytes.NewReader(file)).ReadAll()
	if err != nil {
		return nil, err
	}
	writer := ais.Writer{RadioState: 1}
	for i := 1; i < len(rows); i++ {
		var mmsi uint32
		var lat, lon, courseDeg, knots float64
		heard, timeErr := time.Parse(time.DateTime, rows[i][0])
		_, err := fmt.Sscan(strings.Join(rows[i][1:], " "), &mmsi, &lat, &lon, &courseDeg, &knots)
		if err := cmp.Or(timeErr, err); err != nil {
			return nil, fmt.Errorf("row %d: %w", i+1, err)
		}
		if courseDeg == unknownCourse && knots > stillKnots {
			continue // our writer cannot say "under way, on an unknown course"
		}
		sin, cos := math.Sincos(courseDeg * math.Pi / 180)
		speed := knots * nmea.MetresPerSecondPerKnot
		track := api.Track{MMSI: mmsi, State: api.State{Lat: lat, Lon: lon, Ve: speed * sin, Vn: speed * cos, Cov: [10]float64{0: 100, 4: 100}}}
		sentences = append(sentences, sentence{heard.UnixMilli(), strings.TrimSpace(string(writer.AppendPosition(nil, &track, heard.UnixMilli())))})
	}
	return sentences, nil
}
