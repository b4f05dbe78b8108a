// Package finder reads bearings. Direction finders have no common protocol, so it takes the two that any can be made to speak:
// a TTM sentence whose distance is ignored, and a line of LABEL,DEGREES or LABEL,DEGREES,SIGMA.
package finder

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"coastpic/api"
	"coastpic/internal/formats/fix"
	"coastpic/internal/formats/nmea"
)

// TypicalSigmaDeg is that of a shore VHF finder on a good site.
const TypicalSigmaDeg = 2

// Reader keeps each label's newest bearing until it is taken. It gives no fixes.
type Reader struct {
	fix.Omissions
	sigmaDeg float64
	newest   map[string]api.Bearing
}

// NewReader takes the sigma of the bearings that state none.
func NewReader(sigmaDeg float64) *Reader {
	return &Reader{sigmaDeg: sigmaDeg, newest: map[string]api.Bearing{}}
}

// ForgetTimes has nothing to forget: a bearing is timed by the scan that takes it.
func (r *Reader) ForgetTimes() {}

// Read takes one line. Any other sentence, and a line that begins with #, only shows that the finder works.
func (r *Reader) Read(line []byte, arrivedMs int64) ([]fix.Fix, error) {
	fields, err := fieldsOf(line)
	switch {
	case fields == nil:
		return nil, err
	case arrivedMs == fix.Untimed:
		return nil, fix.ErrUntimed
	case len(r.newest) >= api.MaxBearings:
		return nil, errors.New("the feed has more labels in a second than any finder has channels")
	}
	b := api.Bearing{Label: strings.TrimSpace(fields[0]), SigmaDeg: r.sigmaDeg}
	b.BearingDeg, err = strconv.ParseFloat(strings.TrimSpace(fields[1]), 64)
	if len(fields) > 2 && strings.TrimSpace(fields[2]) != "" && err == nil {
		b.SigmaDeg, err = strconv.ParseFloat(strings.TrimSpace(fields[2]), 64)
	}
	if err != nil {
		return nil, fmt.Errorf("the bearing or its sigma is no number: %w", err)
	}
	if defect := b.Defect(); defect != "" || !utf8.ValidString(b.Label) {
		return nil, errors.New(cmp.Or(defect, "the label is not UTF-8"))
	}
	r.newest[b.Label] = b
	return nil, nil
}

// fieldsOf returns a line's label, bearing and any sigma, or nil if it has no bearing.
func fieldsOf(line []byte) ([]string, error) {
	if bytes.HasPrefix(line, []byte("#")) {
		return nil, nil
	}
	if !bytes.ContainsAny(line, "$!") {
		// Where fields are parted otherwise, a comma is a decimal one, and the tenths would pass for the bearing.
		if fields := strings.Split(string(line), ","); (len(fields) == 2 || len(fields) == 3) && !strings.ContainsAny(fields[0], ";\t") {
			return fields, nil
		}
		return nil, errors.New("the line is not LABEL,DEGREES or LABEL,DEGREES,SIGMA")
	}
	const number, bearing, reference, status = 0, 2, 3, 11
	switch s, err := nmea.Parse(line); {
	case err != nil || s.Type != "TTM" || s.Field(status) == "L":
		return nil, err
	case s.Field(reference) == "R":
		return nil, errors.New("the bearing is relative: set the finder to give true ones")
	default:
		return []string{s.Field(number), s.Field(bearing)}, nil
	}
}

// HasNews reports whether a bearing has come since the last were taken.
func (r *Reader) HasNews() bool { return len(r.newest) > 0 }

// Take returns those, in order of label.
func (r *Reader) Take() []api.Bearing {
	defer clear(r.newest)
	return slices.SortedFunc(maps.Values(r.newest), func(a, b api.Bearing) int { return strings.Compare(a.Label, b.Label) })
}
