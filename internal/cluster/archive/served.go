package archive

import (
	"context"
	"fmt"
	"slices"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/sector"
)

// checkServed refuses a cut that differs from what was served, by the stretch in which it was made.
func (a *Archive) checkServed(ctx context.Context, cut *sector.Cut, startMs int64) error {
	var digests []shelf.Digest // stays empty if the stretch is open
	if _, err := a.shelf.Seal(startMs); err == nil {
		if digests, err = readWhole(ctx, a, startMs, a.shelf.Digests); err != nil {
			return fmt.Errorf("%w: %w", errMissing, err)
		}
	}
	if index := findDigest(digests, cut); index >= 0 && digests[index].Digest != cut.Digest() {
		return fmt.Errorf("revision %d of %d does not recompute to what was served: run coastpic verify", cut.Revision, cut.TimeMs)
	}
	return nil
}

func findDigest(digests []shelf.Digest, cut *sector.Cut) int {
	return slices.IndexFunc(digests, func(d shelf.Digest) bool { return d.TimeMs == cut.TimeMs && d.Revision == cut.Revision })
}
