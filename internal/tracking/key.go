package tracking

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"strings"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
)

// Key stands for a label within its site.
type Key uint64

// KeyOf returns a label's key. Up to seven bytes it is the label itself, after its length, so that
// numbered labels keep their order; beyond that it is 63 bits of a hash.
func KeyOf(label string) Key {
	if len(label) > 7 {
		sum := sha256.Sum256([]byte(label))
		return Key(binary.BigEndian.Uint64(sum[:]) | 1<<63)
	}
	key := Key(0)
	for i := range len(label) {
		key = key<<8 | Key(label[i])
	}
	return key | Key(len(label))<<56
}

func (k Key) hashed() bool { return k>>63 == 1 }

// spell undoes KeyOf, for a key that is not hashed. The label is written after others, and shares their memory.
func (k Key) spell(letters *strings.Builder) string {
	start := letters.Len()
	for left := k >> 56; left > 0; left-- {
		letters.WriteByte(byte(k >> (8 * (left - 1))))
	}
	return letters.String()[start:]
}

// label returns the label with this key, given its text if it is too long to be its own key.
func (k Key) label(long string) string {
	if k.hashed() {
		return long
	}
	return k.spell(new(strings.Builder))
}

// ID names a vessel. It has 40 bits, so 120,000 vessels are unlikely to hold one clash.
type ID uint64

const idLetters = 8

// newID derives an id from the label that founds a track, so that every replica, every revision and
// both sides of a seam choose the same one without asking each other.
func newID(site string, label *LabelMemory) ID {
	return hashID(site, uint64(label.Key), uint64(label.SinceMs))
}

// broadcastID derives an id from what all receivers agree on, so that it does not change when a slow
// one is heard. The square where the vessel began, about 5 km across, tells apart two with one MMSI.
func broadcastID(label *LabelMemory) ID {
	const squaresPerDegree = 20
	r := label.Report
	first := gaussian.Point{Lat: r.Lat, Lon: r.Lon, Ve: r.Ve, Vn: r.Vn}
	first.Advance(float64(1000*label.firstSecond()-label.TimeMs)/1000, geo.ScaleAt(r.Lat))
	square := func(degrees float64) uint64 { return uint64(int64(math.Floor(degrees * squaresPerDegree))) }
	return hashID("", uint64(r.MMSI), uint64(label.firstSecond()), square(first.Lat), square(first.Lon))
}

func (l *LabelMemory) firstSecond() int64 { return (l.SinceMs + 999) / 1000 }

func hashID(text string, numbers ...uint64) ID {
	seed := make([]byte, 0, 64)
	for _, number := range numbers {
		seed = binary.BigEndian.AppendUint64(seed, number)
	}
	sum := sha256.Sum256(append(seed, text...))
	return ID(binary.BigEndian.Uint64(sum[:]) >> (64 - 5*idLetters))
}

// String writes the id in Crockford's base 32, which has no letters that are mistaken on a radio log.
func (id ID) String() string {
	const alphabet = "0123456789ABCDEFGHJKMNPQRSTVWXYZ"
	var text [idLetters]byte
	for i := range text {
		text[i] = alphabet[id>>(5*(idLetters-1-i))&31]
	}
	return string(text[:])
}
