package gate

import "slices"

// Tenure is which logs a node has, and which it has dropped while other nodes may still take it for a member.
// A Tenure is never changed, only replaced.
type Tenure struct {
	Held    []string            `json:",omitempty"`
	Unaware map[string][]string `json:",omitempty"` // for each log that it has dropped, the voters that may not know
}

// Holding returns the tenure of the node once it has just these logs. No voter knows yet of those that it has dropped.
func (t Tenure) Holding(held, voters []string) Tenure {
	next := t.Without(func(region, _ string) bool { return slices.Contains(held, region) })
	for _, region := range t.Held {
		if !slices.Contains(held, region) {
			next.Unaware[region] = voters
		}
	}
	next.Held = slices.Compact(slices.Sorted(slices.Values(held)))
	return next
}

// Without returns the tenure less the voters that no longer matter for a log.
func (t Tenure) Without(settled func(region, voter string) bool) Tenure {
	next := Tenure{t.Held, map[string][]string{}}
	for region, voters := range t.Unaware {
		for _, voter := range voters {
			if !settled(region, voter) {
				next.Unaware[region] = append(next.Unaware[region], voter)
			}
		}
	}
	return next
}
