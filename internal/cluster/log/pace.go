package log

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"coastpic/internal/cluster/disk"
	"coastpic/internal/sleep"
)

const (
	paceInterval = 100 * time.Millisecond // on average
	paceWrites   = 5
	// A disk is slow if its synced writes take longer than slowWrite, and slowerBy times the usual. Machines
	// that share a disk are slow together, and gain nothing by taking turns to lead.
	slowWrite = 30 * time.Millisecond
	slowerBy  = 4
	// slowLasts keeps a disk that is slow by fits from being given its leads back between them.
	slowLasts = 5 * time.Second
)

// pace times small synced writes. The store's would not do: they differ in size, and an idle log has none.
type pace struct {
	mu      sync.Mutex
	recent  [paceWrites]time.Duration // the newest first
	writing time.Time                 // since when, or zero
	slowAt  time.Time
}

// measure writes until the context ends, to a file that has no name and so is in no backup.
func (p *pace) measure(ctx context.Context, dir string) {
	var file disk.File
	for sleep.For(ctx, rand.N(2*paceInterval)) { // at random, or it would fall into step with a disk that stalls in turns
		if file == nil {
			if file, _ = disk.CreateTemp(dir, "pace"); file == nil { // on a full disk it cannot be made
				continue
			}
			defer file.Close()
			_ = disk.Remove(file.Name())
		}
		p.time(func() error {
			_, err := file.WriteAt([]byte{0}, 0)
			return errors.Join(err, file.Sync())
		})
	}
}

func (p *pace) time(write func() error) {
	p.mu.Lock()
	p.writing = time.Now()
	p.mu.Unlock()
	_ = write() // a disk that refuses writes is the store's concern
	p.mu.Lock()
	defer p.mu.Unlock()
	copy(p.recent[1:], p.recent[:])
	p.recent[0], p.writing = time.Since(p.writing), time.Time{}
}

// writeTime is the median of the recent writes. One that has yet to end counts as if it were all of them.
func (p *pace) writeTime() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	median := slices.Sorted(slices.Values(p.recent[:]))[paceWrites/2]
	if p.writing.IsZero() {
		return median
	}
	return max(median, time.Since(p.writing)/paceWrites)
}

func (p *pace) slow(own, usual time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if own > max(slowWrite, slowerBy*usual) {
		p.slowAt = time.Now()
	}
	return time.Since(p.slowAt) < slowLasts
}

// usualWriteTime is the median of the other stores' disks, or the slower of two. It is zero if there are none.
func (p *peers) usualWriteTime() time.Duration {
	var times []time.Duration
	for _, b := range p.beats() {
		if b.Name != p.self && b.Storing && b.fresh() {
			times = append(times, b.WriteTime)
		}
	}
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	return times[len(times)/2]
}
