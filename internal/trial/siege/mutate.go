package siege

import (
	"math"
	"math/rand/v2"

	"coastpic/internal/sector"
)

// gene is one of an attack's numbers. One whose least is 0 is a share, and any other is drawn evenly in its logarithm.
type gene struct {
	value       *float64
	least, most float64
}

func (a *Attack) genes() []gene {
	allowed := float64(sector.DefaultLimits.Reports)
	return []gene{
		{&a.Reports, allowed / 3, allowed},
		{&a.Scans, 1, 500},
		{&a.BurstS, 1, 9},
		{&a.Heap, 1, 2000},
		{&a.HeapM, 1, 3000},
		{&a.OnVessels, 0, 1},
		{&a.HeapsApartM, 5, 500},
		{&a.SigmaM, 0.1, 3000},
		{&a.SigmaSpeed, 0.01, 100},
		{&a.Speed, 0.01, 200},
		{&a.JumpM, 0.1, 1000},
		{&a.Existence, 0, 1},
		{&a.NewLabels, 0, 1},
		{&a.LabelBytes, 1, 256},
		{&a.TextBytes, 1, 256},
		{&a.Broadcasts, 0, 1},
		{&a.MMSIs, 1, allowed},
		{&a.Distress, 0, 1},
	}
}

// draw takes either end as often as the middle, since the worst is often there.
func (g gene) draw(random *rand.Rand) {
	share := max(0, min(1, 2*random.Float64()-0.5))
	if g.least > 0 {
		*g.value = math.Round(100*g.least*math.Pow(g.most/g.least, share)) / 100
	} else {
		*g.value = math.Round(100*share) / 100
	}
}

// Random returns any attack.
func Random(random *rand.Rand) (a Attack) {
	for _, g := range a.genes() {
		g.draw(random)
	}
	return a
}

// mutated returns the attack with a few of its numbers drawn again.
func (a Attack) mutated(random *rand.Rand) Attack {
	genes := a.genes()
	for range 1 + random.IntN(4) {
		genes[random.IntN(len(genes))].draw(random)
	}
	return a
}
