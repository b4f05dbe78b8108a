package detect

import (
	"cmp"

	"coastpic/internal/alerts/fleet"
)

// One site can show thousands of tracks that nobody else sees, all about to collide. They would take seconds of each step,
// and fill the conditions so that no real collision found room. So the tracks that only one site holds share its budget.
const (
	siteBudget    = 400_000 // neighbours looked at in a step, beyond what the sieve does
	closePassCost = 1000
)

// account names two sites, as glances do. What lies between two sites' tracks goes on an account of that pair, or one site
// could spend another's budget by sending false tracks at its vessels. The zero account is free.
type account [2]int32

// accountOf returns the one that pays for what a track makes of a neighbour.
func accountOf(track, neighbour *fleet.Glance) account {
	return account{cmp.Or(track.Site, neighbour.Site), cmp.Or(neighbour.Site, track.Site)}
}

// spending is what the sites have spent in one step.
type spending map[account]int

func (s spending) charge(a account, cost int) {
	if a != (account{}) {
		s[a] += cost
	}
}

func (s spending) isSpent(a account) bool { return a != account{} && s[a] >= siteBudget }
