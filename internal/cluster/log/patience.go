package log

import "time"

// How long a leader may go unheard before it is replaced.
const (
	leastPatience = 400 * time.Millisecond
	mostPatience  = 700 * time.Millisecond
	patienceLasts = 10 * time.Second
	// Where all of a log's links are slow, it is this many round trips.
	patientRoundTrips, slowestPatience = 4, 6 * time.Second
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

func (p *peers) patience(log string) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return max(p.lateness.patience(), min(patientRoundTrips*p.bestRoundTrip(log), slowestPatience))
}
