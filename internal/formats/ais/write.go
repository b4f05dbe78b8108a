package ais

import (
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"coastpic/api"
	"coastpic/internal/formats/display"
	"coastpic/internal/formats/nmea"
)

// CanSend reports whether a number can be sent as a vessel's MMSI. A longer one would be cut down to another vessel's.
func CanSend(mmsi uint32) bool { return mmsi > 0 && mmsi <= 999_999_999 && !isAid(mmsi) }

// Writer writes tracks as AIVDM sentences. Whatever the picture does not know is sent as "not available".
type Writer struct {
	// RadioState is 0 for a picture. A trial that plays a transponder sets another, since readers tell the two apart by it.
	RadioState int

	series int // tells the parts of one message from those of the next
	// told gives, by MMSI, the second of the last measurement that has been sent.
	told     map[uint32]int64
	prunedMs int64
}

// isNews reports whether a measurement has yet to be sent, and is young enough for its second of the minute to say when it was.
func (w *Writer) isNews(mmsi uint32, seenMs, timeMs int64) bool {
	const oldestMs = 20_000
	if w.told == nil {
		w.told = map[uint32]int64{}
	}
	if timeMs-w.prunedMs > oldestMs {
		maps.DeleteFunc(w.told, func(_ uint32, toldMs int64) bool { return timeMs-toldMs > 2*oldestMs })
		w.prunedMs = timeMs
	}
	if timeMs-seenMs > oldestMs || seenMs <= w.told[mmsi] {
		return false
	}
	w.told[mmsi] = seenMs
	return true
}

// AppendPosition appends a message of type 1, for a track of the picture for timeMs. Each measurement is sent once, with its own second
// and the position at that second. In between, the picture's position is marked as dead reckoning, or it would pass for a new fix.
// A track with no SeenMs was measured at timeMs.
func (w *Writer) AppendPosition(b []byte, t *api.Track, timeMs int64) []byte {
	const (
		stepsPerDegree, accurateM = 600_000, 10
		noTurn, noHeading         = -128, 511
		fastestDeciknots          = 1022
	)
	state, second := t.State, byDeadReckoning
	if seenMs := display.SeenMs(t, timeMs) / 1000 * 1000; t.SeenMs == 0 || t.Flags&api.Remote == 0 && w.isNews(t.MMSI, seenMs, timeMs) {
		state, second = display.Before(t, timeMs/1000*1000-seenMs), int(seenMs/1000%60)
	}
	lat, lon := math.Round(state.Lat*stepsPerDegree), math.Round(state.Lon*stepsPerDegree)
	// One bit is all that the message says about uncertainty: whether the position is within 10 m. It claims no more than the picture does.
	accurate := 0
	nowM, _, _ := display.PositionSpread(&api.State{Lat: state.Lat, Lon: state.Lon, Cov: t.Cov}, lat/stepsPerDegree, lon/stepsPerDegree).Axes()
	if thenM, _, _ := display.PositionSpread(&state, lat/stepsPerDegree, lon/stepsPerDegree).Axes(); display.Sigmas95*max(nowM, thenM) <= accurateM {
		accurate = 1
	}
	heading := noHeading
	if t.HeadingDeg.Given {
		heading = int(math.Round(t.HeadingDeg.Value)) % 360
	}
	speed, courseDeg := display.Motion(&t.State)

	d := newDraft(1, t.MMSI)
	d.put(4, statusOf(t))
	d.put(8, noTurn)
	d.put(10, int(min(fastestDeciknots, math.Round(10*speed/nmea.MetresPerSecondPerKnot))))
	d.put(1, accurate)
	d.put(28, int(lon))
	d.put(27, int(lat))
	d.put(12, int(math.Round(10*courseDeg))%3600)
	d.put(9, heading)
	d.put(6, second)
	d.put(6, 0) // manoeuvre, spare and integrity monitoring
	d.put(19, w.RadioState)
	return w.appendSentences(b, d)
}

