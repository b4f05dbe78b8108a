package alerts

import (
	"fmt"
	"hash/fnv"
	"maps"
	"slices"
)

// A site that floods may also hear a true call, and nothing tells the two apart. So a caller for whom there is no room gets its
// alert all the same, but is followed only until enough others have come. The alert then ends, and stays listed like any other.

// mostSurplus such callers are followed at once.
const mostSurplus = 4096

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

// endSurplus ends all but the newest of the conditions for which there was no room.
func (c *conditions) endSurplus() {
	excess := -mostSurplus
	for i := range c.all {
		if c.all[i].Surplus {
			excess++
		}
	}
	c.all = slices.DeleteFunc(c.all, func(one condition) bool {
		if !one.Surplus || excess <= 0 {
			return false
		}
		excess--
		c.end(one)
		return true
	})
}
