package scan

import (
	"crypto/sha256"
	"encoding/binary"
	"strings"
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

// Hashed reports whether a key is only a hash of its label, which must then be kept beside it.
func (k Key) Hashed() bool { return k>>63 == 1 }

// Spell undoes KeyOf, for a key that is not hashed. The label is written after others, and shares their memory.
func (k Key) Spell(letters *strings.Builder) string {
	const blockBytes = 4096
	if letters.Cap()-letters.Len() < 8 {
		letters.Reset()
		letters.Grow(blockBytes)
	}
	start := letters.Len()
	letters.Write(k.letters(new([8]byte)))
	return letters.String()[start:]
}

// Label returns the label with this key, given its text if it is too long to be its own key.
func (k Key) Label(long string) string {
	if k.Hashed() {
		return long
	}
	return string(k.letters(new([8]byte)))
}

func (k Key) letters(room *[8]byte) []byte {
	binary.BigEndian.PutUint64(room[:], uint64(k))
	return room[8-room[0]:]
}
