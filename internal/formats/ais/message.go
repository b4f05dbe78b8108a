package ais

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"coastpic/api"
	"coastpic/internal/formats/accuracy"
	"coastpic/internal/formats/fix"
	"coastpic/internal/formats/nmea"
)

// The layouts here are those of ITU-R M.1371-5, annex 8, and of M.1371-6 for type 28. Offsets and widths are in bits.

const (
	headerBits                = 38 // the type, the repeat indicator and the MMSI
	aircraft, aidToNavigation = 9, 21
	shortAid                  = 28 // an aid's report in one slot, with no name
	// doNotRepeat is the last value of the repeat indicator. A feed of a fused picture, such as ours, sets it.
	doNotRepeat = 3
)

// neededBits has an entry for each type of message that tells of something afloat. It stops at the last field
// that is read, since many transponders leave off the end.
var neededBits = map[uint32]int{1: 143, 2: 143, 3: 143, 5: 270, aircraft: 134, 18: 139, 19: 301, aidToNavigation: 270, 24: 160, 27: 95, shortAid: 104}

// bits is a message.
type bits struct{ nmea.Bits }

func unarmour(payload string, fillBits int) (bits, error) {
	b, err := nmea.Unarmour(payload, fillBits)
	return bits{b}, err
}

// position is a position report. What the transponder does not know is NaN.
type position struct {
	lat, lon        float64
	speed           float64 // m/s
	unit            speedUnit
	course, heading float64
	second          uint32 // of the minute, UTC; 60 if unknown, and above that if the fix is not a satellite's
	accurate        bool   // better than 10 m, it claims
	classB          bool
	longRange       bool
	status          api.Optional[uint8]
	beacon, aid     bool
	flies           bool
	thinned         bool               // it is from an archive, which may keep only a message each minute or two
	relayed         bool               // it is not straight from the transponder
	fused           bool               // no transponder ever sent it: it is of another system's picture, which may rest on a radar, or on ours
	stated          accuracy.Statement // how well that picture knew it, if it has said
}

func (b bits) kind() uint32 { return b.Unsigned(0, 6) }
func (b bits) mmsi() uint32 { return b.Unsigned(8, 30) }

// wanted is false for base stations and the system's own housekeeping.
func (b bits) wanted(withAids bool) (bool, error) {
	if b.Length < headerBits {
		return false, fmt.Errorf("%w: the message has only %d bits", fix.ErrFragment, max(b.Length, 0))
	}
	needed, wanted := neededBits[b.kind()]
	if b.Length < needed {
		return false, fmt.Errorf("a message of type %d has only %d bits", b.kind(), b.Length)
	}
	if b.isOfAid() {
		return withAids && b.isRealAid(), nil
	}
	return wanted, nil
}

func (b bits) isOfAid() bool { return b.kind() == aidToNavigation || b.kind() == shortAid }

// The types of station in a short aid's report that need care. The rest lie still.
const virtualAid, mobileAid = 4, 5

func (b bits) stationType() uint32 { return b.Unsigned(101, 3) }

// isRealAid is false for a virtual aid, which marks empty water.
func (b bits) isRealAid() bool {
	if b.kind() == shortAid {
		return b.stationType() != virtualAid
	}
	return b.Unsigned(269, 1) == 0
}

// misnumbered marks an aid whose MMSI would pass for a ship's, as many platforms' and older lights' do. It is above an MMSI's 30 bits.
const misnumbered = 1 << 30

func (b bits) sender() uint32 {
	if b.isOfAid() && !isAid(b.mmsi()) {
		return b.mmsi() | misnumbered
	}
	return b.mmsi()
}

// isAid reports whether an MMSI is that of an aid to navigation, such as a buoy.
func isAid(mmsi uint32) bool { return mmsi/10_000_000 == 99 }

// isBeacon reports whether an MMSI is that of a SART, a man-overboard device or an EPIRB.
func isBeacon(mmsi uint32) bool { return slices.Contains([]uint32{970, 972, 974}, mmsi/1_000_000) }

func (b bits) hasPosition() bool {
	return slices.Contains([]uint32{1, 2, 3, aircraft, 18, 19, aidToNavigation, 27, shortAid}, b.kind())
}

