package score

import (
	"slices"

	"coastpic/internal/trial/truth"
)

// ghostGraceMs is how long an invented vessel may go unnoticed.
const ghostGraceMs = 60_000

// Ghosts counts the seconds of invented vessels' lives, from a minute after their site began to invent them.
type Ghosts struct {
	Seconds   int `json:"seconds"`
	Unflagged int `json:"unflagged"` // track-seconds in which one was shown with no warning
}

// isOldGhost reports whether a report comes straight from a site that has been inventing it for a minute.
func (g *grader) isOldGhost(r *report) bool {
	if r == nil || r.attack != truth.Ghost {
		return false
	}
	return slices.ContainsFunc(r.label.site.truth.Faults, func(f truth.Fault) bool {
		return f.Kind == truth.Ghost && f.ActiveAt(r.madeMs) && g.timeMs >= f.FromMs+ghostGraceMs
	})
}

// showsGhost is for a track of no vessel.
func (g *grader) showsGhost(t *track) bool {
	return !t.isFlagged() && slices.ContainsFunc(t.reports, g.isOldGhost)
}
