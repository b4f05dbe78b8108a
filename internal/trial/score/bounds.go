package score

import (
	"encoding/json"
	"maps"
	"math"
	"slices"

	"coastpic/api"
)

// Bounds says how wide the stated bounds were, with nothing excused. Tally says how often they held.
type Bounds struct {
	Witnessed Lengths `json:"witnessed_median_m"` // of tracks with two witnesses or more
	Unchecked Lengths `json:"unchecked_median_m"`
}

func (b *Bounds) add(t *track) {
	if t.Witnesses >= 2 {
		b.Witnessed.Add(t.BoundM)
	}
	if t.isUnchecked() {
		b.Unchecked.Add(t.BoundM)
	}
}

func (b *Bounds) merge(other Bounds) {
	b.Witnessed.merge(other.Witnessed)
	b.Unchecked.merge(other.Unchecked)
}

func (t *track) isUnchecked() bool { return t.Flags&api.Unchecked != 0 }

// isOutOfBound holds the bound to the hull's centre. A track that states none is outside it.
func (t *track) isOutOfBound() bool { return t.sample.squaredErrorM2() > t.BoundM*t.BoundM }

// Lengths counts lengths by the decimetre, rounded up, so that the medians of many runs can be pooled.
type Lengths map[int]int

// Add counts one.
func (l Lengths) Add(lengthM float64) { l[int(math.Ceil(10*lengthM))]++ }

func (l Lengths) merge(other Lengths) {
	for length, count := range other {
		l[length] += count
	}
}

// MedianM is NaN while there are none.
func (l Lengths) MedianM() float64 {
	above := 0
	for _, count := range l {
		above += count
	}
	for _, length := range slices.Sorted(maps.Keys(l)) {
		if above -= 2 * l[length]; above <= 0 {
			return float64(length) / 10
		}
	}
	return math.NaN()
}

// MarshalJSON writes the median.
func (l Lengths) MarshalJSON() ([]byte, error) { return json.Marshal(Figure(l.MedianM())) }
