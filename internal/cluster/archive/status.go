package archive

import (
	"cmp"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"coastpic/internal/catalogue"
	"coastpic/internal/cluster/disk"
)

// growthWindowMs is how much of the recent past the forecast rests on.
const growthWindowMs = 3_600_000

// Status is the state of one node's history.
type Status struct {
	Disk
	RetentionMs int64 `json:"retention_ms"`
	// BytesPerDay is how fast history has grown lately. It is 0 until a stretch has closed.
	BytesPerDay int64 `json:"bytes_per_day"`
	// FullAtMs is when the disk will fill at that rate, or 0 if history will start to expire first.
	FullAtMs int64          `json:"full_at_ms"`
	Sectors  []SectorStatus `json:"sectors"`
}

// Disk is the room on the file system that holds the history.
type Disk struct {
	FreeBytes  int64 `json:"free_bytes"`
	TotalBytes int64 `json:"total_bytes"`
}

// SectorStatus is the state of one sector's history on one node.
type SectorStatus struct {
	ID            string  `json:"id"`
	FromMs        int64   `json:"from_ms"`         // its oldest picture
	ExpiredMs     int64   `json:"expired_ms"`      // older pictures have been let go, whatever some disk still has
	ClosedMs      int64   `json:"closed_ms"`       // the end of its newest file; 0 if it has none
	LogFrom       uint64  `json:"log_from"`        // the first sequence that is still in its log
	Problem       string  `json:"problem"`         // why it is not being written
	Repairs       int     `json:"repairs"`         // stretches taken from peers since the node started
	Refilling     bool    `json:"refilling"`       // it lacks stretches that a peer may have
	Lacking       int     `json:"lacking"`         // how many
	LacksBeforeMs int64   `json:"lacks_before_ms"` // the end of the newest of those, or 0
	ScrubbedMs    int64   `json:"scrubbed_ms"`     // when the last whole pass ended
	LostMs        []int64 `json:"lost_ms"`         // stretches that this pass could not repair

	// These are the catalogue's, and empty on a node that is no replica.
	Edition    uint64            `json:"edition"`
	Stretches  int               `json:"stretches"`
	Gaps       []catalogue.Gap   `json:"gaps"`
	Unverified []catalogue.Doubt `json:"unverified"`

	waitsFor string // what keeps the repair from going on, as the end of a sentence
}

// Status describes the sectors of which this node has any history.
func (h *History) Status() Status {
	status := Status{RetentionMs: h.config.Retention.Milliseconds(), BytesPerDay: h.growth.bytesPerDay()}
	status.Disk, _ = measureDisk(h.config.Dir)
	nowMs := time.Now().UnixMilli()
	oldestMs := nowMs
	for _, a := range h.archives() {
		if own := a.status(); own.FromMs > 0 {
			status.Sectors, oldestMs = append(status.Sectors, own), min(oldestMs, own.FromMs)
		}
	}
	status.FullAtMs = status.forecast(nowMs, oldestMs)
	return status
}

func (a *Archive) status() SectorStatus {
	status := a.health.read()
	status.Refilling = a.refilling()
	status.ID, status.FromMs = a.id, cmp.Or(a.recomputableFromMs(), a.firstMs.Load())
	status.FromMs = (status.FromMs + 999) / 1000 * 1000
	if beginsMs, _ := a.shelf.Beginning(); beginsMs > 0 {
		status.ExpiredMs = stretchOf(beginsMs) + expiryMarginMs
	}
	status.LogFrom, _, _ = a.config.Log.Span(a.id) // 0 without a replica
	if c := a.lastRead(); status.LogFrom != 0 {
		status.Edition, status.Stretches, status.Gaps, status.Unverified = c.Edition, c.Count(), slices.Concat(c.Gaps, c.LostPictures), c.Doubts
	}
	for _, startMs := range firstOf(a.shelf.BackFrom(endOfTime)) {
		status.ClosedMs = startMs + stretchMs
	}
	return status
}

// forecast takes the rate as steady, so history stops growing once its oldest part expires.
func (s *Status) forecast(nowMs, oldestMs int64) (fullAtMs int64) {
	if s.BytesPerDay == 0 || s.TotalBytes == 0 {
		return 0
	}
	const dayMs = 86_400_000
	lastsMs := float64(max(0, s.FreeBytes-minFreeBytes)) / float64(s.BytesPerDay) * dayMs
	if lastsMs > float64(max(0, oldestMs+s.RetentionMs+expiryMarginMs-nowMs)) {
		return 0
	}
	return nowMs + int64(lastsMs)
}

// measureDisk looks at the nearest directory that exists.
func measureDisk(dir string) (Disk, error) {
	freeBytes, totalBytes, err := disk.At(dir).Space(dir)
	if parent := filepath.Dir(dir); err != nil && parent != dir {
		return measureDisk(parent)
	}
	return Disk{freeBytes, totalBytes}, err
}

// growth is the bytes that all sectors wrote for each recent stretch.
type growth struct {
	mutex sync.Mutex
	bytes map[int64]int64
}

func (g *growth) add(startMs, bytes int64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.bytes == nil {
		g.bytes = map[int64]int64{}
	}
	g.bytes[startMs] += bytes
	maps.DeleteFunc(g.bytes, func(ms, _ int64) bool { return ms <= startMs-growthWindowMs })
}

// bytesPerDay takes the median, since the first and last stretches are seldom whole.
func (g *growth) bytesPerDay() int64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(g.bytes) == 0 {
		return 0
	}
	sizes := slices.Sorted(maps.Values(g.bytes))
	return sizes[len(sizes)/2] * (86_400_000 / stretchMs)
}

// health is the part of a sector's status that is not on the disk.
type health struct {
	mutex  sync.Mutex
	status SectorStatus
}

func (h *health) update(change func(*SectorStatus)) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	change(&h.status)
}

func (h *health) read() SectorStatus {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.status
}
