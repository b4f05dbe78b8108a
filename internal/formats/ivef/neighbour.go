package ivef

import (
	"maps"
	"slices"

	"coastpic/api"
)

// The neighbour drops what is marked as returned, and then has no part in the track. Were the mark to lapse at once, it would flap.
const returnedForMs = 10 * 60_000

// This long after the neighbour's last report, the status of a ship that still broadcasts is from a receiver of our own.
const ownStatusAfterMs = 15_000

// Neighbour is a reader whose own picture may come in, as a site.
type Neighbour struct {
	Site     string        // empty if it sends nothing
	sharedMs map[int]int64 // by number: when that site was last among a track's sources
}

// HoldsAlone reports whether a track is only what the neighbour has sent, and so must not go back. A call that we have heard from it is more.
func (n *Neighbour) HoldsAlone(t *api.Track) bool { return n.isOnlySource(t) && !hasCalled(t) }

func (n *Neighbour) isOnlySource(t *api.Track) bool {
	return len(t.Sources) > 0 && !slices.ContainsFunc(t.Sources, func(s api.Source) bool { return s.Site != n.Site })
}

// Mark sets Returned on each of a second's updates that the neighbour has lately had a part in, and OwnCall on those of them whose call
// for help it cannot have given us.
func (n *Neighbour) Mark(updates []Update, nowMs int64) {
	if n.sharedMs == nil {
		n.sharedMs = map[int]int64{}
	}
	maps.DeleteFunc(n.sharedMs, func(_ int, ms int64) bool { return nowMs-ms > returnedForMs })
	for i := range updates {
		u := &updates[i]
		if slices.ContainsFunc(u.Sources, func(s api.Source) bool { return s.Site == n.Site }) {
			n.sharedMs[u.Number] = nowMs
		}
		sharedMs, shared := n.sharedMs[u.Number]
		// A track has no sources while it coasts, and a scoped token may never be told them. That is no reason to mark it later.
		u.Returned = shared || n.Site != "" && len(u.Sources) == 0
		heardHere := len(u.Sources) > 0 && u.Flags&api.Dark == 0 && nowMs-sharedMs > ownStatusAfterMs
		u.OwnCall = u.Returned && (hasCalled(u.Track) || heardHere && api.AsksForHelp(u.MMSI, u.Status))
		u.OnlyCall = n.isOnlySource(u.Track)
	}
}
