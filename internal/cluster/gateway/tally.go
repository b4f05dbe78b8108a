package gateway

import (
	"sync"
	"time"

	"coastpic/api"
)

// Traffic is what gateways have had from one site since their nodes started.
type Traffic struct {
	LastHeardMs int64 `json:"last_heard_ms"` // when its last scan that counted came, by the logs' clock; 0 if none has
	// DelayMs is a running mean of how old its scans are when they first arrive.
	DelayMs       int64      `json:"delay_ms"`
	Counts        api.Counts `json:"counts"`
	UnusableScans int        `json:"unusable_scans"`
	LastRefusal   string     `json:"last_refusal"`
	LastRefusalMs int64      `json:"last_refusal_ms"`
	// Untimed says that its sensor states no times, so that its positions may be older than they seem.
	Untimed bool `json:"untimed"`
	// Thinned says that it sends each vessel less often, to fit its link.
	Thinned bool `json:"thinned"`
	// Origin is where its newest scan said that it was, if it did.
	Origin *api.Origin `json:"origin,omitempty"`
	// LastBearingMs is when it last sent one, so that consoles need not ask for bearings while there are none.
	LastBearingMs int64 `json:"last_bearing_ms,omitempty"`
}

// Add takes in another gateway's traffic from the same site.
func (t *Traffic) Add(other Traffic) {
	t.Counts.Add(other.Counts)
	t.UnusableScans += other.UnusableScans
	if max(other.LastHeardMs, other.LastRefusalMs) > max(t.LastHeardMs, t.LastRefusalMs) {
		t.DelayMs, t.Untimed, t.Thinned, t.Origin = other.DelayMs, other.Untimed, other.Thinned, other.Origin
	}
	t.LastHeardMs, t.LastBearingMs = max(t.LastHeardMs, other.LastHeardMs), max(t.LastBearingMs, other.LastBearingMs)
	if other.LastRefusalMs > t.LastRefusalMs {
		t.LastRefusalMs, t.LastRefusal = other.LastRefusalMs, other.LastRefusal
	}
}

// Traffic returns this gateway's traffic, by site, for the sites from which there has been any.
func (g *Gateway) Traffic() map[string]Traffic {
	all := map[string]Traffic{}
	for _, entry := range g.sites.Range {
		s := entry.(*site)
		if t := s.snapshot(); t != (Traffic{}) {
			all[s.id] = t
		}
	}
	return all
}

// delaySmoothing is about how many scans the mean delay rests on.
const delaySmoothing = 4

type tally struct {
	mu       sync.Mutex
	traffic  Traffic
	begun    bool  // the mean delay rests on a scan
	newestMs int64 // of its scans
}

func (t *tally) snapshot() Traffic {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.traffic
}

// hear notes that a scan counted, or else why it did not. An empty one has no verdicts to say so.
func (t *tally) hear(uncounted error, nowMs int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if uncounted == nil {
		t.traffic.LastHeardMs = nowMs
	} else {
		t.traffic.LastRefusal, t.traffic.LastRefusalMs = uncounted.Error(), nowMs
	}
}

func (t *tally) noteBearings(nowMs int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.traffic.LastBearingMs = nowMs
}

// noteTiming goes by the newest scan, so that a backlog changes nothing.
func (t *tally) noteTiming(scan *api.Scan, nowMs int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if timeMs := min(scan.TimeMs, nowMs); timeMs >= t.newestMs {
		t.newestMs, t.traffic.Untimed, t.traffic.Thinned = timeMs, scan.Untimed, scan.Thinned
		if t.traffic.Origin = nil; scan.Origin.IsSound() {
			t.traffic.Origin = scan.Origin
		}
	}
}

func (t *tally) count(delayMs int64, ack *api.Acknowledgement) {
	nowMs := time.Now().UnixMilli()
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.begun {
		t.traffic.DelayMs, t.begun = delayMs, true
	} else if ack.Counts.Duplicate == 0 {
		t.traffic.DelayMs += (delayMs - t.traffic.DelayMs) / delaySmoothing
	}
	t.traffic.Counts.Add(ack.Counts)
	if len(ack.Refused) > 0 {
		first := ack.Refused[0]
		t.traffic.LastRefusal, t.traffic.LastRefusalMs = string(first.Verdict)+": "+first.Reason, nowMs
	}
}

func (t *tally) countUnusable(reason string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.traffic.UnusableScans++
	t.traffic.LastRefusal, t.traffic.LastRefusalMs = reason, time.Now().UnixMilli()
}
