package scan

import (
	"strings"

	"coastpic/api"
)

// ParticularsPool lists the particulars that reports have given. A vessel's are the same in every report, so
// one copy serves, and a report needs only its number. Batches share the list, so it only ever grows.
type ParticularsPool struct {
	entries []*api.Particulars
	newest  map[uint32]uint32 // by MMSI
}

// Trim forgets everything if the list has grown long. It is for between batches.
func (d *ParticularsPool) Trim() {
	const most = 1 << 16
	if len(d.entries) >= most {
		*d = ParticularsPool{}
	}
}

// enter returns the number of a report's particulars, from 1, or 0 if it has none.
func (d *ParticularsPool) enter(report *api.Report) uint32 {
	given := report.Particulars
	if given == nil || *given == (api.Particulars{}) {
		return 0
	}
	if entry := d.newest[report.MMSI]; entry > 0 && *d.entries[entry-1] == *given {
		return entry
	}
	if d.newest == nil {
		d.newest = map[uint32]uint32{}
	}
	own := *given
	texts := strings.Clone(own.Name + own.CallSign + own.Destination) // in one place, for whoever encodes them
	first, second := len(own.Name), len(own.Name)+len(own.CallSign)
	own.Name, own.CallSign, own.Destination = texts[:first], texts[first:second], texts[second:]
	d.entries = append(d.entries, &own)
	d.newest[report.MMSI] = uint32(len(d.entries))
	return uint32(len(d.entries))
}
