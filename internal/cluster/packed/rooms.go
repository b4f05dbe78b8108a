package packed

import (
	"math/bits"
	"sync"

	"coastpic/api"
	"coastpic/internal/sector"
)

// A replica decodes 24 MB of reports a second, and needs each for a moment. So their memory is used again.
// There is a pool for each power of two, up to the most that a gateway puts in one record.
var rooms [12]sync.Pool

// roomFor returns reports whose fields may hold anything.
func roomFor(reports int) []api.Report {
	class := bits.Len(uint(reports - 1))
	if class >= len(rooms) {
		return make([]api.Report, reports)
	}
	if room, kept := rooms[class].Get().(*[]api.Report); kept {
		return (*room)[:reports]
	}
	return make([]api.Report, reports, 1<<class)
}

// Recycle takes back the list of reports of a record that has its Packed, once nobody will read that list again. To call it is optional.
func Recycle(record sector.Record) {
	if record.Packed.Record == nil {
		return
	}
	room := record.Scan.Tracks
	if class := bits.Len(uint(cap(room) - 1)); class < len(rooms) && cap(room) == 1<<class {
		rooms[class].Put(&room)
	}
}
