package conditions

import (
	"slices"

	"coastpic/api"
)

// MostSurplus is how many callers beyond the usual room are followed at once. A quarantined site has room for mostQuarantined callers, and
// its others are folded as they come.
const (
	MostSurplus     = 4096
	MostQuarantined = 16
)

// ExcessSurplus returns the places of the alerts to fold: a quarantined site's, and those beyond MostSurplus.
// The calls whose words most others share go first, since they tell an operator least, and of those the oldest.
func (c *Conditions) ExcessSurplus() (excess []int) {
	var surplus []int
	alike, words, sites := map[[2]string]int{}, map[int][2]string{}, map[string]bool{}
	for place := range c.All {
		switch one := &c.All[place]; {
		case !one.Surplus || one.Alert == nil:
		case one.Calls.AreQuarantined():
			excess = append(excess, place)
		default:
			surplus, words[place] = append(surplus, place), [2]string{one.Site, one.Alert.Caller.Text}
			alike[words[place]]++
			sites[one.Site] = true
		}
	}
	slices.SortStableFunc(surplus, func(a, b int) int { return alike[words[b]] - alike[words[a]] })
	return append(excess, surplus[:max(0, len(surplus)+len(sites)-MostSurplus)]...) // each site's fold needs room too
}

// Promote gives a caller for whom there was no room a place in the share of another site that hears it.
func (c *Conditions) Promote(one *Condition, site string) {
	if one.Surplus && site != one.Site && c.HasRoom(one.Subject, site) {
		one.Surplus, one.Site = false, site
		c.Shares[Share{api.AlertDistress, site}]++
	}
}
