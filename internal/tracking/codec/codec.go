package codec

import (
	"cmp"
	"encoding/binary"
	"io"
	"math"
	"reflect"
	"slices"

	"coastpic/api"
	"coastpic/internal/tracking/portable"
)

// Codec writes values to bytes, or reads them back into the same places. Once it is damaged, it reads zeros.
type Codec struct {
	Data             []byte
	Reading, Damaged bool
	Clearing         bool // it writes nothing, and only sets each number that is not finite to 0
	// Each different set of particulars is written once, and then by its number.
	numbers map[api.Particulars]int
	listed  []*api.Particulars
	met     map[*api.Particulars]int // which spares hashing their texts again

	to  io.Writer // if set, it takes the data a little at a time
	err error     // its first
}

// NewWriter returns a codec that writes. Call Finish at the end.
func NewWriter(to io.Writer) Codec {
	return Codec{to: to, numbers: map[api.Particulars]int{}, met: map[*api.Particulars]int{}}
}

// Finish writes what is left, and returns the writer's first error.
func (c *Codec) Finish() error {
	c.flush()
	return c.err
}

// flushBytes stay in the processor's cache.
const flushBytes = 256 << 10

func (c *Codec) flush() {
	if c.err == nil {
		_, c.err = c.to.Write(c.Data)
	}
	c.Data = c.Data[:0]
}

// FlushIfFull hands the data to the writer, if there is one, once there is enough.
func (c *Codec) FlushIfFull() {
	if c.to != nil && len(c.Data) >= flushBytes {
		c.flush()
	}
}

// Number writes a number and returns it, or returns the one that it reads.
func (c *Codec) Number(x uint64) uint64 {
	if c.Clearing {
		return x
	}
	if !c.Reading {
		c.Data = binary.AppendUvarint(c.Data, x)
		return x
	}
	x, size := binary.Uvarint(c.Data)
	if size <= 0 {
		c.Data, c.Damaged = nil, true
		return 0
	}
	c.Data = c.Data[size:]
	return x
}

// Set stores what was read. A memory that is being written is shared, and must not be touched.
func Set[T any](c *Codec, place *T, value T) {
	if c.Reading {
		*place = value
	}
}

func (c *Codec) signed(x int64) int64 {
	folded := c.Number(uint64(x<<1 ^ x>>63))
	return int64(folded>>1) ^ -int64(folded&1)
}

// writes reports whether the codec only appends. A coast's memory has 20 million numbers, so those are written in plain loops.
func (c *Codec) writes() bool { return !c.Reading && !c.Clearing }

// Integers codes whole numbers, each in as few bytes as it needs.
func Integers[T ~int | ~int16 | ~int32 | ~int64 | ~uint8 | ~uint32 | ~uint64](c *Codec, places ...*T) {
	if c.writes() {
		b := c.Data
		for _, place := range places {
			b = binary.AppendVarint(b, int64(*place))
		}
		c.Data = b
		return
	}
	for _, place := range places {
		Set(c, place, T(c.signed(int64(*place))))
	}
}

// Times codes times that are 0, or close to a base.
func (c *Codec) Times(baseMs int64, places ...*int64) {
	if c.writes() {
		b := c.Data
		for _, place := range places {
			if *place == 0 {
				b = append(b, 0)
			} else {
				b = binary.AppendVarint(append(b, 1), baseMs-*place)
			}
		}
		c.Data = b
		return
	}
	for _, place := range places {
		if c.Number(uint64(min(1, max(*place, -*place)))) != 0 {
			Set(c, place, baseMs-c.signed(baseMs-*place))
		}
	}
}

// Flags codes up to 64 flags as one number.
func (c *Codec) Flags(places ...*bool) {
	var bits uint64
	for k, place := range places {
		if *place {
			bits |= 1 << k
		}
	}
	bits = c.Number(bits)
	for k := 0; c.Reading && k < len(places); k++ {
		*places[k] = bits>>k&1 == 1
	}
}

// Floats codes numbers exactly. Sites round what they send, so most are a short whole number over a power of ten.
func (c *Codec) Floats(places ...*float64) {
	for _, place := range places {
		switch {
		case c.writes():
			c.Data = appendFloat(c.Data, *place)
		case c.Reading:
			*place = c.readFloat()
		case !portable.IsFinite(*place):
			*place = 0
		}
	}
}

// A float's first number has its form in the lowest two bits: the place of its scale, or rawFloat if all its bits follow.
const rawFloat = 3

var floatScales = [rawFloat]float64{1e2, 1e4, 1e7}

