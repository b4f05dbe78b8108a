package site

import (
	"bufio"
	"bytes"
	"regexp"
	"slices"

	"coastpic/api"
	"coastpic/internal/formats/ais"
	"coastpic/internal/formats/asterix"
	"coastpic/internal/formats/finder"
	"coastpic/internal/formats/fix"
	"coastpic/internal/formats/ivef"
	"coastpic/internal/formats/nmea"
	"coastpic/internal/formats/radar"
)

// Format is how one kind of sensor is read, and how often its targets are reported.
type Format struct {
	reader fix.Reader
	split  bufio.SplitFunc
	text   bool
	// foreign tells a sound frame that is of another kind of sensor, and so no sign of this one's life.
	foreign func(frame []byte) bool
	// own tells a sound frame that only the sensor itself sends. A receiver or compass on the same multiplexer outlives it.
	own func(frame []byte) bool
	// unusable says what a frame shows that the reader has refused.
	unusable func(frame []byte) sign
	// delaySigmaS is the doubt about when a target was seen, if it is timed by its arrival. AIS's own model has that already.
	delaySigmaS float64
	// A target is reported when it has a new fix, but no sooner than leastGapMs after its last report,
	// and otherwise every repeatMs. journal/making-scans.md compares the choices.
	leastGapMs, repeatMs int64
	// numbered is true if the sensor gives a lost target's name to a new one.
	numbered bool
	// greeting is sent to a server on connecting. answer returns what is owed for a frame, and fails if the connection must end.
	greeting func() []byte
	answer   func(frame []byte) ([]byte, error)
	// remote is true if every fix is sent as a late one.
	remote bool
	// bearings is the reader, if it gives those and no fixes.
	bearings *finder.Reader
}

// AIS reads AIS sentences, or a table of them. Reports are two seconds apart at least, since the cluster expects a
// label that came in two seconds running to come in every second.
func AIS(withAids bool) Format {
	return Format{
		reader: ais.NewReader(withAids), split: scanLines, text: true, foreign: sentenceOf("TTM", "TLL", "TTD"), unusable: unusableOf("VDM", "VDO"),
		own:        spokenBy([]string{"AI", "AB", "AD", "AN", "AR", "AS", "AT", "AX", "BS", "SA"}, "VDM", "VDO"),
		leastGapMs: 2000, repeatMs: 5000,
	}
}

// Remote reads the same from satellites, LRIT or VMS. Each message must carry its time, and they may come in any order.
func Remote(withAids bool) Format {
	format, reader := AIS(withAids), ais.NewReader(withAids)
	format.reader, format.remote, reader.Unordered = reader, true, true
	return format
}

// origin returns where a sensor that moves is, or nil.
func (f *Format) origin() *api.Origin {
	if reader, mayMove := f.reader.(*radar.Reader); mayMove {
		return reader.Origin()
	}
	return nil
}

// Radar reads TTM, TTD and TLL sentences.
func Radar(sensor radar.Sensor) Format {
	ofARadar := spokenBy([]string{"RA"}, "TTM", "TLL", "TTD", "TLB", "RSD")
	own := func(line []byte) bool {
		s, _ := nmea.Parse(line) // a line that is no sentence names no source
		return ofARadar(line) && !sensor.IsAnothers(&s)
	}
	return Format{
		reader: radar.NewReader(sensor), split: scanLines, text: true, foreign: sentenceOf("VDM", "VDO"), unusable: unusableOf("TTM", "TLL", "TTD"),
		own: own, delaySigmaS: fix.ArrivalSigmaS, repeatMs: 1000, numbered: true,
	}
}

// Bearings reads those of a direction finder or a camera, from a live feed.
func Bearings(sigmaDeg float64) Format {
	reader := finder.NewReader(sigmaDeg)
	return Format{
		reader: reader, bearings: reader, split: scanLines, text: true, foreign: sentenceOf("VDM", "VDO"),
		own: func([]byte) bool { return true }, unusable: func([]byte) sign { return refused },
	}
}

// ASTERIX reads data blocks of categories 010, 034, 048 and 062.
func ASTERIX(sensor asterix.Sensor) Format {
	return Format{
		reader: asterix.NewReader(sensor), split: asterix.ScanBlocks, foreign: asterix.Foreign, unusable: unusableBlock,
		own:         func(block []byte) bool { return !asterix.Foreign(block) },
		delaySigmaS: fix.ArrivalSigmaS, repeatMs: 1000, numbered: true,
	}
}

// IVEF reads another system's picture. The errors, in m and m/s, are for tracks that state none.
func IVEF(login ivef.Login, positionSigmaM, speedSigma float64) Format {
	unusable := func(frame []byte) sign {
		if ivef.HasObject(frame) {
			return missed
		}
		return refused
	}
	return Format{
		reader: ivef.NewReader(positionSigmaM, speedSigma), split: ivef.ScanFrames, unusable: unusable,
		foreign: func([]byte) bool { return false }, own: ivef.ShowsLife, greeting: login.Request, answer: ivef.Answer,
		delaySigmaS: fix.ArrivalSigmaS, repeatMs: 1000, numbered: true,
	}
}

func sentenceOf(types ...string) func(line []byte) bool {
	return func(line []byte) bool {
		s, err := nmea.Parse(line)
		return err == nil && slices.Contains(types, s.Type)
	}
}

// spokenBy is for a sensor that is one of some talkers, or is alone in sending some types. A sound line that is no sentence is a table's.
func spokenBy(talkers []string, types ...string) func(line []byte) bool {
	return func(line []byte) bool {
		s, err := nmea.Parse(line)
		return err != nil && !bytes.ContainsAny(line, "$!") || slices.Contains(talkers, s.Talker) || slices.Contains(types, s.Type)
	}
}

// unusableOf is for a sensor that tells of targets in sentences of some types.
func unusableOf(types ...string) func(line []byte) sign {
	return func(line []byte) sign {
		switch {
		case sentenceOf(types...)(line):
			return missed
		case slices.ContainsFunc(types, func(name string) bool { return bytes.Contains(line, []byte(name+",")) }):
			return spoiled
		}
		return refused
	}
}

// unusableBlock has no checksum to tell it whether a block of tracks is sound.
func unusableBlock(block []byte) sign {
	if asterix.OfTargets(block) {
		return spoiled
	}
	return refused
}

const lineEndings, longestLineBytes = "\r\n", 2048

// joint is a sentence's checksum and trailer, and the start of a sentence or tag block that follows with no line ending.
var joint = regexp.MustCompile(`[$!][A-Z][A-Z0-9]{2,},[^*]*\*[[:xdigit:]]{2}[^$!\\]*([$!][A-Z][A-Z0-9]{2,},|\\\w+:)`)

// scanLines cuts at either line ending or a joint, passes over empty lines, and cuts noise that has no ending
// into pieces, so that nothing that a feed sends can stop it.
func scanLines(data []byte, atEOF bool) (advance int, line []byte, err error) {
	start := len(data) - len(bytes.TrimLeft(data, lineEndings))
	rest := data[start:min(len(data), start+longestLineBytes)]
	if at := joint.FindSubmatchIndex(firstLine(rest)); at != nil {
		return start + at[2], rest[:at[2]], nil
	}
	if end := bytes.IndexAny(rest, lineEndings); end >= 0 {
		return start + end + 1, rest[:end], nil
	}
	if len(rest) == longestLineBytes || atEOF && len(rest) > 0 {
		return start + len(rest), rest, nil
	}
	return start, nil, nil
}
