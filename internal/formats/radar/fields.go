package radar

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"coastpic/internal/formats/nmea"
)

// fields reads a sentence's numbers, and keeps the first thing that was wrong with them.
type fields struct {
	*nmea.Sentence
	err error
}

func (f *fields) fail(err error) { f.err = cmp.Or(f.err, err) }

func (f *fields) required(index int, what string, most float64) float64 {
	value, err := strconv.ParseFloat(f.Field(index), 64)
	if err != nil || strings.Trim(f.Field(index), "0123456789.") != "" || !(value >= 0 && value <= most) {
		f.fail(fmt.Errorf("%s is %q, not a number from 0 to %g", what, f.Field(index), most))
		return 0
	}
	return value
}

// optional returns NaN for an empty field.
func (f *fields) optional(index int, what string, most float64) float64 {
	if f.Field(index) == "" {
		return math.NaN()
	}
	return f.required(index, what, most)
}

// step is the worth of a field's last digit. A range of "3.1" miles is a hundred metres from the truth.
func (f *fields) step(index int) float64 {
	_, decimals, _ := strings.Cut(f.Field(index), ".")
	return math.Pow10(-len(decimals))
}

// angle reads degrees and minutes, dddmm.mm, and the letter after them.
func (f *fields) angle(index int, mostDegrees float64, positive, negative string) float64 {
	value := f.required(index, "an angle in degrees and minutes", 100*mostDegrees)
	degrees, minutes := math.Floor(value/100), math.Mod(value, 100)
	side := f.Field(index + 1)
	if minutes >= 60 || side != positive && side != negative {
		f.fail(fmt.Errorf("%q %q is not degrees and minutes, %s or %s", f.Field(index), side, positive, negative))
	}
	if side == negative {
		return -degrees - minutes/60
	}
	return degrees + minutes/60
}

// timeOfDay reads hhmmss.ss, which older radars leave out.
func (f *fields) timeOfDay(index int) (sinceMidnightMs int64, stated bool) {
	if f.Field(index) == "" {
		return 0, false
	}
	clock, err := time.Parse("20060102150405", "19700101"+f.Field(index))
	if err != nil {
		f.fail(fmt.Errorf("the time is %q, not hhmmss.ss", f.Field(index)))
	}
	return clock.UnixMilli(), err == nil
}

// WithoutBadTime returns a line with no time of day, if it is a target's whose time cannot be read.
func WithoutBadTime(line []byte) []byte {
	s, err := nmea.Parse(line)
	layout, isTarget := layouts[s.Type]
	if err != nil || !isTarget {
		return line
	}
	in := &fields{Sentence: &s}
	if in.timeOfDay(layout.time); in.err == nil {
		return line
	}
	s.Fields[layout.time] = ""
	return nmea.Append(nil, "$"+s.Talker+s.Type, s.Fields...)
}
