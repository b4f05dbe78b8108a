package log

import "time"

// How long a node may go unheard before the others act on it. The longest is short enough that a node
// knows itself cut off before its election timers fire.
const (
	leastPatience = 300 * time.Millisecond
	mostPatience  = 700 * time.Millisecond
	patienceLasts = 10 * time.Second
)

// lateness is the longest recent gap between a node's beats. When cores are full everything is late,
// and to replace leaders for that only makes more work.
type lateness struct {
	gap time.Duration
	at  time.Time
}

// note passes over a gap so long that it was a fault, and not the load.
func (l *lateness) note(gap time.Duration) {
	if gap < silentAfter && (gap > l.gap || time.Since(l.at) > patienceLasts) {
		*l = lateness{gap, time.Now()}
	}
}

func (l lateness) patience() time.Duration { return min(max(leastPatience, 2*l.gap), mostPatience) }

func (r *roster) patience() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.lateness.patience()
}
