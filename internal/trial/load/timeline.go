package load

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Timeline has the longest delay of each measured second, by seconds since the start. A miss counts as longestDelayMs.
type Timeline map[int64]int64

func (t *Timeline) note(second, delayMs int64) {
	if *t == nil {
		*t = Timeline{}
	}
	(*t)[second] = max((*t)[second], delayMs)
}

func (t *Timeline) merge(other Timeline) {
	for second, delayMs := range other {
		t.note(second, delayMs)
	}
}

// spellsOver lists the runs of seconds with a delay over a limit, as in "61-72 s, 130 s".
func (t Timeline) spellsOver(limitMs int64) string {
	var spells []string
	for _, first := range slices.Sorted(maps.Keys(t)) {
		if t[first] <= limitMs || t[first-1] > limitMs {
			continue
		}
		last := first
		for t[last+1] > limitMs {
			last++
		}
		if last == first {
			spells = append(spells, fmt.Sprintf("%d s", first))
		} else {
			spells = append(spells, fmt.Sprintf("%d-%d s", first, last))
		}
	}
	return strings.Join(spells, ", ")
}
