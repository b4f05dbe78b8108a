package tracking

import "testing"

// The strands are listed site by site, and each site sees only its own part of the coast.
func TestAnOutageOfAWholeCoastLeavesEveryVesselOnTheListOfTheForgotten(t *testing.T) {
	const vessels, strandsEach = 12_000, 12
	var list []gone
	for k := range vessels * strandsEach {
		list = append(list, gone{id: ID(1 + k/strandsEach)})
	}
	list = thinned(list)
	remembered := map[ID]bool{}
	for _, g := range list {
		remembered[g.id] = true
	}
	if len(remembered) != vessels || len(list) > mostGone {
		t.Errorf("%d entries remember %d of %d vessels", len(list), len(remembered), vessels)
	}
}
