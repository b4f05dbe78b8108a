package replica

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"github.com/nats-io/nats.go"
	"golang.org/x/sync/errgroup"

	"coastpic/internal/coast"
	"coastpic/internal/region"
	"coastpic/internal/sleep"
)

const (
	repairEvery = 200 * time.Millisecond
	// A gateway's copy has nearly always arrived after the first of these. It is waited for until the
	// second, so that a slow log is not given everything twice, unless the final is as near as that.
	copiedWithinMs, gatewayGraceMs = 150, 1000
	repairsAtOnce                  = 16
	debtsPerQuestion               = 256
)

func debtSubject(index int) string { return "replica.debts." + coast.RegionID(index) }

// repairCopies sends the neighbours those of the region's reports that they lack. One replica does it,
// and another that takes over begins again with every second that is open.
func (r *replica) repairCopies(ctx context.Context) {
	var mark int64
	owed := map[int]*[]region.Debt{}
	for sleep.For(ctx, repairEvery) {
		accepted := r.accepted.Load()
		if accepted == nil || !r.repairs() {
			mark = 0
			clear(owed)
			continue
		}
		var fresh map[int][]region.Debt
		fresh, mark = accepted.Debts(mark, r.Log.NowMs()-copiedWithinMs)
		for to, debts := range fresh {
			if owed[to] != nil {
				debts = append(*owed[to], debts...)
			}
			owed[to] = &debts
		}
		var neighbours sync.WaitGroup
		for to, debts := range owed {
			neighbours.Go(func() { *debts = r.pay(ctx, to, *debts) })
		}
		neighbours.Wait()
	}
}

// repairs is true on the log's leader, and on the others while it has no current replica.
func (r *replica) repairs() bool {
	leader := r.Drawer(r.index)
	return r.current() && (leader == r.Node ||
		!slices.ContainsFunc(r.Statuses(r.index), func(s Status) bool { return s.Node == leader && s.Phase == Current }))
}

// pay logs the overdue copies that a neighbour lacks, and returns the debts that it was not seen to have.
func (r *replica) pay(ctx context.Context, to int, debts []region.Debt) (open []region.Debt) {
	nowMs := r.Log.NowMs()
	debts = slices.DeleteFunc(debts, func(d region.Debt) bool { return d.ClosesMs() <= nowMs })
	ctx, cancel := context.WithTimeout(ctx, gatewayGraceMs*time.Millisecond)
	defer cancel()
	var repairs errgroup.Group
	repairs.SetLimit(repairsAtOnce)
	for some := range slices.Chunk(debts, debtsPerQuestion) {
		unpaid, known := r.unpaid(ctx, to, some)
		open = append(open, unpaid...)
		for _, debt := range unpaid {
			if known && ctx.Err() == nil && min(debt.AcceptedMs()+gatewayGraceMs, debt.ClosesMs()-gatewayGraceMs) <= nowMs {
				r.metrics.copiesRepaired.Inc()
				repairs.Go(func() error { _, err := r.Append(ctx, region.Part{Region: to, Record: debt.Copy()}); return err })
			}
		}
	}
	_ = repairs.Wait() // the next round finds out
	return open
}

// unpaid returns the debts that a neighbour lacks, or all of them if no current replica of it says.
func (s *Set) unpaid(ctx context.Context, to int, debts []region.Debt) (unpaid []region.Debt, known bool) {
	places, known := s.local(to).lacks(debts)
	if !known {
		ctx, cancel := context.WithTimeout(ctx, askAgainAfter)
		defer cancel()
		question, _ := json.Marshal(debts) // it cannot fail
		answer, err := s.Log.Conn().RequestWithContext(ctx, debtSubject(to), question)
		if err != nil || json.Unmarshal(answer.Data, &places) != nil {
			return debts, false
		}
	}
	for _, place := range places {
		unpaid = append(unpaid, debts[place])
	}
	return unpaid, true
}

// lacks cannot tell on a replica that is absent or behind.
func (r *replica) lacks(debts []region.Debt) (places []int, known bool) {
	if r == nil || r.behind(caughtUpWithinMs) != nil {
		return nil, false
	}
	if state := r.region.Load(); state != nil {
		return state.Lacks(debts), true
	}
	return nil, false
}

func (r *replica) answerDebts(question *nats.Msg) {
	var debts []region.Debt
	if json.Unmarshal(question.Data, &debts) != nil {
		return
	}
	if places, known := r.lacks(debts); known {
		answer, _ := json.Marshal(places) // it cannot fail
		_ = question.Respond(answer)      // it is asked again
	}
}
