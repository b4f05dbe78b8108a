package share

import (
	"context"
	"sync"
	"time"
)

// LongestWait bounds a budget's debt, so that no piece of work shuts its client out for long.
const LongestWait = 5 * time.Second

// Budget is the processor time that somebody may use. It is safe for concurrent use.
type Budget struct {
	cores  float64
	credit time.Duration

	mu   sync.Mutex
	owed time.Duration
	at   time.Time
}

// NewBudget returns one of some cores, of which some work can be saved up.
func NewBudget(cores float64, credit time.Duration) *Budget {
	return &Budget{cores: cores, credit: credit, at: time.Now()}
}

// Spend charges for some work, and returns how long to wait before any more. Work below 0 is given back.
func (b *Budget) Spend(work time.Duration) (wait time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	earned := time.Duration(min(float64(now.Sub(b.at))*b.cores, float64(b.owed)))
	b.owed, b.at = min(max(0, b.owed-earned+work), b.credit+time.Duration(float64(LongestWait)*b.cores)), now
	return time.Duration(float64(max(0, b.owed-b.credit)) / b.cores)
}

// Budgets are all charged for the same work, and the most lenient decides. So whoever uses little of
// a small one of its own never waits for the others who have used up a common one.
type Budgets []*Budget

// Spend is as for one.
func (all Budgets) Spend(work time.Duration) (wait time.Duration) {
	wait = LongestWait
	for _, b := range all {
		wait = min(wait, b.Spend(work))
	}
	return wait
}

type budgetsKey struct{}

type bill struct {
	Budgets
	inForce func() bool
}

// WithBudgets returns a context for a request whose work is charged to them, while they are in force. Other work is free, and leaves no debt.
func WithBudgets(request context.Context, budgets Budgets, inForce func() bool) context.Context {
	return context.WithValue(request, budgetsKey{}, bill{budgets, inForce})
}

// Charge spends some of a request's budgets, if it has any.
func Charge(request context.Context, work time.Duration) (wait time.Duration) {
	if b, charged := request.Value(budgetsKey{}).(bill); charged && b.inForce() {
		return b.Spend(work)
	}
	return 0
}

// Overdrawn returns how long a request must wait for its budgets.
func Overdrawn(request context.Context) (wait time.Duration) { return Charge(request, 0) }

// ChargeSince is Charge for work that has just ended. The holder's next requests wait for it.
func ChargeSince(request context.Context, began time.Time) { Charge(request, time.Since(began)) }