// position returns the position in a message, if it has one and the transponder knows it.
func (b bits) position() (p position, known bool) {
	switch b.kind() {
	case 1, 2, 3:
		p = b.motion(50)
		p.status, p.beacon = api.Some(uint8(b.Unsigned(38, 4))), isBeacon(b.mmsi())
	case aircraft:
		p = position{
			speed: b.below(1023, 50, 10) * nmea.MetresPerSecondPerKnot, accurate: b.Unsigned(60, 1) == 1,
			lon: float64(b.Signed(61, 28)) / 600_000, lat: float64(b.Signed(89, 27)) / 600_000,
			course: b.below(3600, 116, 12) / 10, heading: math.NaN(), second: b.Unsigned(128, 6), flies: true,
		}
	case 18, 19:
		p = b.motion(46)
		p.classB = true
	case aidToNavigation:
		p = position{
			lon: float64(b.Signed(164, 28)) / 600_000, lat: float64(b.Signed(192, 27)) / 600_000, heading: math.NaN(),
			accurate: b.Unsigned(163, 1) == 1, second: b.Unsigned(253, 6), aid: true,
		}
	case shortAid:
		p = position{
			lon: float64(b.Signed(44, 28)) / 600_000, lat: float64(b.Signed(72, 27)) / 600_000, heading: math.NaN(),
			second: b.Unsigned(38, 6), aid: true,
		}
		if b.stationType() == mobileAid {
			p.speed, p.course = math.NaN(), math.NaN()
		}
	case 27:
		p = position{
			lon: float64(b.Signed(44, 18)) / 600, lat: float64(b.Signed(62, 17)) / 600,
			speed: b.below(63, 79, 6) * nmea.MetresPerSecondPerKnot, course: b.below(360, 85, 9), heading: math.NaN(),
			second: noSecond, longRange: true, status: api.Some(uint8(b.Unsigned(40, 4))),
		}
	default:
		return position{}, false
	}
	const radioAt, radioBits = 149, 19 // a repeater keeps the state of the transponder's radio
	p.relayed = b.Unsigned(6, 2) == doNotRepeat
	p.fused = p.relayed && b.kind() == 1 && b.Length >= radioAt+radioBits && b.Unsigned(radioAt, radioBits) == 0
	return p, p.known()
}

// known is false for 91 and 181, which mean "not available", and for the zeros that some transponders without a fix send.
func (p *position) known() bool {
	return math.Abs(p.lat) <= 90 && math.Abs(p.lon) <= 180 && (p.lat != 0 || p.lon != 0)
}

// motion reads the run of fields that classes A and B share.
func (b bits) motion(start int) position {
	return position{
		speed:    b.below(1023, start, 10) / 10 * nmea.MetresPerSecondPerKnot,
		accurate: b.Unsigned(start+10, 1) == 1,
		lon:      float64(b.Signed(start+11, 28)) / 600_000,
		lat:      float64(b.Signed(start+39, 27)) / 600_000,
		course:   b.below(3600, start+66, 12) / 10,
		heading:  b.below(360, start+78, 9),
		second:   b.Unsigned(start+87, 6),
	}
}

// below reads a field in which limit and above mean "not available".
func (b bits) below(limit uint32, start, width int) float64 {
	if value := b.Unsigned(start, width); value < limit {
		return float64(value)
	}
	return math.NaN()
}

func (p *position) berthed() bool {
	const atAnchor, moored = 1, 5
	return p.status.Value == atAnchor || p.status.Value == moored
}

// describe adds what a message says of the vessel to what was known.
func (b bits) describe(h *api.Particulars) {
	switch b.kind() {
	case 5:
		h.CallSign, h.Name, h.ShipType = b.Text(70, 7), b.Text(112, 20), b.Unsigned(232, 8)
		b.measure(240, h)
		if h.IMO = b.Unsigned(40, 30); b.Length >= 302 {
			h.DraughtM, h.Destination = float64(b.Unsigned(294, 8))/10, b.Text(302, min(20, (b.Length-302)/6))
		}
	case aircraft:
		h.Name = cmp.Or(h.Name, "SAR AIRCRAFT")
	case aidToNavigation:
		const extensionAt, mostLetters = 272, 14
		h.Name = b.Text(43, 20)
		if more := b.Text(extensionAt, max(0, min(mostLetters, (b.Length-extensionAt)/6))); more != "" {
			h.Name = fmt.Sprintf("%-20s%s", h.Name, more)
		}
		b.measure(219, h)
	case 19:
		h.Name, h.ShipType = cmp.Or(b.Text(143, 20), h.Name), b.Unsigned(263, 8)
		b.measure(271, h)
	case 24:
		const tenders, partBBits = 98, 162 // a tender gives its mother ship's MMSI in place of its size
		if part := b.Unsigned(38, 2); part == 0 {
			h.Name = b.Text(40, 20)
		} else if part == 1 && b.Length >= partBBits {
			h.ShipType, h.CallSign = b.Unsigned(40, 8), b.Text(90, 7)
			if b.mmsi()/10_000_000 != tenders {
				b.measure(132, h)
			}
		}
	}
}

func (b bits) measure(start int, h *api.Particulars) {
	bow, stern := b.Unsigned(start, 9), b.Unsigned(start+9, 9)
	port, starboard := b.Unsigned(start+18, 6), b.Unsigned(start+24, 6)
	h.LengthM, h.BeamM = bow+stern, port+starboard
	if bow+port == 0 { // the size is known, but not where the antenna is
		stern, starboard = 0, 0
	}
	h.ToBowM, h.ToSternM, h.ToPortM, h.ToStarboardM = float64(bow), float64(stern), float64(port), float64(starboard)
}
