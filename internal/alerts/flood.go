package alerts

import (
	"fmt"
	"hash/fnv"
	"maps"
	"slices"

	"coastpic/api"
)

// A site that floods may also hear a true call, and nothing tells the two apart. So a caller for whom there is no room gets its
// alert all the same, but is followed only until enough others have come. It is then folded: see detectFolds.

// mostSurplus such callers are followed at once. A quarantined site has room for mostQuarantined callers, and its others are folded as they come.
const mostSurplus, mostQuarantined = 4096, 16

// flood has a hash of each status that has raised an alert beyond the room. Reports repeat one every second, and must not raise it as often.
// Its sorted parts are oldest first. Memories share them, so they are only ever replaced.
type flood []floodPart

type floodPart struct {
	SinceMs int64
	Hashes  []uint64
}

func (f flood) has(hash uint64) bool {
	return slices.ContainsFunc(f, func(part floodPart) bool {
		_, found := slices.BinarySearch(part.Hashes, hash)
		return found
	})
}

// with adds a step's hashes, and forgets old ones. To forget one only raises its alert again.
func (f flood) with(hashes map[uint64]bool, nowMs int64) flood {
	const mostParts, partHashes, partMs = 16, 1 << 16, 60_000
	for len(f) > 0 && nowMs-f[0].SinceMs > CallLastsMs || len(f) > mostParts {
		f = f[1:]
	}
	if len(hashes) == 0 {
		return f
	}
	part := floodPart{SinceMs: nowMs}
	if last := len(f) - 1; last >= 0 && len(f[last].Hashes) < partHashes && nowMs-f[last].SinceMs < partMs {
		f, part = f[:last], f[last]
	}
	part.Hashes = slices.AppendSeq(slices.Clone(part.Hashes), maps.Keys(hashes))
	slices.Sort(part.Hashes)
	return append(slices.Clip(f), part)
}

// admitsSurplus reports whether a call for which there is no room has yet to raise an alert.
func (d *distress) admitsSurplus(call Call, track int) bool {
	switch {
	case call.Kind != "":
		return !call.Mailed // or else the sector that accepted it has raised it
	case call.Label == "" && asksForHelp(call.MMSI, call.Status), call.Label == "" && !call.Status.Given:
		return false // a track only repeats its reports
	case call.Label == "":
		call.Label = d.tracks[track].ID
	}
	digest := fnv.New64a()
	fmt.Fprintf(digest, "%d %q %q %s", call.MMSI, call.Site, call.Label, call.kind())
	if d.flood.has(digest.Sum64()) {
		return false
	}
	d.surplus[digest.Sum64()] = true
	return true
}

// excessSurplus returns the places of the alerts to fold: a quarantined site's, and those beyond mostSurplus.
// The calls whose words most others share go first, since they tell an operator least, and of those the oldest.
func (c *conditions) excessSurplus() (excess []int) {
	var surplus []int
	alike, words, sites := map[[2]string]int{}, map[int][2]string{}, map[string]bool{}
	for place := range c.all {
		switch one := &c.all[place]; {
		case !one.Surplus || one.Alert == nil:
		case one.Calls.areQuarantined():
			excess = append(excess, place)
		default:
			surplus, words[place] = append(surplus, place), [2]string{one.Site, one.Alert.Caller.Text}
			alike[words[place]]++
			sites[one.Site] = true
		}
	}
	slices.SortStableFunc(surplus, func(a, b int) int { return alike[words[b]] - alike[words[a]] })
	return append(excess, surplus[:max(0, len(surplus)+len(sites)-mostSurplus)]...) // each site's fold needs room too
}

// promote gives a caller for whom there was no room a place in the share of another site that hears it.
func (c *conditions) promote(one *condition, site string) {
	if one.Surplus && site != one.Site && c.hasRoom(one.Subject, site) {
		one.Surplus, one.Site = false, site
		c.shares[share{api.AlertDistress, site}]++
	}
}
