package score

import (
	"slices"

	"coastpic/api"
	"coastpic/internal/trial/truth"
)

// Alarm holds one flag against the truth, over the due vessel-seconds that were shown.
type Alarm struct {
	Flag       string `json:"flag"`
	Deserved   int    `json:"deserved"`
	Raised     int    `json:"raised"` // of those deserved
	Undeserved int    `json:"undeserved"`
	Mistaken   int    `json:"mistaken"` // raised, of those undeserved
}

var flagRules = [...]struct {
	name     string
	flag     api.Flags
	deserved truth.Strata
}{
	{"dark", api.Dark, truth.Dark},
	{"disputed", api.Disputed, truth.Spoofing},
	{"mmsi_conflict", api.MMSIConflict, truth.SharedMMSI},
}

func (g *grader) countFlags(v *vessel) {
	if !v.due || len(v.tracks) == 0 {
		return
	}
	for i, rule := range flagRules {
		raised := 0
		if slices.ContainsFunc(v.tracks, func(t *track) bool { return t.Flags&rule.flag != 0 }) {
			raised = 1
		}
		if v.truth.Strata.Has(rule.deserved) {
			g.result.Flags[i].merge(Alarm{Deserved: 1, Raised: raised})
		} else {
			g.result.Flags[i].merge(Alarm{Undeserved: 1, Mistaken: raised})
		}
	}
}

func (a *Alarm) merge(other Alarm) {
	a.Deserved += other.Deserved
	a.Raised += other.Raised
	a.Undeserved += other.Undeserved
	a.Mistaken += other.Mistaken
}
