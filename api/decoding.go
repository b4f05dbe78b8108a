package api

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"unicode/utf8"
)

// MaxTracks is the most tracks that are read from one scan or picture. An empty track is two bytes
// when sent and a hundred times that in memory, so a limit on bytes alone is not enough.
const MaxTracks = 250_000

// ErrTooManyTracks is why a message with more than its reader allows is not read.
var ErrTooManyTracks = errors.New("it has too many tracks")

func errTooManyTracks(most int) error {
	return fmt.Errorf("%w: the most is %d", ErrTooManyTracks, most)
}

func errNotUnsigned(name string) error {
	return fmt.Errorf("%q must be a whole number from 0 to %d", name, uint32(math.MaxUint32))
}

func checkLength(name string, have, want int) error {
	if have != want {
		return fmt.Errorf("%q must have %d numbers, not %d", name, want, have)
	}
	return nil
}

// arena cuts a message's small strings and lists from a few blocks, in place of an allocation for
// each. The blocks are small, because whoever keeps one label keeps its whole block.
type arena struct {
	letters     strings.Builder
	sources     []Source
	particulars []Particulars
}

const (
	lettersPerBlock     = 512
	sourcesPerBlock     = 256
	particularsPerBlock = 16
)

func (a *arena) text(b []byte, name string) (string, error) {
	if !utf8.Valid(b) {
		return "", fmt.Errorf("%q must be UTF-8", name)
	}
	if len(b) > a.letters.Cap()-a.letters.Len() {
		a.letters.Reset()
		a.letters.Grow(max(len(b), lettersPerBlock))
	}
	start := a.letters.Len()
	a.letters.Write(b)
	return a.letters.String()[start:], nil
}

// orNew has particulars that are given again add to the earlier ones. Otherwise two bytes could cost a hundred.
func (a *arena) orNew(earlier *Particulars) *Particulars {
	if earlier != nil {
		return earlier
	}
	if len(a.particulars) == 0 {
		a.particulars = make([]Particulars, particularsPerBlock)
	}
	p := &a.particulars[0]
	a.particulars = a.particulars[1:]
	return p
}

// addSource lengthens by one the list that was last returned, or starts a list if given none.
func (a *arena) addSource(list []Source) []Source {
	if len(a.sources) == cap(a.sources) {
		a.sources = append(make([]Source, 0, max(2*len(list), sourcesPerBlock)), list...)
	}
	end := len(a.sources) + 1
	a.sources = a.sources[:end]
	return a.sources[end-len(list)-1 : end : end]
}
