package compact

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"coastpic/api"
)

// A receiver keeps each site's parts for so long, and up to so many of their [Part.Bytes].
const (
	BasesKeptFor = 30 * time.Second
	BasesBytes   = 32 << 20
)

// Bases is the parts that a receiver keeps of one site.
type Bases struct {
	mu    sync.Mutex
	byID  map[PartID]*keptPart
	kept  []*keptPart // oldest first
	bytes int
	idle  *time.Timer // frees them once the site has gone elsewhere
}

type keptPart struct {
	*Part
	at    time.Time
	bytes int
}

// Decode is [DecodePart], and keeps the part. It returns a bound on the size of the scan's binary form.
func (b *Bases) Decode(data []byte, into *api.Scan) (mostBytes int, _ error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	part, err := DecodePart(data, into, func(id PartID) *Part {
		if k := b.byID[id]; k != nil {
			return k.Part
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	if b.idle == nil {
		b.byID = map[PartID]*keptPart{}
		b.idle = time.AfterFunc(BasesKeptFor, func() {
			b.mu.Lock()
			defer b.mu.Unlock()
			b.expire()
		})
	}
	k := &keptPart{part, time.Now(), part.Bytes()}
	b.byID[part.ID], b.kept, b.bytes = k, append(b.kept, k), b.bytes+k.bytes
	b.expire()
	b.idle.Reset(BasesKeptFor)
	return part.mostBinaryBytes(), nil
}

func (b *Bases) expire() {
	for len(b.kept) > 0 && (b.bytes > BasesBytes || time.Since(b.kept[0].at) >= BasesKeptFor) {
		oldest := b.kept[0]
		if b.byID[oldest.ID] == oldest { // and not a repeat of it
			delete(b.byID, oldest.ID)
		}
		b.kept[0], b.kept, b.bytes = nil, b.kept[1:], b.bytes-oldest.bytes
	}
}

// ChooseBases picks from the parts that were sent those that have a scan's labels, the nearest in time first.
func ChooseBases(scan *api.Scan, sent []*Part) (bases []*Part) {
	const worthReports = 2 // a base's id takes as many bytes as one saves
	wanted := make(map[string]bool, len(scan.Tracks))
	for k := range scan.Tracks {
		wanted[scan.Tracks[k].Label] = true
	}
	nearer := func(a, b *Part) int { return cmp.Compare(a.apartMs(scan.TimeMs), b.apartMs(scan.TimeMs)) }
	for _, p := range slices.SortedStableFunc(slices.Values(sent), nearer) {
		if len(wanted) < worthReports || len(bases) == MostBases {
			break
		}
		before := len(wanted)
		for _, label := range p.labels {
			delete(wanted, label)
		}
		if before-len(wanted) >= worthReports {
			bases = append(bases, p)
		}
	}
	return bases
}
