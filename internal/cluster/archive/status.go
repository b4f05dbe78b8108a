package archive

import (
	"cmp"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"coastpic/internal/catalogue"
	"coastpic/internal/cluster/archive/folder"
	"coastpic/internal/cluster/disk"
)

// Status is the state of one node's history.
type Status struct {
	Disk
	RetentionMs int64  `json:"retention_ms"`
	Store       string `json:"store,omitempty"` // its URL
	// BytesPerDay is what a day like the last hour takes, once it has been thinned. It is 0 until a stretch has closed.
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
	Repairs       int     `json:"repairs"`         // stretches that were damaged or missing, and were taken from peers, since the node started
	Refilling     bool    `json:"refilling"`       // it lacks stretches that a peer may have
	Lacking       int     `json:"lacking"`         // how many
	LacksBeforeMs int64   `json:"lacks_before_ms"` // the end of the newest of those, or 0
	ScrubbedMs    int64   `json:"scrubbed_ms"`     // when the last whole pass ended
	LostMs        []int64 `json:"lost_ms"`         // stretches that this pass could not repair

	ReportsFromMs int64 `json:"reports_from_ms,omitempty"` // earlier reports have expired before their tracks
	TracksFromMs  int64 `json:"tracks_from_ms,omitempty"`  // or the other way round

	StoredMs     int64  `json:"stored_ms,omitempty"`     // the end of the newest stretch that this node has found in the store
	StoreProblem string `json:"store_problem,omitempty"` // why that cannot be used

	// These are the catalogue's, and empty on a node that is no replica.
	Edition    uint64            `json:"edition"`
	Stretches  int               `json:"stretches"`
	Gaps       []catalogue.Gap   `json:"gaps"`
	Unverified []catalogue.Doubt `json:"unverified"`

	waitsFor string // what keeps the repair from going on, as the end of a sentence
}

// Status describes the sectors of which this node has any history.
func (h *History) Status() Status {
	usual := h.growth.usual()
	status := Status{RetentionMs: h.config.Retention.Milliseconds(), BytesPerDay: h.config.bytesPerDay(usual)}
	status.Disk, _ = measureDisk(h.config.Dir)
	if h.config.Store != nil {
		status.Store = h.config.Store.String()
	}
	nowMs := time.Now().UnixMilli()
	oldestMs := nowMs
	for _, a := range h.archives() {
		if own := a.status(); own.FromMs > 0 {
			status.Sectors, oldestMs = append(status.Sectors, own), min(oldestMs, own.FromMs)
		}
	}
	status.FullAtMs = h.config.forecast(status.Disk, usual, nowMs, oldestMs)
	return status
}

func (a *Archive) status() SectorStatus {
	status := a.health.read()
	status.Refilling = a.refilling()
	status.ID, status.FromMs = a.id, cmp.Or(a.recomputableFromMs(), a.firstMs.Load())
	status.FromMs = (status.FromMs + 999) / 1000 * 1000
	if beginsMs, _ := a.shelf.Beginning(); beginsMs > 0 {
		status.ExpiredMs = stretchOf(beginsMs) + a.marginMs()
	}
	status.ReportsFromMs, status.TracksFromMs = a.unexpiredFromMs()
	status.LogFrom, _, _ = a.config.Log.Span(a.id) // 0 without a replica
	if c := a.lastRead(); status.LogFrom != 0 {
		status.Edition, status.Stretches, status.Gaps, status.Unverified = c.Edition, c.Count(), slices.Concat(c.Gaps, c.LostPictures), c.Doubts
	}
	for _, startMs := range folder.FirstOf(a.shelf.BackFrom(endOfTime)) {
		status.ClosedMs = startMs + stretchMs
	}
	return status
}

// measureDisk looks at the nearest directory that exists.
func measureDisk(dir string) (Disk, error) {
	freeBytes, totalBytes, err := disk.At(dir).Space(dir)
	if parent := filepath.Dir(dir); err != nil && parent != dir {
		return measureDisk(parent)
	}
	return Disk{freeBytes, totalBytes}, err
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
