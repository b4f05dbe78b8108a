package compact

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"slices"
)

// DifferencesContentType names a stream with doubts whose frames each say how they differ from their region's last.
const DifferencesContentType = "application/vnd.coastpic.compact-differences"

// field is where one of a track's numbers lies.
type field struct {
	at, size int
	inDoubts bool
	follows  int // the field whose change predicts this one's, or 0
}

// The first fields, in the order in which they are sent. Those from firstSteady on seldom change.
const speedEast, speedNorth, latitude, longitude, major, minor, angle, firstSteady = 0, 1, 2, 3, 4, 5, 6, 14

var fields = [...]field{
	{at: 8, size: 2},
	{at: 10, size: 2},
	{at: 0, size: 4},
	{at: 4, size: 4},
	{at: 12, size: 2},
	{at: 14, size: 2},
	{at: 16, size: 2},
	{0, 2, true, major},
	{2, 2, true, minor},
	{4, 2, true, angle},
	{6, 2, true, major},
	{at: 23, size: 1},
	{at: 24, size: 2},
	{at: 26, size: 2},
	{at: 18, size: 4},
	{at: 22, size: 1},
	{at: 28, size: 4},
	{8, 2, true, 0},
}

// row is one track's bytes.
type row struct{ track, doubts []byte }

func cutRow(b []byte) (r row, rest []byte, err error) {
	_, _, size, err := Locate(b)
	if err != nil {
		return r, nil, err
	}
	doubtsSize, err := DoubtsSize(b[size:])
	return row{b[:size], b[size:][:doubtsSize]}, b[size+doubtsSize:], err
}

func (r row) id() []byte     { return r.track[fixedBytes:] }
func (r row) partOf() []byte { return r.doubts[fixedDoubtsBytes:] }

func (r row) bytesOf(f field) []byte {
	if f.inDoubts {
		return r.doubts[f.at:][:f.size]
	}
	return r.track[f.at:][:f.size]
}

// numbers are a row's fields, each read as signed.
type numbers [len(fields)]int32

func (r row) numbers() (n numbers) {
	for i, f := range &fields {
		for place, b := range r.bytesOf(f) {
			n[i] |= int32(b) << (8 * place)
		}
		n[i] = f.wrap(n[i])
	}
	return n
}

func (r row) set(n *numbers) {
	for i, f := range &fields {
		for place := range f.size {
			r.bytesOf(f)[place] = byte(n[i] >> (8 * place))
		}
	}
}

func (f field) wrap(number int32) int32 { return number << (32 - 8*f.size) >> (32 - 8*f.size) }

// coder is what the two ends share within one frame.
type coder struct {
	northward, eastward int64 // steps of position for each 4,096 steps of the two speeds' sum
	places              series
	changes             [len(fields)]series
}

// predict takes the fields before the one that it predicts.
func (c *coder) predict(i int, before, now *numbers) int32 {
	switch follows := fields[i].follows; {
	case i == latitude:
		return before[i] + int32(int64(before[speedNorth]+now[speedNorth])*c.northward>>12)
	case i == longitude:
		return before[i] + int32(int64(before[speedEast]+now[speedEast])*c.eastward>>12)
	case follows != 0:
		return before[i] + now[follows] - before[follows]
	}
	return before[i]
}

// held is the last frame of a region.
type held struct {
	timeMs int64
	rows   []row
}

func rowsOf(tracks []byte) (rows []row, err error) {
	rows = make([]row, 0, len(tracks)/(fixedBytes+fixedDoubtsBytes))
	for len(tracks) > 0 && err == nil {
		var next row
		next, tracks, err = cutRow(tracks)
		rows = append(rows, next)
	}
	return rows, err
}

// Differences is one end of a stream of differences. Its zero value is a stream's beginning.
// Both methods take and return what follows a frame's header, and keep the whole form until the region's next frame.
type Differences struct{ regions map[string]held }

func (d *Differences) swap(h Header, rows []row) (last held) {
	if d.regions == nil {
		d.regions = map[string]held{}
	}
	last, d.regions[h.Region] = d.regions[h.Region], held{h.TimeMs, rows}
	return last
}

