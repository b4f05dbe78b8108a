package api

import (
	"crypto/sha256"
	"encoding/hex"
	"iter"
	"slices"
)

// AppendToPicture appends the track as a picture's binary form has it.
func (t *Track) AppendToPicture(b []byte) []byte {
	return putLongNested(b, tracksField, t.put)
}

// Extended is a sealed picture with more tracks after its own, which AppendToPicture has written.
type Extended struct {
	Sealed []byte
	Tracks iter.Seq[[]byte]
}

// each yields the binary form in pieces, without the digest.
func (e Extended) each(yield func([]byte) bool) {
	split, end := 0, 0
	for w := (wireReader{rest: e.Sealed}); w.next() && w.field != digestField; {
		if end = len(e.Sealed) - len(w.rest); w.field <= tracksField {
			split = end
		}
	}
	if !yield(e.Sealed[:split]) {
		return
	}
	for tracks := range e.Tracks {
		if !yield(tracks) {
			return
		}
	}
	yield(e.Sealed[split:end])
}

// Digest is that of the whole picture. It copies nothing.
func (e Extended) Digest() string {
	hash := sha256.New()
	for piece := range e.each {
		hash.Write(piece)
	}
	return hex.EncodeToString(hash.Sum(nil))
}

// Binary returns the whole picture's binary form, given its digest.
func (e Extended) Binary(digest string) []byte {
	size := 0
	for piece := range e.each {
		size += len(piece)
	}
	b := slices.Grow([]byte(nil), size+len(digest)+2)
	for piece := range e.each {
		b = append(b, piece...)
	}
	return putString(b, digestField, digest)
}
