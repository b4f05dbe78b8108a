package siege

import (
	"context"
	"math/rand/v2"
)

// Finding is an attack that has been measured.
type Finding struct {
	Cost
	Attack Attack `json:"attack"`
	Panic  string `json:"panic,omitempty"`
}

// Aims are what a search can make greatest.
var Aims = map[string]func(Cost) float64{
	"time":   func(c Cost) float64 { return c.WorstCPUMs },
	"memory": func(c Cost) float64 { return c.HeapMiB },
	"hidden": func(c Cost) float64 { return float64(c.Hidden) },
}

// Try measures one attack.
func (g *Ground) Try(a Attack) Finding {
	cost, err := g.Measure(a)
	if err != nil {
		return Finding{cost, a, err.Error()}
	}
	return Finding{Cost: cost, Attack: a}
}

// Search climbs from the best of some attacks, and now and then tries any, until ctx ends or a step panics.
// It tells of every one that it has tried, and returns the best.
func (g *Ground) Search(ctx context.Context, aim func(Cost) float64, first []Attack, random *rand.Rand, tell func(Finding)) (best Finding) {
	for tried := 0; ctx.Err() == nil && best.Panic == ""; tried++ {
		next := best.Attack.mutated(random)
		if tried < len(first) {
			next = first[tried]
		} else if tried == 0 || random.IntN(4) == 0 {
			next = Random(random)
		}
		found := g.Try(next)
		if tell(found); tried == 0 || found.Panic != "" || aim(found.Cost) >= aim(best.Cost) {
			best = found
		}
	}
	return best
}
