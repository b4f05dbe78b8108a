package migrate

import (
	"coastpic/api"
	"coastpic/internal/directory"
	"coastpic/internal/sector"
)

// Entries returns what operators did in a sector under format 3, for the directory. That logged an act in each sector in turn,
// so one may have reached only some. The cut must be Watched.
func Entries(id string, cut *sector.Cut) directory.State {
	state := directory.Of(&directory.Fact{Kind: directory.Imported, Key: id})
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
