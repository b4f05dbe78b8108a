package scan

import (
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"coastpic/api"
	"coastpic/internal/tracking/columns"
	"coastpic/internal/tracking/parked"
)

// A live step reads a batch, and the final step ten seconds later. Before and between, its readings would be most of a node's
// memory. So a batch that has the columns of its record, which are a quarter of the size, unpacks them only for a step.

// packedBatch is what a batch's readings can be made from.
type packedBatch struct {
	columns *parked.Slice[byte] // of the whole scan
	reports int                 // in that
	origins *parked.Slice[packedReport]
	folded  atomic.Bool
}

// packedReport is what the columns do not say of a reading.
type packedReport struct {
	place uint32 // in its scan, above a bit for ViaAIS
	entry uint32
}

// IsWorthPacking reports whether some bytes of columns are far smaller than so many readings.
func IsWorthPacking(columnBytes, readings int) bool {
	return 2*columnBytes < readings*int(unsafe.Sizeof(Reading{}))
}

// NewPackedBatch returns a batch of some of a scan's reports, whose bytes begin with its columns.Readings. The function gives each
// report's key and its place in the scan, in order of key.
func NewPackedBatch(site int, scan *api.Scan, packed []byte, count int, each func(k int) (Key, int), directory *ParticularsPool) *Batch {
	b, origins := &Batch{Site: site, TimeMs: scan.TimeMs, Keys: make([]Key, 0, count)}, make([]packedReport, count)
	for k := range origins {
		key, place := each(k)
		entry, viaAIS := b.addTexts(key, &scan.Tracks[place], directory)
		origins[k] = packedReport{uint32(place) << 1, entry}
		if viaAIS {
			origins[k].place |= 1
		}
	}
	b.packed = &packedBatch{columns: parked.Of(packed), reports: len(scan.Tracks), origins: parked.Of(origins)}
	b.readings = parked.Derived(count, b.packed.unpack)
	return b
}

// Fold lets go of the readings, if they can be made again. It does so only once, since whoever has brought them back,
// as the revisions between the first and the final do, will want them every second.
func (b *Batch) Fold() {
	if b.packed != nil && !b.packed.folded.Swap(true) {
		b.readings.Drop()
	}
}

// Bytes is the size of what Park moves.
func (b *Batch) Bytes() int { return b.readings.Bytes() }

// Park moves the bulk of a batch out of the heap. Whatever needs it brings it back.
func (b *Batch) Park(store parked.Store) error {
	if b.packed == nil {
		return b.readings.Park(store)
	}
	b.readings.Drop()
	if err := b.packed.columns.Park(store); err != nil {
		return err
	}
	return b.packed.origins.Park(store)
}

var unpackings = sync.Pool{New: func() any { return new([]Reading) }}

func (p *packedBatch) unpack(into []Reading) {
	room := unpackings.Get().(*[]Reading)
	defer unpackings.Put(room)
	*room = slices.Grow((*room)[:0], p.reports)
	all := (*room)[:p.reports]
	r := &all[0]
	_, err := columns.Read(p.columns.Peek(), func(c *columns.Coder) {
		columns.Readings(c, all, columns.Reading{
			State: &r.State, Existence: &r.Existence, HeadingDeg: &r.HeadingDeg, Status: &r.Status, MMSI: &r.MMSI, SeenMs: &r.SeenMs,
		})
	})
	if err != nil {
		panic(err) // they have been read once, so this machine's memory is at fault
	}
	for k, origin := range p.origins.Peek() {
		into[k] = all[origin.place>>1]
		into[k].entry, into[k].ViaAIS = origin.entry, origin.place&1 == 1
	}
}
