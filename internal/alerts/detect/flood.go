package detect

import (
	"fmt"
	"hash/fnv"
	"maps"
	"slices"

	"coastpic/internal/alerts/calls"
)

// A site that floods may also hear a true call, and nothing tells the two apart. So a caller for whom there is no room gets its
// alert all the same, but is followed only until enough others have come. It is then folded: see detectFolds.

// Flood has a hash of each status that has raised an alert beyond the room. Reports repeat one every second, and must not raise it as often.
// Its sorted parts are oldest first. Memories share them, so they are only ever replaced.
type Flood []floodPart

type floodPart struct {
	SinceMs int64
	Hashes  []uint64
}

func (f Flood) has(hash uint64) bool {
	return slices.ContainsFunc(f, func(part floodPart) bool {
		_, found := slices.BinarySearch(part.Hashes, hash)
		return found
	})
}

// with adds a step's hashes, and forgets old ones. To forget one only raises its alert again.
func (f Flood) with(hashes map[uint64]bool, nowMs int64) Flood {
	const mostParts, partHashes, partMs = 16, 1 << 16, 60_000
	for len(f) > 0 && nowMs-f[0].SinceMs > calls.CallLastsMs || len(f) > mostParts {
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
func (d *distress) admitsSurplus(call calls.Call, track int) bool {
	switch {
	case call.Kind != "":
		return !call.Mailed // or else the sector that accepted it has raised it
	case call.Label == "" && calls.AsksForHelp(call.MMSI, call.Status), call.Label == "" && !call.Status.Given:
		return false // a track only repeats its reports
	case call.Label == "":
		call.Label = d.Tracks[track].ID
	}
	digest := fnv.New64a()
	fmt.Fprintf(digest, "%d %q %q %s", call.MMSI, call.Site, call.Label, call.ImpliedKind())
	if d.flood.has(digest.Sum64()) {
		return false
	}
	d.surplus[digest.Sum64()] = true
	return true
}
