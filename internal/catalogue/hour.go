package catalogue

import (
	"encoding/binary"
	"errors"
	"iter"
	"slices"
)

// HourMs is the span of the log's clock that one index file covers.
const HourMs = 3_600_000

// HourOf returns the start of the hour that a time is in.
func HourOf(ms int64) int64 { return ms - ms%HourMs }

// Hour stands in the catalogue for the stretches of one past hour.
type Hour struct {
	FirstMs, LastMs int64 // the starts of its first stretch and of its last
	Count           int
	List            Hash // of the stretches alone, so that whoever has their seals can do without the file
	File            Hash
	HasVessels      bool
}

// Index is an hour's file: its stretches, each in stretchBytes, and then the index of its vessels.
type Index struct {
	Stretches []Stretch
	Vessels   []byte // nil if there is no such index
}

const stretchBytes = 7*8 + 4*len(Hash{}) + 1

// ByHour yields the stretches of each hour. They must be in order.
func ByHour(stretches []Stretch) iter.Seq[[]Stretch] {
	return func(yield func([]Stretch) bool) {
		for rest := stretches; len(rest) > 0; {
			count := 1
			for count < len(rest) && HourOf(rest[count].StartMs) == HourOf(rest[0].StartMs) {
				count++
			}
			if !yield(rest[:count]) {
				return
			}
			rest = rest[count:]
		}
	}
}

// Encode returns the file of an index that has some stretch, and its line for the catalogue.
func (x Index) Encode() (h Hour, file []byte) {
	file = make([]byte, 0, len(x.Stretches)*stretchBytes+len(x.Vessels))
	for _, s := range x.Stretches {
		file = s.appendTo(file)
	}
	h = Hour{FirstMs: x.Stretches[0].StartMs, LastMs: x.Stretches[len(x.Stretches)-1].StartMs, Count: len(x.Stretches), List: HashOf(file)}
	file = append(file, x.Vessels...)
	h.File, h.HasVessels = HashOf(file), x.Vessels != nil
	return h, file
}

// Decode checks and reads the hour's file. The index refers to it.
func (h Hour) Decode(file []byte) (Index, error) {
	if HashOf(file) != h.File {
		return Index{}, errors.New("it is not the file that the catalogue names")
	}
	x := Index{Stretches: make([]Stretch, h.Count)}
	for i := range x.Stretches {
		x.Stretches[i] = stretchIn(file[i*stretchBytes:])
	}
	if h.HasVessels {
		x.Vessels = file[h.Count*stretchBytes:]
	}
	return x, nil
}

// Fold puts an hour in the place of the oldest recent stretches, or of another file of the same ones. It reports whether it could.
// The newest stretch always stays among the recent.
func (c *Catalogue) Fold(h Hour) bool {
	if at := slices.IndexFunc(c.Hours, func(old Hour) bool { return old.List == h.List }); at >= 0 {
		c.Hours[at] = h
		return true
	}
	if c.Surveys == 0 || h.Count >= len(c.Recent) {
		return false
	}
	if own, _ := (Index{Stretches: c.Recent[:h.Count]}).Encode(); own.List != h.List {
		return false
	}
	c.Hours, c.Recent = append(c.Hours, h), c.Recent[h.Count:]
	return true
}

func (s Stretch) appendTo(b []byte) []byte {
	for _, number := range [...]int64{s.StartMs, s.PreviousMs, s.BeginMs, s.ClockMs, s.FinalMs, int64(s.First), int64(s.Last)} {
		b = binary.BigEndian.AppendUint64(b, uint64(number))
	}
	for _, hash := range [...]Hash{s.Records, s.PreviousRecords, s.Rules, s.Final} {
		b = append(b, hash[:]...)
	}
	if s.AfterLoss {
		return append(b, 1)
	}
	return append(b, 0)
}

func stretchIn(b []byte) Stretch {
	number := func(i int) int64 { return int64(binary.BigEndian.Uint64(b[8*i:])) }
	hash := func(i int) Hash { return Hash(b[7*8+i*len(Hash{}):]) }
	return Stretch{
		StartMs: number(0), PreviousMs: number(1), BeginMs: number(2), ClockMs: number(3), FinalMs: number(4), First: uint64(number(5)), Last: uint64(number(6)),
		Records: hash(0), PreviousRecords: hash(1), Rules: hash(2), Final: hash(3), AfterLoss: b[stretchBytes-1] != 0,
	}
}
