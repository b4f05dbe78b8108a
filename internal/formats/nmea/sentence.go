// Package nmea frames the sentences of NMEA 0183 (IEC 61162-1), which carry both AIS and radar targets.
package nmea

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// The units of the sea.
const (
	MetresPerMile          = 1852.0
	MetresPerSecondPerKnot = MetresPerMile / 3600
)

// Sentence is one line: \tags\$TTSSS,field,field*checksum,trailer.
type Sentence struct {
	Start  byte   // '$', or '!' for encapsulated data such as AIS
	Talker string // the kind of equipment, or "P" for a maker's own sentence
	Type   string
	Fields []string
	// Tags holds the tag block of NMEA 4, such as c (time) and s (station), if there is one.
	Tags map[string]string
	// Trailer is what some networks add after the checksum. Nothing protects it.
	Trailer string
}

// Checksum is the check on the text between a start character and its star.
func Checksum(text []byte) (sum byte) {
	for _, c := range text {
		sum ^= c
	}
	return sum
}

// Parse reads a line. The checksum is required, since a wrong digit moves a vessel by miles.
func Parse(line []byte) (s Sentence, err error) {
	line = bytes.TrimSpace(line)
	if block, tagged := bytes.CutPrefix(line, []byte{'\\'}); tagged {
		block, line, _ = bytes.Cut(block, []byte{'\\'})
		if s.Tags, err = parseTags(block); err != nil {
			return Sentence{}, fmt.Errorf("in the tag block, %w", err)
		}
	}
	if len(line) == 0 || line[0] != '$' && line[0] != '!' {
		return Sentence{}, errors.New("it is not an NMEA sentence, which has $ or ! at its start")
	}
	body, trailer, err := checked(line[1:])
	if err != nil {
		return Sentence{}, err
	}
	fields := strings.Split(body, ",")
	talkerLength := 2
	if strings.HasPrefix(body, "P") {
		talkerLength = 1
	}
	if len(fields[0]) <= talkerLength {
		return Sentence{}, errors.New("the sentence has no type")
	}
	s.Start, s.Talker, s.Type = line[0], fields[0][:talkerLength], fields[0][talkerLength:]
	s.Fields, s.Trailer = fields[1:], trailer
	return s, nil
}

// Field returns a field, or "" where an older version of the sentence stops short of it.
func (s *Sentence) Field(index int) string {
	if index < len(s.Fields) {
		return s.Fields[index]
	}
	return ""
}

// checked returns what lies before and after a checksum that holds.
func checked(text []byte) (body, trailer string, err error) {
	before, after, _ := bytes.Cut(text, []byte{'*'})
	if len(after) < 2 {
		return "", "", errors.New("the checksum is missing")
	}
	stated, err := strconv.ParseUint(string(after[:2]), 16, 8)
	if sum := Checksum(before); err != nil || byte(stated) != sum {
		return "", "", fmt.Errorf("the checksum is %q, but the text gives %02X", after[:2], sum)
	}
	return string(before), string(after[2:]), nil
}

func parseTags(block []byte) (map[string]string, error) {
	body, _, err := checked(block)
	if err != nil {
		return nil, err
	}
	tags := map[string]string{}
	for tag := range strings.SplitSeq(body, ",") {
		name, value, _ := strings.Cut(tag, ":")
		tags[name] = value
	}
	return tags, nil
}
