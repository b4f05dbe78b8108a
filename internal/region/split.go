package region

import "coastpic/internal/coast"

// A region knows of splits only from its own log, so its output stays a function of that. Two logs
// decide, and the others are merely told:
//
//   - The first region's log orders plans. Of two for one slot, the first stands.
//   - The parent's log gives a plan its time, so the parent can never hear of that too late.

// Planner is the region whose log orders plans.
const Planner = 0

// Splits returns the splits that the log has told of.
func (r *Region) Splits() coast.Splits { return r.layout.Splits }

func (r *Region) takeSplits(record Record) {
	// A restart's splits stand over any that the replay before it has timed anew.
	if ahead := record.Splits.Epoch() - r.Splits().Epoch(); ahead > 0 || ahead == 0 && record.Rules != "" {
		r.learn(*record.Splits)
	}
	planned, waiting := r.Splits().Planned()
	if record.Start && waiting && planned.Parent == r.index && record.Splits.Epoch() == r.Splits().Epoch() {
		r.learn(r.Splits().Time(r.clockMs))
	}
}

// learn passes over splits that are of another coast, as those before a restart may be.
func (r *Region) learn(splits coast.Splits) {
	if layout, err := r.layout.With(splits); err == nil {
		r.layout = layout
	}
}
