package sector

import (
	"encoding/binary"
	"io"
	"math"
	"reflect"
	"strconv"

	"github.com/cespare/xxhash/v2"
)

// An error can lie in a sector's state for long before a picture or an alert shows it. So replicas compare their snapshots too. They cannot
// compare the bytes: gob writes a map in any order, and numbers its types as each process first meets them.

// DigestingSnapshotWriter is SnapshotWriter, and also returns a digest that is the same for any two snapshots of one state.
func (c *Cut) DigestingSnapshotWriter() func(io.Writer) (digest string, _ error) {
	unwritten := &Cut{TimeMs: c.TimeMs, sites: c.sites, side: c.side, border: c.border, after: c.after}
	return func(to io.Writer) (string, error) {
		cut, sum := unwritten, xxhash.New()
		unwritten = nil
		err := cut.writeSnapshot(to, sum)
		return strconv.FormatUint(sum.Sum64(), 16), err
	}
}

// digestLasting leaves out the fleet, which is made from the cache's memories, and the books of the mail. Those also depend on
// the snapshot that the sector began with.
func digestLasting(to io.Writer, l Lasting) {
	l.FinalFleet, l.Mailbox, l.EarlierNotices, l.Pasts = nil, inbox{}, nil, nil
	_ = binary.Write(to, binary.LittleEndian, sumOf(reflect.ValueOf(l))) // a hash takes anything
}

// sumOf hashes what gob keeps of a value. Whatever gob takes for nothing, such as nil or an empty map, is 0.
func sumOf(v reflect.Value) (sum uint64) {
	switch kind := v.Kind(); {
	case v.CanInt():
		return uint64(v.Int())
	case v.CanUint():
		return v.Uint()
	case v.CanFloat() && v.Float() != 0:
		return math.Float64bits(v.Float())
	case kind == reflect.Bool && v.Bool():
		return 1
	case kind == reflect.String && v.Len() > 0:
		return xxhash.Sum64String(v.String())
	case kind == reflect.Pointer, kind == reflect.Interface:
		return sumOf(v.Elem())
	case kind == reflect.Slice && v.Type().Elem().Kind() == reflect.Uint8 && v.Len() > 0:
		return xxhash.Sum64(v.Bytes())
	case kind == reflect.Slice, kind == reflect.Array:
		for i := range v.Len() {
			if element := sumOf(v.Index(i)); element != 0 || kind == reflect.Slice {
				sum += pairOf(uint64(i), element)
			}
		}
	case kind == reflect.Map:
		for key, value := range v.Seq2() {
			sum += pairOf(sumOf(key), sumOf(value))
		}
	case kind == reflect.Struct:
		for i := range v.NumField() {
			if field := v.Field(i); field.CanInterface() {
				if value := sumOf(field); value != 0 {
					sum += pairOf(uint64(i), value)
				}
			}
		}
	}
	return sum
}

func pairOf(key, value uint64) uint64 {
	var b [16]byte
	binary.LittleEndian.PutUint64(b[:], key)
	binary.LittleEndian.PutUint64(b[8:], value)
	return xxhash.Sum64(b[:])
}
