package site

import "time"

const (
	// With several under way, a link whose round trip is over a second still keeps up.
	mostAtOnce = 4
	// The window widens after so many quick answers in a row.
	quickToWiden = 3
)

// window is how many live scans may be under way. On a thin link they wait behind each other, until all take too long,
// and what is given up on still crosses the link, ahead of its repeat. On a long link they do not wait, and several are needed.
// So an answer is quick or slow by how much longer it took than the link's best.
type window struct {
	scans    int
	patience time.Duration
	best     time.Duration // since the window last closed, as the link may have changed; 0 if unknown
	quick    int           // answers in a row
}

func newWindow(patience time.Duration) *window { return &window{scans: mostAtOnce, patience: patience} }

func (w *window) learn(o outcome) {
	if w.best == 0 {
		w.best = o.took
	}
	switch waited, slack := o.took-w.best, w.patience-w.best; {
	case !o.answered || waited > slack*3/4:
		w.scans, w.best, w.quick = 1, 0, 0
		return
	case waited.Abs() > slack/4: // a queue is growing, or has yet to drain
		w.quick = 0
	default:
		if w.quick++; w.quick == quickToWiden {
			w.scans, w.quick = min(w.scans+1, mostAtOnce), 0
		}
	}
	w.best = min(w.best, o.took)
}