// appendFloat divides only once: the same fraction over a smaller scale rounds to the same float.
func appendFloat(b []byte, x float64) []byte {
	if math.Float64bits(x) == 0 { // as most of a vessel's are
		return append(b, 0)
	}
	scaled := math.RoundToEven(x * 1e7)
	whole := int64(scaled)
	switch {
	case !(math.Abs(scaled) < 1<<52) || math.Float64bits(float64(whole)/1e7) != math.Float64bits(x):
		return binary.LittleEndian.AppendUint64(binary.AppendVarint(b, rawFloat), math.Float64bits(x))
	case whole%1e5 == 0:
		return binary.AppendVarint(b, whole/1e5<<2)
	case whole%1e3 == 0:
		return binary.AppendVarint(b, whole/1e3<<2|1)
	}
	return binary.AppendVarint(b, whole<<2|2)
}

func (c *Codec) readFloat() float64 {
	head := c.signed(0)
	if head&rawFloat == rawFloat {
		return math.Float64frombits(binary.LittleEndian.Uint64(c.fixed(8)))
	}
	return float64(head>>2) / floatScales[head&rawFloat]
}

// fixed returns the next bytes, to be read or filled.
func (c *Codec) fixed(count int) []byte {
	switch {
	case !c.Reading:
		c.Data = slices.Grow(c.Data, count)[:len(c.Data)+count]
		return c.Data[len(c.Data)-count:]
	case len(c.Data) < count:
		c.Data, c.Damaged = nil, true
		return make([]byte, count)
	}
	next := c.Data[:count]
	c.Data = c.Data[count:]
	return next
}

// SmallFloats are noise to their last bit, unless they are 0, which is left to the compressor.
func (c *Codec) SmallFloats(places ...*float32) {
	if c.Clearing {
		return
	}
	b := c.fixed(4 * len(places))
	if c.Reading {
		for k, place := range places {
			*place = math.Float32frombits(binary.LittleEndian.Uint32(b[4*k:]))
		}
		return
	}
	for k, place := range places {
		binary.LittleEndian.PutUint32(b[4*k:], math.Float32bits(*place))
	}
}

// Shorts codes numbers that use all their bits.
func (c *Codec) Shorts(values []int16) {
	if c.Clearing {
		return
	}
	b := c.fixed(2 * len(values))
	for k, value := range values {
		if c.Reading {
			values[k] = int16(binary.LittleEndian.Uint16(b[2*k:]))
		} else {
			binary.LittleEndian.PutUint16(b[2*k:], uint16(value))
		}
	}
}

// length codes the length of something that takes at least a byte for each of its parts.
func (c *Codec) length(n int) int {
	coded := c.Number(uint64(n))
	if c.Reading && coded > uint64(len(c.Data)) {
		c.Data, c.Damaged = nil, true
		return 0
	}
	return int(coded)
}

// Text codes a string.
func (c *Codec) Text(place *string) {
	if n := c.length(len(*place)); c.Reading {
		*place, c.Data = string(c.Data[:n]), c.Data[n:]
	} else {
		c.Data = append(c.Data, *place...)
	}
}

// List codes a slice's length, and then each item by a function.
func List[S ~[]T, T any](c *Codec, place *S, code func(*T)) {
	if n := c.length(len(*place)); c.Reading && n > 0 {
		*place = make(S, n)
	}
	for k := range *place {
		code(&(*place)[k])
		c.FlushIfFull()
	}
}

// Particulars codes a vessel's particulars, which may be nil. Equal ones share a pointer once they are read.
func (c *Codec) Particulars(place **api.Particulars) {
	if c.Clearing {
		return
	}
	number := 0
	if *place != nil {
		number = c.met[*place]
	}
	if *place != nil && number == 0 {
		number = cmp.Or(c.numbers[**place], len(c.listed)+1)
		c.numbers[**place], c.met[*place] = number, number
	}
	switch Integers(c, &number); {
	case number == 0:
	case number == len(c.listed)+1:
		Set(c, place, new(api.Particulars))
		c.listed = append(c.listed, *place)
		c.Plain(reflect.ValueOf(*place).Elem())
	case number > 0 && number <= len(c.listed):
		Set(c, place, c.listed[number-1])
	default:
		c.Damaged = true
	}
}

// Plain codes a value of exported fields, by reflection. It is slow, and so for what there is little of.
func (c *Codec) Plain(value reflect.Value) {
	switch place := value.Addr().Interface().(type) {
	case *float64:
		c.Floats(place)
	case *float32:
		c.SmallFloats(place)
	case *int:
		Integers(c, place)
	case *uint32:
		Integers(c, place)
	case *bool:
		c.Flags(place)
	case *string:
		c.Text(place)
	default:
		c.parts(value)
	}
}

func (c *Codec) parts(value reflect.Value) {
	if value.Kind() == reflect.Struct {
		for k := range value.NumField() { //nolint:modernize // Fields would describe each, which takes most of the time
			c.Plain(value.Field(k))
		}
		return
	}
	if value.Kind() == reflect.Slice {
		if n := c.length(value.Len()); c.Reading && n > 0 {
			value.Set(reflect.MakeSlice(value.Type(), n, n))
		}
	}
	for k := range value.Len() {
		c.Plain(value.Index(k))
	}
}
