package book

import (
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts/calls"
	"coastpic/internal/alerts/fleet"
)

// Merged vessels keep their own ids, but a neighbouring sector is told only the track's, and so was an earlier release. When
// such a merge ends, one vessel comes out under an id that nobody knows. The labels in the act say which it is.

// MergeActs returns the merges that the book has, undone or not.
func (b *Book) MergeActs() (acts []api.Act) {
	for i := range b.Entries {
		if e := &b.Entries[i]; e.Kind == api.Merge {
			acts = append(acts, e.Act)
		}
	}
	return acts
}

// PartedMs gives, for the ids of each merge that has been undone, by when every sector has parted the two.
func (b *Book) PartedMs(unread []api.Act) map[string]int64 {
	partedMs := map[string]int64{}
	for i := range b.Entries {
		e := &b.Entries[i]
		if e.Kind != api.Merge {
			continue
		}
		undoneMs := e.UndoneMs
		if k := slices.IndexFunc(unread, func(act api.Act) bool { return act.Undoes == e.ID }); k >= 0 {
			undoneMs = unread[k].EffectMs
		}
		for k := 0; k < len(e.Tracks) && undoneMs != 0; k++ {
			partedMs[e.Tracks[k].ID] = max(partedMs[e.Tracks[k].ID], undoneMs+fleet.PartedForMs)
		}
	}
	return partedMs
}

// Partners gives, for the ids of each merge that has been undone, the ids that they were merged with.
func (b *Book) Partners() map[string][]string {
	partners := map[string][]string{}
	for i := range b.Entries {
		if e := &b.Entries[i]; e.Kind == api.Merge && e.UndoneMs != 0 {
			one, other := e.Tracks[0].ID, e.Tracks[1].ID
			partners[one], partners[other] = append(partners[one], other), append(partners[other], one)
		}
	}
	return partners
}

// PartingSides returns the two tracks of each merge that has just been undone, or that a split has just followed.
func (b *Book) PartingSides(timeMs int64) (sides []api.Sighting) {
	split := false
	for e := range b.InForce(calls.Now, api.Split) {
		split = split || timeMs-e.EffectMs <= fleet.PartedForMs
	}
	for i := range b.Entries {
		if e := &b.Entries[i]; e.Kind == api.Merge && (e.UndoneMs == 0 && split || e.UndoneMs != 0 && timeMs-e.UndoneMs <= fleet.PartedForMs) {
			sides = append(sides, e.Tracks...)
		}
	}
	return sides
}