// statusOf never leaves an active beacon's status undefined, which a plotter takes for a beacon under test.
func statusOf(t *api.Track) int {
	switch {
	case t.Flags&api.Distress != 0 && isBeacon(t.MMSI):
		return activeStatus
	case t.Status.Given:
		return int(t.Status.Value)
	}
	return undefinedStatus
}

// AppendParticulars appends a message of type 5.
func (w *Writer) AppendParticulars(b []byte, mmsi uint32, p *api.Particulars) []byte {
	const noHour, noMinute, lastShipType, lastIMO = 24, 60, 99, 1<<30 - 1
	const longestM, widestM, deepestDecimetres = 511, 63, 255
	shipType := p.ShipType
	if shipType > lastShipType {
		shipType = 0
	}
	imo := p.IMO
	if imo > lastIMO {
		imo = 0
	}
	d := newDraft(5, mmsi)
	d.put(2, 0) // version
	d.put(30, int(imo))
	d.putText(7, p.CallSign)
	d.putText(20, p.Name)
	d.put(8, int(shipType))
	// A track's position is its hull's centre, so that is where the antenna is said to be.
	lengthM, beamM := p.SizeM()
	d.putHalves(9, min(int(math.Round(lengthM)), 2*longestM))
	d.putHalves(6, min(int(math.Round(beamM)), 2*widestM))
	d.put(13, 0) // kind of receiver, and month and day of arrival
	d.put(5, noHour)
	d.put(6, noMinute)
	d.put(8, int(min(math.Round(10*p.DraughtM), deepestDecimetres)))
	d.putText(20, p.Destination)
	d.put(2, 0b10) // no terminal, and a spare
	return w.appendSentences(b, d)
}

func (w *Writer) appendSentences(b []byte, d *draft) []byte {
	const mostCharacters = 60 // keeps a sentence within its 82
	characters, fill := d.armour()
	parts, series := slices.Collect(slices.Chunk(characters, mostCharacters)), ""
	if len(parts) > 1 {
		w.series = (w.series + 1) % 10
		series = strconv.Itoa(w.series)
	}
	for i, part := range parts {
		padding := "0"
		if i == len(parts)-1 {
			padding = strconv.Itoa(fill)
		}
		b = nmea.Append(b, "!AIVDM", strconv.Itoa(len(parts)), strconv.Itoa(i+1), series, "A", string(part), padding)
	}
	return b
}

// draft is a message being written, in groups of six bits.
type draft struct {
	sixes []byte
	bits  int
}

func newDraft(messageType int, mmsi uint32) *draft {
	d := &draft{sixes: make([]byte, 0, 72)}
	d.put(6, messageType)
	d.put(2, doNotRepeat) // it is not the vessel's own word, and must never go on the air
	d.put(30, int(mmsi))
	return d
}

// put appends the low bits of a number, which for a negative one are its two's complement.
func (d *draft) put(bits, value int) {
	for i := bits - 1; i >= 0; i-- {
		if d.bits%6 == 0 {
			d.sixes = append(d.sixes, 0)
		}
		d.sixes[d.bits/6] |= byte(value>>i&1) << (5 - d.bits%6)
		d.bits++
	}
}

func (d *draft) putHalves(bitsEach, whole int) {
	d.put(bitsEach, whole-whole/2)
	d.put(bitsEach, whole/2)
}

// putText appends text, cut or padded to a length. The alphabet is ASCII's 32 to 95, and @ ends the text.
func (d *draft) putText(length int, text string) {
	letters := []rune(strings.ToUpper(text))
	for i := range length {
		switch {
		case i >= len(letters):
			d.put(6, '@')
		case letters[i] < ' ' || letters[i] > '_' || letters[i] == '@':
			d.put(6, '?')
		default:
			d.put(6, int(letters[i]))
		}
	}
}

// armour turns each six bits into a printable character, and says how many bits fill out the last.
func (d *draft) armour() (characters []byte, fill int) {
	const alphabet = "0123456789:;<=>?@ABCDEFGHIJKLMNOPQRSTUVW`abcdefghijklmnopqrstuvw"
	for _, six := range d.sixes {
		characters = append(characters, alphabet[six])
	}
	return characters, 6*len(d.sixes) - d.bits
}
