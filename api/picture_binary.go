package api

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"iter"
	"math"
	"math/bits"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	tracksField  = 6
	sourcesField = 12 // of a track
	digestField  = 15
)

// drafts lends the buffers in which a picture is sealed, before its length is known. A sync.Pool lost them to the collector.
var drafts = make(chan []byte, 8)

// drafted returns a copy, of the exact size, of what write appends.
func drafted(write func([]byte) []byte) []byte {
	const mostKeptBytes = 16 << 20
	var draft []byte
	select {
	case draft = <-drafts:
	default:
	}
	draft = write(draft[:0])
	if cap(draft) > mostKeptBytes {
		return draft
	}
	exact := bytes.Clone(draft)
	select {
	case drafts <- draft:
	default:
	}
	return exact
}

// Seal sets the picture's digest and returns its Protocol Buffers form.
func (p *Picture) Seal() []byte { return p.SealWith(p.EachTrack) }

// SealWith is Seal for a picture whose tracks come one by one, and need not be kept.
func (p *Picture) SealWith(tracks iter.Seq[*Track]) []byte {
	return drafted(func(b []byte) []byte {
		b = p.putContent(b, tracks)
		sum := sha256.Sum256(b)
		p.Digest = hex.EncodeToString(sum[:])
		return putString(b, digestField, p.Digest)
	})
}

// EachTrack yields the tracks in place.
func (p *Picture) EachTrack(yield func(*Track) bool) {
	for i := 0; i < len(p.Tracks) && yield(&p.Tracks[i]); i++ {
		continue
	}
}

// AppendBinary appends the picture's Protocol Buffers form, with the digest as it stands. It never fails.
func (p *Picture) AppendBinary(b []byte) ([]byte, error) {
	return putString(p.putContent(b, p.EachTrack), digestField, p.Digest), nil
}

func (p *Picture) putContent(b []byte, tracks iter.Seq[*Track]) []byte {
	b = putString(b, 1, p.Region)
	b = putInteger(b, 2, p.TimeMs)
	b = putInteger(b, 3, p.Version)
	b = putInteger(b, 4, p.Revision)
	if p.Final {
		b = putInteger(b, 5, 1)
	}
	const sample = 1000
	count := 0
	for track := range tracks {
		b = track.AppendToPicture(b)
		if count++; count == sample && len(p.Tracks) > sample { // to grow by steps would copy an ocean's picture five times over
			b = slices.Grow(b, len(b)/sample*(len(p.Tracks)-sample)*33/32)
		}
	}
	if p.Stored {
		b = putInteger(b, 7, 1)
	}
	b = putInteger(putStrings(b, 8, p.Unheard), 9, p.MissedMs)
	for i := range p.Bearings {
		b = putLongNested(b, linesField, p.Bearings[i].put)
	}
	return b
}

// UnmarshalBinary reads a picture's Protocol Buffers form. It does not check the digest.
func (p *Picture) UnmarshalBinary(data []byte) error {
	*p = Picture{}
	count := countField(data, tracksField)
	if count > MaxTracks {
		return fmt.Errorf("the picture: %w", errTooManyTracks(MaxTracks))
	}
	p.Tracks = slices.Grow(p.Tracks, count)
	var parts arena
	w := wireReader{rest: data}
	for w.next() {
		if w.field == tracksField {
			p.Tracks = p.Tracks[:len(p.Tracks)+1]
			_, err := p.Tracks[len(p.Tracks)-1].take(w.bytes(), &parts, true)
			w.fail(err)
		} else {
			p.takeHeader(&w, &parts)
		}
	}
	if w.err != nil {
		return fmt.Errorf("the picture: %w", w.err)
	}
	return nil
}

// headerOf reads all of a picture's binary form but its tracks.
func headerOf(encoded []byte) (header Picture, err error) {
	var parts arena
	w := wireReader{rest: encoded}
	for w.next() {
		header.takeHeader(&w, &parts)
	}
	if w.err != nil {
		return Picture{}, fmt.Errorf("the picture: %w", w.err)
	}
	return header, nil
}

// takeHeader reads the current field, unless it is a track.
func (p *Picture) takeHeader(w *wireReader, parts *arena) {
	switch w.field {
	case 1:
		p.Region = w.text(parts, "region")
	case 2:
		p.TimeMs = w.integer()
	case 3:
		p.Version = w.integer()
	case 4:
		p.Revision = int(int32(w.integer()))
	case 5:
		p.Final = w.integer() != 0
	case 7:
		p.Stored = w.integer() != 0
	case 8:
		p.Unheard = append(p.Unheard, w.text(parts, "unheard"))
	case 9:
		p.MissedMs = w.integer()
	case linesField:
		p.Bearings = append(p.Bearings, takeLine(w, parts))
	case digestField:
		p.Digest = w.text(parts, "digest")
	}
}

func (t *Track) put(b []byte) []byte {
	b = putVessel(putString(b, 1, t.ID), &t.State, t.Existence, t.MMSI, t.Particulars)
	b = t.Flags.put(b)
	b = putStrings(b, 11, t.Was)
	for i := range t.Sources {
		b = t.Sources[i].put(b)
	}
	b = putLatest(b, t.HeadingDeg, t.Status, t.SeenMs)
	if t.Extent != [3]float64{} {
		b = putDoubles(b, 16, t.Extent[:])
	}
	b = putDouble(putInteger(b, 17, t.Witnesses), 18, t.BoundM)
	b = putStrings(putString(b, 19, t.PartOf), 20, t.MaybeWas)
	return putString(b, 21, string(t.Identity))
}

