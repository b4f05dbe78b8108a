package promises

import (
	"slices"

	"coastpic/internal/trial/load"
)

// aftermathMs is how long after its end a fault is still blamed for a delay, unless another has begun.
const aftermathMs = 20_000

// Result is what a check found.
type Result struct {
	Findings []Finding    `json:"findings"`
	Counted  []Finding    `json:"counted,omitempty"` // these fail no run
	Notes    []string     `json:"notes"`
	Faults   []Fault      `json:"faults"`
	Gaps     []Gap        `json:"gaps,omitempty"`
	Unshown  []*Unshown   `json:"unshown,omitempty"`
	Timeline Timeline     `json:"timeline"`
	Load     *load.Result `json:"load,omitempty"`
	// AheadMs has the stamps that were so far ahead as to cut a picture early, by the time of their answers.
	AheadMs map[int64]int64 `json:"ahead_ms,omitempty"`
	// UnheardMs has the seconds of which some final says unheard, in order.
	UnheardMs []int64 `json:"unheard_ms,omitempty"`
}

// Fault is something that was done to the cluster, as told by whoever did it.
type Fault struct {
	Kind    string `json:"kind"`
	Where   string `json:"where,omitempty"`
	FromMs  int64  `json:"from_ms"`
	UntilMs int64  `json:"until_ms"`
	// StruckMs is when it had struck all its nodes, if that took a while.
	StruckMs int64 `json:"struck_ms,omitempty"`
	// NoMajority says that no majority of replicas could reach each other from then until its end.
	NoMajority bool `json:"no_majority,omitempty"`
	// NoMajorityIn says the same of some regions only.
	NoMajorityIn []string `json:"no_majority_in,omitempty"`
	// TakenOver says that it ended with one of two centres going on alone.
	TakenOver bool `json:"taken_over,omitempty"`
	// NotAlone says that another node had failed too, or was still recovering.
	NotAlone bool `json:"not_alone,omitempty"`
	// MostAheadMs is how far ahead it left most of the nodes' clocks.
	MostAheadMs int64 `json:"most_ahead_ms,omitempty"`
}

// holds reports whether the fault had struck all its nodes by some time, and had not ended.
func (f Fault) holds(timeMs int64) bool {
	return max(f.FromMs, f.StruckMs) <= timeMs && timeMs < f.UntilMs
}

// AddFaults tells the result what struck, and checks that nothing was acknowledged without a majority.
func (r *Result) AddFaults(faults []Fault) {
	r.Faults = append(r.Faults, faults...)
	r.addOutages(faults)
	r.judgeTakeovers(faults)
	if r.Gaps != nil {
		r.judgeGaps()
	}
	if r.AheadMs != nil {
		r.judgeStamps()
	}
	if r.UnheardMs != nil {
		r.judgeUnheard()
	}
	if r.Unshown != nil {
		r.judgeUnshown()
	}
	finding := r.finding(NoneWithoutQuorum)
	for _, fault := range faults {
		for _, second := range r.Timeline {
			if !fault.NoMajority && fault.NoMajorityIn == nil || !fault.holds(second.TimeMs) {
				continue
			}
			finding.Examined++
			for id, savedMs := range second.FirstSavedMs {
				if savedMs < fault.UntilMs && (fault.NoMajority || slices.Contains(fault.NoMajorityIn, id)) {
					finding.breach("a report sent to %s after %d was acknowledged at %d, during %s", id, second.TimeMs, savedMs, fault.Kind)
				}
			}
		}
	}
}

// Break records a breach that only whoever made the faults can see.
func (r *Result) Break(promise Promise, example string) {
	row := r.finding(promise)
	row.Broken, row.Examples = row.Broken+1, slices.Insert(row.Examples, 0, example) // the others most often follow from it
}

func (r *Result) finding(promise Promise) *Finding {
	return &r.Findings[slices.IndexFunc(r.Findings, func(f Finding) bool { return f.Promise == promise })]
}

// Safe reports whether every promise of safety was examined and kept.
func (r *Result) Safe() bool {
	return !slices.ContainsFunc(r.Findings, func(f Finding) bool { return !f.Kept() && slices.Contains(safety, f.Promise) })
}

// Sound reports whether it is safe, and broke nothing else that a slow machine cannot break. Such a machine can leave
// nothing to examine, so that is no breach here.
func (r *Result) Sound() bool {
	return r.Safe() && !slices.ContainsFunc(r.Findings, func(f Finding) bool { return f.Broken > 0 && slices.Contains(owedAtAnyPace, f.Promise) })
}

// Passed reports whether it is safe, and gave all else that is owed.
func (r *Result) Passed() bool {
	return !slices.ContainsFunc(r.Findings, func(f Finding) bool { return !f.Kept() })
}

// Cost is the time that the faults of one kind cost, at worst.
type Cost struct {
	Faults                         int
	PictureMs, RevisionMs, FinalMs int64
	OrdinaryMs                     int64 // the worst picture, leaving out the consoles that read every revision
	Skipped                        int   // seconds that a console never got, or whose late reports it never got
	TurnedAway                     int   // reports
}

// OnTime reports whether the deadlines were met.
func (c Cost) OnTime() bool {
	return c.PictureMs <= pictureWithinMs && c.RevisionMs <= revisionWithinMs && c.FinalMs <= finalWithinMs && c.Skipped+c.TurnedAway == 0
}

// addCosts blames each second on the fault that began last, if that was recent.
func (r *Result) addCosts(costs map[string]Cost) {
	for _, fault := range r.Faults {
		cost := costs[fault.Kind]
		cost.Faults++
		costs[fault.Kind] = cost
	}
	charge := func(timeMs int64, more Cost) {
		kind := r.blame(timeMs)
		c := costs[kind]
		c.PictureMs, c.RevisionMs, c.FinalMs = max(c.PictureMs, more.PictureMs), max(c.RevisionMs, more.RevisionMs), max(c.FinalMs, more.FinalMs)
		c.OrdinaryMs = max(c.OrdinaryMs, more.OrdinaryMs)
		c.Skipped, c.TurnedAway = c.Skipped+more.Skipped, c.TurnedAway+more.TurnedAway
		costs[kind] = c
	}
	// What belongs to a second is under way for a while, so a fault just after it can still hit that.
	for _, second := range r.Timeline {
		charge(second.TimeMs+1000, Cost{PictureMs: second.PictureMs, OrdinaryMs: second.OrdinaryMs, TurnedAway: second.TurnedAway})
		if second.Skipped {
			charge(second.TimeMs+1000, Cost{Skipped: 1})
		} else if second.Unrevised {
			charge(second.TimeMs+1000+revisionWithinMs, Cost{Skipped: 1})
		}
		charge(second.TimeMs+1000+min(second.RevisionMs, revisionWithinMs), Cost{RevisionMs: second.RevisionMs})
		charge(second.TimeMs+min(second.FinalMs, finalWithinMs), Cost{FinalMs: second.FinalMs})
	}
}

func (r *Result) blame(timeMs int64) string {
	blamed := Fault{Kind: "(no fault)"}
	for _, fault := range r.Faults {
		if fault.FromMs <= timeMs && timeMs <= fault.UntilMs+aftermathMs && fault.FromMs >= blamed.FromMs {
			blamed = fault
		}
	}
	return blamed.Kind
}
