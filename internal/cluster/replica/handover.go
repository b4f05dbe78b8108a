package replica

import (
	"context"
	"encoding/json"
	"maps"
	"sync"
	"time"

	"github.com/nats-io/nats.go"

	"coastpic/internal/coast"
	"coastpic/internal/region"
	"coastpic/internal/sleep"
)

const (
	// A handover that might arrive just as it closes is not sent: the neighbour could then have courses
	// for which its sender logs no receipt.
	handoverMarginMs = 2000
	// Each replica waits this much longer than the one before it to hear that a handover is logged.
	handoverStaggerMs = 700
	// Every region tells up to 32 others of its MMSIs in the same second. All at once, and amid
	// the finals, they would hold up the scans.
	mmsisAfterMs, mmsisApartMs = 150, 50
	handedKeptMs               = 20_000
)

func handedSubject(index int) string { return "replica.handed." + coast.RegionID(index) }

// handOver logs a final's handovers in the other regions. The leader goes first, and each other replica
// follows unless it has heard that there is no need. Repeats do no harm, and so no failure of one node can lose one.
func (r *replica) handOver(ctx context.Context, cut *region.Cut) {
	for i, part := range cut.Handovers() {
		leftMs, waitMs := part.ClosesMs()-handoverMarginMs-r.Log.NowMs(), r.rank()*handoverStaggerMs
		if h := part.Record.Handover; len(h.Tracks)+len(h.Reports) == 0 {
			waitMs += mmsisAfterMs + int64(i)*mmsisApartMs
		}
		if leftMs > 0 {
			go r.handOverAfter(ctx, time.Duration(min(waitMs, leftMs/2))*time.Millisecond, part)
		}
	}
}

func (r *replica) handOverAfter(ctx context.Context, wait time.Duration, part region.Part) {
	id := handoverID{part.Region, part.Record.Handover.TimeMs}
	if !sleep.For(ctx, wait) || r.handed.has(id) || r.Log.NowMs() >= part.ClosesMs()-handoverMarginMs {
		return
	}
	err := r.appendBeforeClosing(ctx, part)
	if receipt, needed := part.Receipt(); needed && err == nil {
		err = r.appendBeforeClosing(ctx, receipt)
	}
	if err == nil {
		text, _ := json.Marshal(id)                            // it cannot fail
		_ = r.Log.Conn().Publish(handedSubject(r.index), text) // or else another replica repeats it
	} else if ctx.Err() == nil {
		r.metrics.handoversLost.Inc()
	}
}

func (r *replica) appendBeforeClosing(ctx context.Context, part region.Part) error {
	return r.append(ctx, part, time.Duration(part.ClosesMs()-r.Log.NowMs())*time.Millisecond)
}

type handoverID struct {
	To     int
	TimeMs int64
}

// handed is those of a region's recent handovers that some replica has logged, with their receipts.
type handed struct {
	mu  sync.Mutex
	ids map[handoverID]bool
}

func (h *handed) hear(message *nats.Msg) {
	var id handoverID
	if json.Unmarshal(message.Data, &id) != nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.ids == nil {
		h.ids = map[handoverID]bool{}
	}
	maps.DeleteFunc(h.ids, func(old handoverID, _ bool) bool { return old.TimeMs < id.TimeMs-handedKeptMs })
	h.ids[id] = true
}

func (h *handed) has(id handoverID) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.ids[id]
}
