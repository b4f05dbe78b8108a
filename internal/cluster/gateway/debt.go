package gateway

import (
	"sync"
	"time"
)

// debt limits a cost that is known only once it has been spent. A site that is in debt waits until that has worn off.
type debt struct {
	mu      sync.Mutex
	clearAt time.Time
}

// add takes a cost, as the time in which the site earns it.
func (d *debt) add(cost time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if now := time.Now(); d.clearAt.Before(now) {
		d.clearAt = now
	}
	d.clearAt = d.clearAt.Add(cost)
}

func (d *debt) over(credit time.Duration) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return time.Until(d.clearAt) > credit
}
