package migrate

import (
	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/directory"
	"coastpic/internal/sector"
)

// Entries returns what the directory must have of a sector that it has not yet met: which sites are there, and what operators
// did under format 3. That logged an act in each sector in turn, so one may have reached only some. The cut must be Watched.
func Entries(id string, sites []coast.Site, cut *sector.Cut) directory.State {
	facts := []*directory.Fact{{Kind: directory.Imported, Key: id}}
	for _, site := range sites {
		facts = append(facts, directory.TextFact(directory.Home, site.ID, id))
	}
	state := directory.Of(facts...)
	memory, _ := cut.Watch()
	for _, act := range memory.Acts() {
		// Without its receipt, a sector could take a ruling that has ended for a new one.
		_, recent := cut.Receipt(act.ID)
		if act.Order != 0 && act.Kind != api.Acknowledge && act.SetAside == "" && (recent || act.Kind != api.Merge && act.Kind != api.Split) {
			act.EffectMs = 0
			state.Entries = append(state.Entries, &directory.Entry{Act: act})
		}
	}
	return state
}
