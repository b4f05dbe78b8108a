package load

import (
	"fmt"
	"maps"
	"math"
	"slices"
)

// longestDelayMs bounds the size of a tally. Anything later is as good as missed.
const longestDelayMs = 60_000

// Delays is a tally of delays, exact to the millisecond, so that tallies can be merged without loss.
type Delays struct {
	CountByMs map[int64]int `json:"count_by_ms"`
	Missed    int           `json:"missed"` // never came, and rank after every delay
}

func (d *Delays) add(delayMs int64, count int) {
	if delayMs > longestDelayMs {
		d.Missed += count
		return
	}
	if d.CountByMs == nil {
		d.CountByMs = map[int64]int{}
	}
	d.CountByMs[delayMs] += count
}

func (d *Delays) merge(other Delays) {
	for delayMs, count := range other.CountByMs {
		d.add(delayMs, count)
	}
	d.Missed += other.Missed
}

// remove undoes a merge.
func (d *Delays) remove(other Delays) {
	for delayMs, count := range other.CountByMs {
		if d.CountByMs[delayMs] -= count; d.CountByMs[delayMs] == 0 {
			delete(d.CountByMs, delayMs)
		}
	}
	d.Missed -= other.Missed
}

// Count is the number of delays, the missed included.
func (d Delays) Count() int {
	total := d.Missed
	for _, count := range d.CountByMs {
		total += count
	}
	return total
}

// QuantileMs is the least delay that a share of all are within. It is infinite if the share reaches the missed.
func (d Delays) QuantileMs(share float64) float64 {
	rank := int(math.Ceil(share * float64(d.Count())))
	for _, delayMs := range slices.Sorted(maps.Keys(d.CountByMs)) {
		if rank -= d.CountByMs[delayMs]; rank <= 0 {
			return float64(delayMs)
		}
	}
	return math.Inf(1)
}

func (d Delays) quantileText(share float64) string {
	if ms := d.QuantileMs(share); !math.IsInf(ms, 1) {
		return fmt.Sprintf("%.0f ms", ms)
	}
	return "missed"
}
