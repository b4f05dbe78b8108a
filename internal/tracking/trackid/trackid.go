package trackid

import "strings"

// ID names a vessel. It has 40 bits, and 0 is no id.
type ID uint64

const (
	idLetters = 8
	// Crockford's base 32 has no letters that are mistaken in a radio log.
	idAlphabet = "0123456789ABCDEFGHJKMNPQRSTVWXYZ"
)

// Mix returns another id, which depends on every bit of this one and of a number. It is SplitMix64's last step.
func (id ID) Mix(number uint64) ID {
	x := uint64(id)*0x9e3779b97f4a7c15 + number + 1
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return max(1, ID((x^x>>31)>>(64-5*idLetters)))
}

// Minted returns the id that a fusion with some mint makes of this one. A mint of 0 changes nothing.
func (id ID) Minted(mint uint64) ID {
	if mint == 0 {
		return id
	}
	return id.Mix(mint)
}

// AnotherID returns a new id for a vessel that may not keep the one that it has.
func AnotherID(id string, mint uint64, timeMs int64) string {
	return Parse(id).Mix(uint64(timeMs)).Minted(mint).String()
}

func (id ID) String() string {
	var text [idLetters]byte
	for i := range text {
		text[i] = idAlphabet[id>>(5*(idLetters-1-i))&31]
	}
	return string(text[:])
}

// Parse undoes String. It returns 0 for anything else.
func Parse(text string) (id ID) {
	if len(text) != idLetters {
		return 0
	}
	for i := range len(text) {
		digit := strings.IndexByte(idAlphabet, text[i])
		if digit < 0 {
			return 0
		}
		id = id<<5 | ID(digit)
	}
	return id
}
