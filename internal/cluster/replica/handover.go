package replica

import (
	"context"
	"time"

	"coastpic/internal/region"
)

// A handover that might arrive just as it closes is not sent: the neighbour could then have courses
// for which its sender logs no receipt.
const handoverMarginMs = 2000

// handOver logs a final's handovers in the neighbours. Every replica does: they are few and small,
// repeats do no harm, and so no failure of one node can lose one.
func (r *replica) handOver(ctx context.Context, cut *region.Cut) {
	for _, part := range cut.Handovers() {
		if r.Log.NowMs() >= part.ClosesMs()-handoverMarginMs {
			continue
		}
		go func() {
			err := r.appendBeforeClosing(ctx, part)
			if receipt, needed := part.Receipt(); needed && err == nil {
				err = r.appendBeforeClosing(ctx, receipt)
			}
			if err != nil && ctx.Err() == nil {
				r.metrics.handoversLost.Inc()
			}
		}()
	}
}

func (r *replica) appendBeforeClosing(ctx context.Context, part region.Part) error {
	return r.append(ctx, part, time.Duration(part.ClosesMs()-r.Log.NowMs())*time.Millisecond)
}
