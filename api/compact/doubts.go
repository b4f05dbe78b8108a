package compact

import (
	"encoding/binary"
	"errors"
	"math"
	"strings"

	"coastpic/api"
)

// DoubtsContentType names a stream that was asked for with doubts=all. Each frame has the picture's unheard
// sectors after its header, and each track is followed by its [Doubts].
const DoubtsContentType = "application/vnd.coastpic.compact-doubts"

// Doubts is what a track says about its uncertainty beyond the ellipse of its centre.
type Doubts struct {
	Hull      Ellipse // cov less extent: it covers some part of the vessel
	BoundM    float64 // 0 if unknown
	Witnesses int
	PartOf    string
}

// DoubtedTrack is a track of a stream with doubts. Its Flags are complete, where a plain stream has only the first eight.
type DoubtedTrack struct {
	Track
	Doubts
}

const fixedDoubtsBytes = 11 // before the characters of part_of

var errDoubtsCutShort = errors.New("a compact frame's doubts are cut short")

// AppendUnheard appends what comes between a frame's header and its tracks.
func AppendUnheard(b []byte, sectors []string) []byte {
	list := strings.Join(sectors, ",")
	return append(binary.LittleEndian.AppendUint16(b, uint16(len(list))), list...)
}

// UnheardSize returns the size of what AppendUnheard put at the start of b.
func UnheardSize(b []byte) (int, error) {
	if len(b) < 2 || len(b) < 2+int(binary.LittleEndian.Uint16(b)) {
		return 0, errDoubtsCutShort
	}
	return 2 + int(binary.LittleEndian.Uint16(b)), nil
}

// AppendDoubts appends what follows a track.
func AppendDoubts(b []byte, t *api.Track) []byte {
	hull, bound := t.WithoutExtent(), uint16(0)
	major, minor, angle := roundOutward(hull.Cov[0], hull.Cov[1], hull.Cov[4])
	if t.BoundM > 0 {
		bound = sigmaCode(max(t.BoundM, leastSigmaM) + positionErrorM)
	}
	for _, code := range [...]uint16{major, minor, angle, bound} {
		b = binary.LittleEndian.AppendUint16(b, code)
	}
	return appendText(append(b, byte(min(t.Witnesses, math.MaxUint8)), byte(t.Flags>>8)), t.PartOf)
}

// DoubtsSize returns the size of the doubts with which b starts.
func DoubtsSize(b []byte) (int, error) {
	if len(b) < fixedDoubtsBytes || len(b) < fixedDoubtsBytes+int(b[fixedDoubtsBytes-1]) {
		return 0, errDoubtsCutShort
	}
	return fixedDoubtsBytes + int(b[fixedDoubtsBytes-1]), nil
}

// DoubtedTracks decodes all that follows a frame's header in a stream with doubts, as [Reader.NextUndecoded] returns it.
func DoubtedTracks(b []byte) (tracks []DoubtedTrack, unheard []string, err error) {
	size, err := UnheardSize(b)
	if err != nil {
		return nil, nil, err
	}
	if size > 2 {
		unheard = strings.Split(string(b[2:size]), ",")
	}
	for b = b[size:]; len(b) > 0; {
		var track DoubtedTrack
		if b, err = track.take(b); err != nil {
			return nil, nil, err
		}
		tracks = append(tracks, track)
	}
	return tracks, unheard, nil
}

func (t *DoubtedTrack) take(b []byte) (rest []byte, err error) {
	if b, err = t.Track.take(b); err != nil {
		return nil, err
	}
	size, err := DoubtsSize(b)
	if err != nil {
		return nil, err
	}
	t.Doubts = Doubts{Hull: ellipseAt(b), Witnesses: int(b[8]), PartOf: string(b[fixedDoubtsBytes:size])}
	if bound := binary.LittleEndian.Uint16(b[6:]); bound != 0 {
		t.BoundM = sigmaM(bound)
	}
	t.Flags |= api.Flags(b[9]) << 8
	return b[size:], nil
}
