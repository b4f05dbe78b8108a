package log

import (
	"context"
	"errors"
	"sync"
	"time"
)

// A dead leader and a slow one are both silent, but only the first has lost the record. To send it
// again on a timer finds a new leader quickly, and buries a slow one under repeats until it never
// recovers. So silence starts small probes instead. A log keeps order: once a later probe has been
// confirmed and the record has not, the record is lost, and only then is it sent again.
const (
	overdueAfter = 100 * time.Millisecond
	probeEvery   = 50 * time.Millisecond
	// Every node probes a slow log, so in a cluster of more than this many each does so less often.
	fullRateNodes = 3
	// While probes take this long, new records wait here, where they cost nothing once their senders give up.
	stalledAfter  = 500 * time.Millisecond
	longestAnswer = 5 * time.Second
)

// flow is this node's appends to one region.
type flow struct {
	tokens chan struct{} // one for each append
	probe  func() error
	// outlook returns the size of the cluster, and the term of the region's newest known leader.
	outlook func() (nodes int, term uint64)

	mu       sync.Mutex
	waiters  int // probes are sent while there are any
	probing  bool
	began    time.Time     // the present run of probes
	probed   time.Time     // when the last was sent
	term     uint64        // as it was then
	proven   time.Time     // when the newest confirmed probe was sent
	advanced chan struct{} // closed when proven moves
}

func newFlow(probe func() error, outlook func() (int, uint64)) *flow {
	return &flow{tokens: make(chan struct{}, maxInFlight), probe: probe, outlook: outlook, advanced: make(chan struct{})}
}

type answer struct {
	sequence uint64
	err      error
}

// send calls attempt, which must end when ctx does, until one succeeds or ctx ends.
func (f *flow) send(ctx context.Context, attempt func() (uint64, error)) (uint64, error) {
	var last answer
	if f.stalled() {
		f.awaitProbe(ctx, time.Now(), nil, &last)
	}
	for ctx.Err() == nil {
		sent, answers := time.Now(), make(chan answer, 1)
		go func() {
			sequence, err := attempt()
			answers <- answer{sequence, err}
		}()
		select {
		case last = <-answers:
		case <-time.After(overdueAfter):
		}
		if last.sequence == 0 {
			f.awaitProbe(ctx, sent, answers, &last)
		}
		if last.sequence != 0 {
			return last.sequence, nil
		}
	}
	if last.err == nil || errors.Is(last.err, ctx.Err()) {
		return 0, ctx.Err()
	}
	return 0, errors.Join(last.err, ctx.Err())
}

func (f *flow) stalled() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.probing && time.Since(f.began) > stalledAfter && time.Since(f.proven) > stalledAfter
}

// awaitProbe returns when a probe sent after a time is confirmed, or the record itself is, or ctx ends.
func (f *flow) awaitProbe(ctx context.Context, after time.Time, answers <-chan answer, last *answer) {
	f.addWaiters(1)
	defer f.addWaiters(-1)
	for last.sequence == 0 && ctx.Err() == nil {
		f.mu.Lock()
		proven, advanced := f.proven, f.advanced
		f.mu.Unlock()
		if proven.After(after) {
			return
		}
		select {
		case *last = <-answers:
		case <-advanced:
		case <-ctx.Done():
		}
	}
}

func (f *flow) addWaiters(n int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.waiters += n; f.waiters > 0 && !f.probing {
		f.probing, f.began = true, time.Now()
		go f.keepProbing()
	}
}

func (f *flow) keepProbing() {
	for wanted := true; wanted; {
		if f.takeTurn() {
			go f.probeOnce()
		}
		time.Sleep(probeEvery)
		f.mu.Lock()
		wanted = f.waiters > 0
		f.probing = wanted
		f.mu.Unlock()
	}
}

// takeTurn reports whether to probe now. News of a new leader never waits: that is when records are lost.
func (f *flow) takeTurn() bool {
	nodes, term := f.outlook()
	f.mu.Lock()
	defer f.mu.Unlock()
	if nodes > fullRateNodes && term == f.term && time.Since(f.probed) < probeEvery*time.Duration(nodes)/fullRateNodes {
		return false
	}
	f.probed, f.term = time.Now(), term
	return true
}

func (f *flow) probeOnce() {
	sent := time.Now()
	if f.probe() != nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if sent.After(f.proven) {
		close(f.advanced)
		f.proven, f.advanced = sent, make(chan struct{})
	}
}