// Shorten turns a frame with doubts into its differences.
func (d *Differences) Shorten(h Header, whole []byte) ([]byte, error) {
	size, err := UnheardSize(whole)
	if err != nil {
		return nil, err
	}
	rows, err := rowsOf(whole[size:])
	if err != nil {
		return nil, err
	}
	last, c := d.swap(h, rows), new(coder)
	if len(last.rows) > 0 {
		const metresPerDegree = 111_200
		steps := float64(h.TimeMs-last.timeMs) / 1000 * 4096 / 2 * stepsPerDegree / stepsPerMetrePerS / metresPerDegree
		lat, _, _, _ := Locate(last.rows[0].track) // it has been cut so
		c.northward, c.eastward = int64(uint32(steps)), int64(uint32(steps/max(0.01, math.Cos(lat*math.Pi/180))))
	}
	w := bitWriter{bytes: append(make([]byte, 0, 16+len(whole)/3), whole[:size]...)}
	for _, number := range []int64{int64(len(rows)), c.northward, c.eastward} {
		w.bytes = binary.LittleEndian.AppendUint32(w.bytes, uint32(number))
	}
	finder, next := finder{rows: last.rows}, 0
	for _, r := range rows {
		place := finder.find(r.id(), next)
		if place < 0 || !bytes.Equal(r.partOf(), last.rows[place].partOf()) {
			w.write(uint64(len(r.track)+len(r.doubts)), 1+newTrackLengthBits)
			for _, b := range slices.Concat(r.track, r.doubts) {
				w.write(uint64(b), 8)
			}
			continue
		}
		w.write(1, 1)
		c.places.write(&w, int32(place-next))
		before, now := last.rows[place].numbers(), r.numbers()
		c.writeChanges(&w, &before, &now)
		next = place + 1
	}
	return w.finish(), nil
}

const newTrackLengthBits = 10

func (c *coder) writeChanges(w *bitWriter, before, now *numbers) {
	count := firstSteady
	if slices.Equal(before[firstSteady:], now[firstSteady:]) {
		w.write(0, 1)
	} else {
		w.write(1, 1)
		count = len(fields)
	}
	for i := range count {
		c.changes[i].write(w, fields[i].wrap(now[i]-c.predict(i, before, now)))
	}
}

// finder looks for a track in the last frame, whose order is mostly the same.
type finder struct {
	rows   []row
	places map[string]int // from 1
}

func (f *finder) find(id []byte, likely int) int {
	if likely < len(f.rows) && bytes.Equal(f.rows[likely].id(), id) {
		return likely
	}
	if f.places == nil {
		f.places = make(map[string]int, len(f.rows))
		for place, r := range f.rows {
			f.places[string(r.id())] = place + 1
		}
	}
	return f.places[string(id)] - 1
}

var errDifferences = errors.New("a frame of differences is cut short, or does not follow the last")

// Restore turns differences into the frame with doubts that they were made from.
func (d *Differences) Restore(h Header, short []byte) ([]byte, error) {
	size, err := UnheardSize(short)
	if err != nil || len(short) < size+12 {
		return nil, errDifferences
	}
	number := func(at int) int64 { return int64(binary.LittleEndian.Uint32(short[size+at:])) }
	last, c, r := d.regions[h.Region].rows, &coder{northward: number(4), eastward: number(8)}, &bitReader{bytes: short[size+12:]}
	whole, next := slices.Clone(short[:size]), 0
	for left := number(0); left > 0 && !r.spoiled; left-- {
		if r.read(1) == 0 {
			for range r.read(newTrackLengthBits) {
				whole = append(whole, byte(r.read(8)))
			}
			continue
		}
		place := next + int(c.places.read(r))
		if place < 0 || place >= len(last) {
			return nil, errDifferences
		}
		start, before := len(whole), last[place].numbers()
		whole, next = append(append(whole, last[place].track...), last[place].doubts...), place+1
		now := c.readChanges(r, &before)
		row{whole[start:], whole[start+len(last[place].track):]}.set(&now)
	}
	rows, err := rowsOf(whole[size:])
	if err != nil || r.spoiled {
		return nil, errDifferences
	}
	d.swap(h, rows)
	return whole, nil
}

func (c *coder) readChanges(r *bitReader, before *numbers) numbers {
	now, count := *before, firstSteady
	if r.read(1) == 1 {
		count = len(fields)
	}
	for i := range count {
		now[i] = fields[i].wrap(c.predict(i, before, &now) + c.changes[i].read(r))
	}
	return now
}
