// Package nmea frames the sentences of NMEA 0183 (IEC 61162-1), which carry both AIS and radar targets.
package nmea

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"coastpic/internal/formats/fix"
)

// The units of the sea.
const (
	MetresPerMile          = 1852.0
	MetresPerSecondPerKnot = MetresPerMile / 3600
)

// Sentence is one line: time \tags\$TTSSS,field,field*checksum,trailer.
type Sentence struct {
	Start  byte   // '$', or '!' for encapsulated data such as AIS
	Talker string // the kind of equipment, or "P" for a maker's own sentence
	Type   string
	Fields []string
	// Tags holds the tag blocks of NMEA 4, such as c (time) and s (station). The block next to the sentence goes before a relay's.
	Tags map[string]string
	// Trailer is what some networks add after the checksum. Nothing protects it.
	Trailer string
	// LoggedMs is the time that a logger has put before the line, or 0. Nothing protects that either.
	LoggedMs int64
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
	line = TrimNoise(bytes.TrimSpace(line))
	if start := bytes.IndexAny(line, `\$!`); start > 0 {
		if s.LoggedMs = loggedMs(line[:start]); s.LoggedMs != 0 {
			line = line[start:]
		}
	}
	for len(line) > 0 && line[0] == '\\' {
		var block []byte
		block, line, _ = bytes.Cut(line[1:], []byte{'\\'})
		line = TrimNoise(line)
		if err := s.addTags(block); err != nil {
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
	for i := range fields {
		fields[i] = strings.TrimSpace(fields[i])
	}
	talkerLength := 2
	if strings.HasPrefix(body, "P") {
		talkerLength = 1
	}
	if len(fields[0]) <= talkerLength {
		return Sentence{}, errors.New("the sentence has no type")
	}
	s.Start, s.Talker, s.Type = line[0], fields[0][:talkerLength], fields[0][talkerLength:]
	if next := strings.IndexAny(trailer, `\$!`); next >= 0 { // a stalled feed may have begun another line
		trailer = trailer[:next]
	}
	s.Fields, s.Trailer = fields[1:], trailer
	return s, nil
}

// IsNoise reports whether a character is one that no sentence has.
func IsNoise(r rune) bool { return r != '\t' && (r < ' ' || r > '~') }

// TrimNoise drops the few stray bytes that a serial line may put before a sentence. More of them, or any
// text, may be what is left of its time, and without that an old position would pass for new.
func TrimNoise(line []byte) []byte {
	const mostBytes = 8
	rest := bytes.TrimLeftFunc(line, IsNoise)
	if len(line)-len(rest) > mostBytes {
		return line
	}
	return rest
}

func loggedMs(prefix []byte) int64 {
	prefix = bytes.TrimFunc(prefix, IsNoise)
	return fix.ParseTimeMs(string(bytes.Trim(prefix, " \t,;:|[]\"")))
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

func (s *Sentence) addTags(block []byte) error {
	body, _, err := checked(block)
	if err != nil {
		return err
	}
	if s.Tags == nil {
		s.Tags = map[string]string{}
	}
	for tag := range strings.SplitSeq(body, ",") {
		name, value, _ := strings.Cut(tag, ":")
		s.Tags[name] = value
	}
	return nil
}

// ReceivedMs returns the c of a tag block, or else the Unix time with which the US Coast Guard's format ends, or else a logger's time.
// It is 0 if there is none.
func (s *Sentence) ReceivedMs() (int64, error) {
	if text, tagged := s.Tags["c"]; tagged {
		if ms := fix.ParseTimeMs(text); ms != 0 {
			return ms, nil
		}
		return 0, fmt.Errorf("the tag c:%s is not a Unix time", text)
	}
	return cmp.Or(fix.ParseTimeMs(s.Trailer[strings.LastIndexByte(s.Trailer, ',')+1:]), s.LoggedMs), nil
}
