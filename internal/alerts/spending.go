package alerts

import (
	"slices"

	"coastpic/api"
)

// One site can show thousands of tracks that nobody else sees, all about to collide. They would take seconds of each step,
// and fill the conditions so that no real collision found room. So the tracks that only one site holds share its budget.
const (
	siteBudget    = 400_000 // neighbours looked at in a step
	closePassCost = 1000
)

// spending has, for each track, what its only site has spent in this step. It is nil for a track that two sites hold.
type spending []*int

func newSpending(tracks []api.Track) spending {
	spent, bySite := make(spending, len(tracks)), map[string]*int{}
	for i := range tracks {
		site := onlySite(&tracks[i])
		if site == "" {
			continue
		}
		if bySite[site] == nil {
			bySite[site] = new(int)
		}
		spent[i] = bySite[site]
	}
	return spent
}

func (s spending) charge(track, cost int) {
	if s[track] != nil {
		*s[track] += cost
	}
}

func (s spending) exhausted(track int) bool { return s[track] != nil && *s[track] >= siteBudget }

// onlySite returns the site that all of a track's sources are of, or "".
func onlySite(t *api.Track) string {
	if len(t.Sources) == 0 || slices.ContainsFunc(t.Sources, func(s api.Source) bool { return s.Site != t.Sources[0].Site }) {
		return ""
	}
	return t.Sources[0].Site
}
