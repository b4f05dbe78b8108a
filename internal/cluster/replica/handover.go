package replica

import (
	"context"
	"time"

	"coastpic/internal/region"
)

// A handover is of use until the final of the second at which it takes effect is cut.
const handoverUsefulMs = 20_500

// handOver logs a final's handovers in the neighbours. Every replica does: they are few and small,
// repeats do no harm, and so no failure of one node can lose one.
func (r *replica) handOver(ctx context.Context, cut *region.Cut) {
	left := time.Duration(cut.TimeMs+handoverUsefulMs-r.Log.NowMs()) * time.Millisecond
	if left <= 0 {
		return
	}
	for _, part := range cut.Handovers() {
		go func() {
			if err := r.append(ctx, part, left); err != nil && ctx.Err() == nil {
				r.metrics.handoversLost.Inc()
			}
		}()
	}
}
