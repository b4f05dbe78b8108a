package sweep

import (
	"cmp"
	"maps"
	"slices"

	"coastpic/internal/trial/scenario"
)

// fewVessels is the most on a coast of few, where one vessel is much of the traffic.
const fewVessels = 50

// limits gives the limit of each measure that has one, by its short name.
type limits map[string]float64

func (l limits) with(more limits) limits {
	all := maps.Clone(l)
	maps.Copy(all, more)
	return all
}

var (
	everyLimits  = limits{"floor": 0, "wts": 0, "src": 0, "twice": 0, "miss": 0.01, "asPart": 0.02}
	honestLimits = everyLimits.with(limits{"anees": 1, "anees4": 1, "in": 0.99, "reach": 0.99, "areaX": 2.5, "dbl": 0.03})
	pointLimits  = honestLimits.with(limits{"aneesX": 1, "aneesLo": 0.25, "inX": 0.99, "dbl": 0.01, "part": 0.02})
	fleetLimits  = pointLimits.with(limits{"wrongD": 0.02})
	straitLimits = pointLimits.with(limits{"areaX": 1.3})

	// These are rates, or medians over a mixture of coasts, so they bind only the whole.
	allHonestLimits = honestLimits.with(limits{"alone": 0.02, "mixed": 0.005, "accused": 0.01})
	allFaultyLimits = everyLimits.with(limits{"inC": 0.985, "unbound": 0.005, "mixed": 0.005, "bound2": 100, "boundU": 450, "unch": 0.3, "accused": 0.01})

	namedLimits = map[string]limits{
		"fleet":         fleetLimits,
		"fleet-tight":   fleetLimits,
		"fleet-large":   fleetLimits,
		"strait":        straitLimits,
		"strait-relays": straitLimits,
		"strait+hulls":  honestLimits,
		"coast+hulls":   honestLimits.with(limits{"accused": 0.01}),
	}
)

// Named lists the scenarios that have limits of their own in a sweep.
func Named() []string { return slices.Sorted(maps.Keys(namedLimits)) }

// kind is some runs that are judged together.
type kind struct {
	section int // of the table
	name    string
	limits  limits
	runs    []*Run
}

// kinds returns those that the run is of.
func (r *Run) kinds() []kind {
	word, own, mixed, all, section := "honest", honestLimits, honestLimits, allHonestLimits, 0
	switch {
	case r.Troubles.Lies():
		word, own, mixed, all, section = "faulty", everyLimits, everyLimits, allFaultyLimits, 3
	case !r.drawn.Hulls.Real:
		own = pointLimits
	}
	if !r.drawn.Random {
		return []kind{{section: 6, name: r.Scenario, limits: own.with(namedLimits[r.Scenario])}}
	}
	hasLoops := r.drawn.Relays.Loops > 0
	traits := either(r.drawn.Hulls.Real, " hulls", " points") + either(hasLoops, ", loops", ", no loop") + either(r.drawn.Vessels() > fewVessels, ", many", ", few")
	kinds := []kind{{section: section, name: word, limits: all}, {section: section + 1, name: word + traits, limits: own}}
	add := func(name string, l limits) {
		kinds = append(kinds, kind{section: section + 2, name: word + ": " + name, limits: l})
	}
	if r.drawn.Theme != scenario.Plain {
		add(string(r.drawn.Theme), mixed)
	}
	switch {
	case r.Troubles.Lies():
	case r.size() <= SmallSize:
		add("small", mixed)
	case hasLoops:
		add("large, loops", mixed.with(limits{"areaX": 1.5}))
	}
	return kinds
}

func either(condition bool, yes, no string) string {
	if condition {
		return yes
	}
	return no
}

// sortIntoKinds returns each kind that has a run, in the order of the table.
func sortIntoKinds(runs []*Run) (kinds []kind) {
	for _, run := range runs {
		for _, k := range run.kinds() {
			at := slices.IndexFunc(kinds, func(known kind) bool { return known.name == k.name })
			if at < 0 {
				at, kinds = len(kinds), append(kinds, k)
			}
			kinds[at].runs = append(kinds[at].runs, run)
		}
	}
	slices.SortFunc(kinds, func(a, b kind) int { return cmp.Or(cmp.Compare(a.section, b.section), cmp.Compare(a.name, b.name)) })
	return kinds
}
