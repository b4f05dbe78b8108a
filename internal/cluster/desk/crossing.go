package desk

import (
	"context"
	"net/http"
	"time"

	"coastpic/internal/cluster/answer"
	"coastpic/internal/sector"
	"coastpic/internal/sleep"
)

// A vessel changes hands in one second, but each sector answers from its own newest step.
// If only the old owner has reached that second, each takes the vessel for the other's.

// awaitNewOwner asks again those sectors that follow a vessel which none shows, once they are as far on as the foremost of them.
func (d *Desk) awaitNewOwner(r *http.Request, q question, bySector []findings, problems []error) {
	for _, f := range bySector {
		if f.Reports != nil {
			return
		}
		q.StepMs = max(q.StepMs, f.ForeignMs)
	}
	if q.StepMs == 0 {
		return
	}
	answer.Each(len(bySector), func(index int) {
		if stepMs := bySector[index].ForeignMs; 0 < stepMs && stepMs < q.StepMs {
			bySector[index], problems[index] = d.ask(r, index, q)
		}
	})
}

// awaitStep returns the cut that a question is answered from.
func (d *Desk) awaitStep(ctx context.Context, index int, q question) (*sector.Cut, error) {
	cut, err := d.node.Watched(ctx, index, q.Sure)
	for err == nil && cut.TimeMs < q.StepMs {
		if !sleep.For(ctx, 10*time.Millisecond) {
			return nil, ctx.Err()
		}
		cut, err = d.node.Watched(ctx, index, false)
	}
	return cut, err
}