// take reads a track. Unless it is to read the sources too, it returns the fields from the first of them on.
func (t *Track) take(data []byte, parts *arena, withSources bool) (sources []byte, err error) {
	w, covCount, extentCount := wireReader{rest: data}, 0, 0
	for before := data; w.next(); before = w.rest {
		switch w.field {
		case 1:
			t.ID = w.text(parts, "id")
		case 7:
			t.Existence = w.double()
		case 8:
			t.MMSI = w.unsigned("mmsi")
		case 9:
			t.Particulars = takeParticulars(&w, parts, t.Particulars)
		case 10:
			t.Flags |= takeFlags(&w)
		case 11:
			t.Was = append(t.Was, w.text(parts, "was"))
		case sourcesField:
			if withSources {
				t.Sources = parts.addSource(t.Sources)
				w.fail(t.Sources[len(t.Sources)-1].take(w.bytes(), parts))
			} else if w.skipShort(sourcesField); sources == nil {
				sources = before
			}
		case 13:
			t.HeadingDeg = Some(w.double())
		case 14:
			t.Status = statusOf(float64(w.integer()))
		case 15:
			t.SeenMs = w.integer()
		case 16:
			extentCount = w.doubles(t.Extent[:], extentCount)
		case 17:
			t.Witnesses = int(w.unsigned("witnesses"))
		case 18:
			t.BoundM = w.double()
		case 19:
			t.PartOf = w.text(parts, "part_of")
		case 20:
			t.MaybeWas = append(t.MaybeWas, w.text(parts, "maybe_was"))
		case 21:
			t.Identity = Class(w.text(parts, "identity"))
		default:
			t.takeField(&w, &covCount)
		}
	}
	w.fail(checkLength("cov", covCount, len(t.Cov)))
	if extentCount > 0 {
		w.fail(checkLength("extent", extentCount, len(t.Extent)))
	}
	return sources, w.err
}

// put writes each flag as the place of its bit, counted from 1.
func (f Flags) put(b []byte) []byte {
	if f == 0 {
		return b
	}
	b, start := openNested(b, 10)
	for rest := uint32(f); rest != 0; rest &= rest - 1 {
		b = append(b, byte(bits.TrailingZeros32(rest)+1))
	}
	return closeNested(b, start)
}

func takeFlags(w *wireReader) (flags Flags) {
	if w.kind == protowire.VarintType {
		return 1 << (w.scalar - 1)
	}
	for packed := w.bytes(); len(packed) > 0; {
		place, n := protowire.ConsumeVarint(packed)
		if n < 0 {
			w.broken(n)
			break
		}
		flags, packed = flags|1<<(place-1), packed[n:]
	}
	return flags
}

// put is most of a picture's work. So a source of the usual kind has its room found once, and needs no length but its own.
func (s *Source) put(b []byte) []byte {
	const mostTextBytes = 64 // all else takes no more than 49, and so the length is one byte
	if len(s.Site)+len(s.Label) > mostTextBytes || s.Site == "" || s.Label == "" || !isUsualTime(s.TimeMs) {
		return s.putAny(b)
	}
	const text, double = byte(protowire.BytesType), byte(protowire.Fixed64Type)
	b = slices.Grow(b, 256)
	to := (*[256]byte)(b[len(b) : len(b)+256])
	to[0], to[2], to[3] = sourcesField<<3|text, 1<<3|text, byte(len(s.Site))
	at := byte(4 + copy(to[4:], s.Site))
	to[at], to[at+1] = 2<<3|text, byte(len(s.Label))
	at += byte(2 + copy(to[at+2:], s.Label))
	binary.LittleEndian.PutUint64(to[at:], usualTimeField(3, s.TimeMs))
	at += usualTimeBytes
	for k, number := range [...]float64{s.Weight, s.Inflation} {
		to[at] = byte(4+k)<<3 | double
		binary.LittleEndian.PutUint64(to[at+1:], math.Float64bits(number))
		if math.Float64bits(number) != 0 {
			at += 9
		}
	}
	if s.ShiftM != [2]float64{} {
		at = byte(len(putDoubles(to[:at], 6, s.ShiftM[:])))
	}
	to[1] = at - 2
	return b[:len(b)+int(at)]
}

func (s *Source) putAny(b []byte) []byte {
	b, start := openNested(b, sourcesField)
	b = putString(b, 1, s.Site)
	b = putString(b, 2, s.Label)
	b = putInteger(b, 3, s.TimeMs)
	b = putDouble(b, 4, s.Weight)
	b = putDouble(b, 5, s.Inflation)
	if s.ShiftM != [2]float64{} {
		b = putDoubles(b, 6, s.ShiftM[:])
	}
	return closeNested(b, start)
}

func (s *Source) take(data []byte, parts *arena) error {
	w, shiftCount := wireReader{rest: data}, 0
	for w.next() {
		switch w.field {
		case 1:
			s.Site = w.text(parts, "site")
		case 2:
			s.Label = w.text(parts, "label")
		case 3:
			s.TimeMs = w.integer()
		case 4:
			s.Weight = w.double()
		case 5:
			s.Inflation = w.double()
		case 6:
			shiftCount = w.doubles(s.ShiftM[:], shiftCount)
		}
	}
	if shiftCount > 0 {
		w.fail(checkLength("shift_m", shiftCount, len(s.ShiftM)))
	}
	return w.err
}
