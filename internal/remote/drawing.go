package remote

import (
	"cmp"
	"slices"
	"sync"

	"coastpic/api"
)

// drawing is a block's tracks in one sector's waters for one turn, as they are encoded.
type drawing struct {
	block *block
	view  View
	turn  turn

	entries []entry // in order of region
	regions uint64  // has bit r modulo 64 for each region r among them
	binary  []byte
	// newestMs is when the last of its fixes came.
	newestMs int64

	mutex  sync.Mutex
	brief  []byte              // in the caller's form; nil until that is asked for
	byMMSI map[uint32][]vessel // those that have been asked for, in any waters
}

// entry is one track of a drawing. Its bytes begin where those of the one before end.
type entry struct {
	mmsi                uint32
	region              int32
	binaryEnd, briefEnd int32
}

// workbench is the lists that a drawing needs only while it is made.
type workbench struct {
	fixes   []fix
	vessels []vessel
}

var (
	workbenches = sync.Pool{New: func() any { return new(workbench) }}
	buffers     = sync.Pool{New: func() any { return new([]byte) }}
)

// exactly returns a copy, with no room to spare, of what write appends.
func exactly(write func(room []byte) []byte) []byte {
	room := buffers.Get().(*[]byte)
	defer buffers.Put(room)
	*room = write((*room)[:0])
	return slices.Clone(*room)
}

// drawnAt makes the drawing only if the block has not kept it. One for a past turn is not kept.
func (b *block) drawnAt(timeMs int64, view View) *drawing {
	turn := turnAt(b.Key, timeMs)
	slot := &b.drawings[turn.number%2]
	kept := slot.Load()
	if kept != nil && kept.turn == turn && kept.view == view {
		return kept
	}
	d := &drawing{block: b, view: view, turn: turn}
	d.withVessels(func(vessels []vessel) {
		d.entries = make([]entry, len(vessels))
		d.binary = exactly(func(binary []byte) []byte {
			for i := range vessels {
				v := &vessels[i]
				binary = v.AppendToPicture(binary)
				d.entries[i] = entry{mmsi: v.MMSI, region: int32(v.region), binaryEnd: int32(len(binary))}
				d.regions, d.newestMs = d.regions|1<<(v.region%64), max(d.newestMs, v.timeMs())
			}
			return binary
		})
	})
	if kept == nil || kept.turn.number <= turn.number {
		slot.Store(d)
	}
	return d
}

// forgetBefore lets go of a drawing whose turn has ended by some time.
func (b *block) forgetBefore(timeMs int64) {
	turn := turnAt(b.Key, timeMs)
	slot := &b.drawings[(turn.number+1)%2]
	if kept := slot.Load(); kept != nil && kept.turn.number < turn.number {
		slot.CompareAndSwap(kept, nil)
	}
}

// withVessels lends out those of the entries, in their order.
func (d *drawing) withVessels(use func([]vessel)) {
	w := workbenches.Get().(*workbench)
	defer workbenches.Put(w)
	w.fixes = d.block.unpack(w.fixes)
	w.vessels = d.view.vesselsOf(w.vessels[:0], w.fixes, d.turn)
	own := slices.DeleteFunc(w.vessels, func(v vessel) bool { return d.view.layout.Regions[v.region].Sector != d.view.sector })
	slices.SortStableFunc(own, func(a, b vessel) int { return cmp.Compare(a.region, b.region) })
	use(own)
}

// inBrief returns the tracks in the caller's form, and sets the entries' ends in that.
func (d *drawing) inBrief(form BriefForm) []byte {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.brief == nil {
		d.withVessels(func(vessels []vessel) {
			d.brief = exactly(func(brief []byte) []byte {
				for i := range vessels {
					brief = form(brief, &vessels[i].Track)
					d.entries[i].briefEnd = int32(len(brief))
				}
				return brief
			})
		})
	}
	return d.brief
}

// vesselsOf returns those of an MMSI, in any sector's waters. They must not be changed.
func (d *drawing) vesselsOf(mmsi uint32) []vessel {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	vessels, known := d.byMMSI[mmsi]
	if !known {
		w := workbenches.Get().(*workbench)
		defer workbenches.Put(w)
		w.fixes = d.block.unpack(w.fixes)
		own := slices.Clone(slices.DeleteFunc(w.fixes, func(f fix) bool { return f.mmsi != mmsi }))
		if d.byMMSI == nil {
			d.byMMSI = map[uint32][]vessel{}
		}
		vessels = d.view.vesselsOf(nil, own, d.turn)
		d.byMMSI[mmsi] = vessels
	}
	return vessels
}

// detached returns the track with nothing that a workbench still holds.
func (v *vessel) detached() api.Track {
	t := v.Track
	if t.Particulars != nil {
		t.Particulars = new(*t.Particulars)
	}
	return t
}
