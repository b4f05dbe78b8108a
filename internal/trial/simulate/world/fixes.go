package world

import (
	"encoding/csv"
	"errors"
	"io"
	"math"
	"os"
	"strconv"
	"time"

	"coastpic/internal/coast"
	"coastpic/internal/trial/simulate/plane"
)

// fix is one row of an AIS recording.
type fix struct {
	plane.Motion
	timeMs      int64 // from the recording's first usable row
	hasVelocity bool
}

// readFixes reads each MMSI's fixes from a CSV file, passing over rows that it cannot use.
func readFixes(path string, bounds coast.Bounds, chart plane.Chart) (map[string][]fix, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	rows := csv.NewReader(file)
	rows.FieldsPerRecord = -1
	fixes, firstMs := map[string][]fix{}, int64(0)
	for {
		row, err := rows.Read()
		if errors.Is(err, io.EOF) {
			break
		}
		if _, badRow := errors.AsType[*csv.ParseError](err); err != nil && !badRow {
			return nil, err
		}
		if f, ok := parseFix(row, bounds, chart); ok {
			if len(fixes) == 0 {
				firstMs = f.timeMs
			}
			f.timeMs -= firstMs
			fixes[row[1]] = append(fixes[row[1]], f)
		}
	}
	if len(fixes) == 0 {
		return nil, errors.New("no row is a fix within the scenario's bounds: the columns must be " +
			"time (2016-01-12 13:02:11.218), MMSI, latitude, longitude, course in degrees and speed in knots")
	}
	return fixes, nil
}

func parseFix(row []string, bounds coast.Bounds, chart plane.Chart) (fix, bool) {
	if len(row) < 6 {
		return fix{}, false
	}
	at, err := time.Parse(time.DateTime, row[0])
	lat, lon, course, speedMps := number(row[2]), number(row[3]), number(row[4]), number(row[5])*knotMps
	if err != nil || !bounds.Contains(lat, lon) {
		return fix{}, false
	}
	f := fix{Motion: plane.Motion{Position: chart.Point(lat, lon)}, timeMs: at.UnixMilli()}
	// A course of 360 means that it is unknown.
	if f.hasVelocity = course >= 0 && course < 360 && speedMps >= 0 && speedMps < fastestMps; f.hasVelocity {
		f.Velocity = plane.Heading(course * plane.Radian).Times(speedMps)
	}
	return f, true
}

// number returns NaN, which fails every comparison, for what is not a number.
func number(text string) float64 {
	value, err := strconv.ParseFloat(text, 64)
	if err != nil {
		return math.NaN()
	}
	return value
}
