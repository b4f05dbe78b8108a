package archive

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"sync"
	"time"

	"coastpic/internal/cluster/archive/shelf"
)

const (
	// growthWindowMs is how much of the recent past the forecast rests on.
	growthWindowMs = 3_600_000
	dayMs          = 86_400_000
)

// written is the bytes of some stretches when they were closed.
type written struct{ reports, tracks, checkpoints int64 }

func (w written) lastingCheckpoints() int64 { return w.checkpoints * stretchMs / thinnedEveryMs }

func (w written) thinned() int64 { return w.reports + w.tracks + w.lastingCheckpoints() }

// growth is what all sectors wrote for each recent stretch.
type growth struct {
	mutex sync.Mutex
	bytes map[int64]written
}

func (g *growth) add(seal *shelf.Seal) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.bytes == nil {
		g.bytes = map[int64]written{}
	}
	w := g.bytes[seal.StartMs]
	g.bytes[seal.StartMs] = written{w.reports + seal.Table.Bytes, w.tracks + seal.Tables()[shelf.TracksFile].Bytes, w.checkpoints + seal.SealBytes()}
	maps.DeleteFunc(g.bytes, func(ms int64, _ written) bool { return ms <= seal.StartMs-growthWindowMs })
}

// perDay takes the median, since the first and last stretches are seldom whole.
func (g *growth) perDay() written {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(g.bytes) == 0 {
		return written{}
	}
	const count = dayMs / stretchMs
	w := slices.SortedFunc(maps.Values(g.bytes), func(a, b written) int { return cmp.Compare(a.thinned(), b.thinned()) })[len(g.bytes)/2]
	return written{count * w.reports, count * w.tracks, count * w.checkpoints}
}

// forecast takes the rates as steady, so each part of history stops growing once its oldest leaves this disk.
func (s *Status) forecast(nowMs, oldestMs int64) (fullAtMs int64) {
	daily, reportsMs, localMs := s.daily, cmp.Or(s.ReportsForMs, s.RetentionMs), s.RetentionMs
	if s.Store != "" && !slices.ContainsFunc(s.Sectors, func(s SectorStatus) bool { return s.StoreProblem != "" }) {
		localMs = s.LocalForMs
	} else if s.Store != "" {
		oldestMs = max(oldestMs, nowMs-s.LocalForMs) // earlier ones left while the store worked
	}
	isFullAfter := func(ms int) bool {
		grows := func(bytesPerDay, keptMs int64) float64 {
			return float64(bytesPerDay) * float64(min(int64(ms), max(0, oldestMs+min(keptMs, localMs)+expiryMarginMs-nowMs))) / dayMs
		}
		unthinnedMs := unthinnedFor(time.Duration(reportsMs) * time.Millisecond).Milliseconds()
		return grows(s.BytesPerDay-daily.tracks, reportsMs)+grows(daily.tracks, s.TracksForMs)+
			grows(daily.checkpoints-daily.lastingCheckpoints(), unthinnedMs) >= float64(max(0, s.FreeBytes-minFreeBytes))
	}
	if levelMs := int(s.RetentionMs + expiryMarginMs); s.BytesPerDay > 0 && s.TotalBytes > 0 && isFullAfter(levelMs) {
		return nowMs + int64(sort.Search(levelMs, isFullAfter))
	}
	return 0
}
