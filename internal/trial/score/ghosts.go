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
	Unflagged int `json:"unflagged"` // those in which one was shown with no warning
}

// isOldGhost reports whether a report comes straight from a site that has been inventing it for a minute.
func (g *grader) isOldGhost(r *report) bool {
	return r.attack == truth.Ghost && slices.ContainsFunc(r.label.site.truth.Faults, func(f truth.Fault) bool {
		return f.Kind == truth.Ghost && f.ActiveAt(r.madeMs) && g.timeMs >= f.FromMs+ghostGraceMs
	})
}

func (g *grader) tallyGhosts() {
	for _, ghost := range g.oldGhosts {
		g.result.Ghosts.Seconds++
		if at := slices.IndexFunc(g.tracks, func(t track) bool { return t.passesOff(ghost) }); at >= 0 {
			g.result.Ghosts.Unflagged++
			g.offerTrack(GhostShown, &g.tracks[at])
		}
	}
}

// passesOff reports whether the track shows a ghost as a vessel, with no warning.
func (t *track) passesOff(ghost *label) bool {
	if t.vessel != nil || t.isFlagged() {
		return false
	}
	return slices.ContainsFunc(t.reports, func(r *report) bool { return r != nil && r.label == ghost })
}
