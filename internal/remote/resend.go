package remote

import (
	"slices"

	"coastpic/api"
)

// A fix holds for 18 hours, and mail is kept for seconds. So a sector that has missed some is sent them again from a register, in pages.

// A page ends with the MMSI that takes it past this, so that it fits in a parcel.
const pageBytes = 1 << 20

// plainBytes is the most that a fix takes besides its texts.
const plainBytes = 128

// Page is a register's fixes of some MMSIs, in the order of the blocks.
type Page struct {
	Count   int    `json:"count,omitempty"`
	Columns []byte `json:"columns,omitempty"`
	// Next is where the next page begins, or 0 after the last.
	Next uint32 `json:"next,omitempty"`
}

// PageAfter returns a page of the fixes that came after some time, from the sites that pass a test. The first is from 0.
func (r *Register) PageAfter(timeMs int64, from uint32, isWanted func(site string) bool) (page Page) {
	var fixes, room []fix
	first, _ := r.find(from * unscrambler)
	for bytes, rest := 0, r.all()[first:]; len(rest) > 0 && page.Next == 0; rest = rest[1:] {
		room = rest[0].unpack(room)
		for _, f := range room {
			if f.timeMs <= timeMs || scramble(f.mmsi) < from || !isWanted(f.site) {
				continue
			}
			if bytes >= pageBytes && f.mmsi != fixes[len(fixes)-1].mmsi {
				page.Next = scramble(f.mmsi)
				break
			}
			fixes, bytes = append(fixes, f), bytes+f.bytes()
		}
	}
	if len(fixes) > 0 {
		page.Count, page.Columns = len(fixes), pack(fixes).Columns
	}
	return page
}

// bytes is the most that it takes when packed.
func (f *fix) bytes() int {
	return plainBytes + len(f.site) + (&api.Report{Label: f.label, Particulars: &f.particulars}).TextBytes()
}

// Scan returns its fixes, for the register of a second. It has none if the page is malformed, as one from a file may be.
func (p Page) Scan(secondMs int64) (_ Scan, hasFixes bool) {
	if p.Count < 1 || p.Count > 4*pageBytes/plainBytes {
		return Scan{}, false
	}
	fixes, err := (&Packed{Count: p.Count, Seniority: true, Columns: p.Columns}).read(nil)
	return Scan{SecondMs: secondMs, fixes: fixes}, err == nil && !slices.ContainsFunc(fixes, func(f fix) bool { return f.seat >= mostSeats })
}
