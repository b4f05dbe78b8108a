package sector

import (
	"math"
	"slices"
)

// timeline is what administrators have set for the sites, in order of effect. It is never changed once made.
type timeline[T any] []setting[T]

type setting[T any] struct {
	Site     string `json:"site"`
	Value    T      `json:"value"`
	EffectMs int64  `json:"effect_ms"`
	// Logged keeps a replay from before a checkpoint from judging records by what came after them.
	Logged position `json:"logged"`
}

var endOfLog = position{ClockMs: math.MaxInt64}

// of returns a site's value at a second, as it was known at a position in the log. Before any setting it is zero.
func (t timeline[T]) of(site string, secondMs int64, known position) (value T) {
	for _, s := range slices.Backward(t) {
		if s.Site == site && s.EffectMs <= secondMs && s.Logged.before(known) {
			return s.Value
		}
	}
	return value
}

// before returns the settings that take effect before a time.
func (t timeline[T]) before(timeMs int64) timeline[T] {
	end := len(t)
	for end > 0 && t[end-1].EffectMs >= timeMs {
		end--
	}
	return t[:end]
}

func (t timeline[T]) with(s setting[T]) timeline[T] {
	at := len(t)
	for at > 0 && t[at-1].EffectMs > s.EffectMs {
		at--
	}
	return slices.Insert(slices.Clone(t), at, s)
}
