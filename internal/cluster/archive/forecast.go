package archive

import (
	"maps"
	"slices"
	"sort"
	"sync"
	"time"

	"coastpic/internal/cluster/archive/folder"
	"coastpic/internal/cluster/archive/shelf"
)

// growthWindowMs is how much of the recent past the forecast rests on.
const growthWindowMs = 3_600_000

// written is the bytes of one stretch of all a node's sectors.
type written struct{ reports, tracks, checkpoints int64 }

func (w written) all() int64 { return w.reports + w.tracks + w.checkpoints }

// growth is what was written for each recent stretch.
type growth struct {
	mutex   sync.Mutex
	written map[int64]written
}

func (g *growth) add(seal *shelf.Seal) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.written == nil {
		g.written = map[int64]written{}
	}
	w, rest := g.written[seal.StartMs], seal.Bytes()-seal.Table.Bytes
	for _, part := range seal.Checkpoints {
		w.checkpoints, rest = w.checkpoints+part.Bytes, rest-part.Bytes
	}
	w.reports, w.tracks = w.reports+seal.Table.Bytes, w.tracks+rest
	g.written[seal.StartMs] = w
	maps.DeleteFunc(g.written, func(ms int64, _ written) bool { return ms <= seal.StartMs-growthWindowMs })
}

// usual takes the median, since the first and last stretches are seldom whole.
func (g *growth) usual() written {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(g.written) == 0 {
		return written{}
	}
	return slices.SortedFunc(maps.Values(g.written), func(a, b written) int { return int(a.all() - b.all()) })[len(g.written)/2]
}

func (c *Config) bytesPerDay(w written) int64 {
	const stretchesPerDay = 86_400_000 / stretchMs
	_, spacing := c.ages()
	return (w.reports + w.tracks + w.checkpoints*stretchMs/max(spacing.Milliseconds(), stretchMs)) * stretchesPerDay
}

// bytesOf is the size of a history of some length, if all its stretches were written alike.
func (c *Config) bytesOf(length time.Duration, w written) float64 {
	const margin, stretch = folder.ExpiryMarginMs * time.Millisecond, stretchMs * time.Millisecond
	if c.Store != nil {
		length = min(length, c.LocalFor+margin)
	}
	within := func(age time.Duration) float64 { return float64(min(length, age+margin)) }
	ages, _ := c.ages()
	checkpoints, every := within(c.reportsFor())/float64(stretch), stretch
	for _, t := range thinnings {
		if age, has := ages[t.stage]; has {
			checkpoints -= (within(c.reportsFor()) - within(age)) * (1/float64(every) - 1/float64(t.every))
			every = t.every
		}
	}
	tables := within(c.reportsFor())*float64(w.reports) + within(c.tracksFor())*float64(w.tracks)
	return tables/float64(stretch) + checkpoints*float64(w.checkpoints)
}

// forecast takes the rate as steady, so history stops growing once its oldest part expires. It returns 0 if that comes first.
func (c *Config) forecast(d Disk, w written, nowMs, oldestMs int64) (fullAtMs int64) {
	if w.all() == 0 || d.TotalBytes == 0 {
		return 0
	}
	length := time.Duration(nowMs-oldestMs) * time.Millisecond
	room := c.bytesOf(length, w) + float64(max(0, d.FreeBytes-folder.MinFreeBytes))
	growsForS := int(max(c.Retention-length, 0)/time.Second) + folder.ExpiryMarginMs/1000
	lastsS := sort.Search(growsForS, func(s int) bool { return c.bytesOf(length+time.Duration(s)*time.Second, w) >= room })
	if lastsS == growsForS {
		return 0
	}
	return nowMs + 1000*int64(lastsS)
}
