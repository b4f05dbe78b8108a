package promises

import (
	"maps"
	"slices"

	"coastpic/internal/sector"
)

// Pictures are cut by the log's clock, and answers are timed by the observer's. A report that was logged after a cut was
// acknowledged after it too, whatever the observer's clock said. That would let a cluster cut early unseen, so
// each stamp is itself held to the time of its answer.

// clocksAgreeWithinMs is how long the nodes may take to see that most of their clocks have been set right.
const clocksAgreeWithinMs = 1000

// noteStamp takes the time at which some reports were logged, and that of the first answer which called one saved.
func (r *record) noteStamp(loggedMs, savedMs int64, f *findings) {
	if f.examined(NeverAhead, 1); loggedMs-savedMs <= sector.GraceMs {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.aheadMs[savedMs] = max(r.aheadMs[savedMs], loggedMs-savedMs)
}

// judgeStamps lets the log be as far ahead as most of the nodes' clocks, while those are too near the rest for anything to show it.
func (r *Result) judgeStamps() {
	row := r.finding(NeverAhead)
	row.Broken, row.Examples = 0, nil
	for _, atMs := range slices.Sorted(maps.Keys(r.AheadMs)) {
		misled := slices.ContainsFunc(r.Faults, func(fault Fault) bool {
			during := fault.FromMs <= atMs && atMs <= fault.UntilMs+clocksAgreeWithinMs
			return during && r.AheadMs[atMs] <= fault.MostAheadMs && fault.MostAheadMs <= clockSlackMs
		})
		if !misled {
			row.breach("a report that was acknowledged at %d is stamped %d ms later, under %s", atMs, r.AheadMs[atMs], r.blame(atMs))
		}
	}
}
