package archive

import (
	"context"
	"fmt"
	"slices"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/region"
)

// A stretch has the digest of each final that it cut, but the record that settled one may be in the next. If a
// backup ends between the two, the restored log lets that final stand as proposed. So the digest carries the settlement.

// checkServed returns a cut as it was served, by the stretch in which it was made. It refuses one whose picture differs.
func (a *Archive) checkServed(ctx context.Context, cut *region.Cut, startMs int64) (*region.Cut, error) {
	var digests []shelf.Digest // stays empty if the stretch is open
	if _, err := a.shelf.Seal(startMs); err == nil {
		if digests, err = readWhole(ctx, a, startMs, a.shelf.Digests); err != nil {
			return nil, fmt.Errorf("%w: %w", errMissing, err)
		}
	}
	var served shelf.Digest
	if index := findDigest(digests, cut); index >= 0 {
		served = digests[index]
	}
	cut = asServed(cut, served)
	if picture, _ := cut.Picture(); served.Digest != "" && served.Digest != picture.Digest {
		return nil, fmt.Errorf("revision %d of %d does not recompute to what was served: run coastpic verify", cut.Revision, cut.TimeMs)
	}
	return cut, nil
}

func findDigest(digests []shelf.Digest, cut *region.Cut) int {
	return slices.IndexFunc(digests, func(d shelf.Digest) bool { return d.TimeMs == cut.TimeMs && d.Revision == cut.Revision })
}

// asServed amends a final by its digest's settlement, unless the records have.
func asServed(cut *region.Cut, served shelf.Digest) *region.Cut {
	if served.Settlement == nil || cut.Settled() && cut.Fate.Settlement().Amends() {
		return cut
	}
	return cut.SettledAs(served.Settlement)
}

// settledAfterTheirStretch calls each for the settlements that the digests of some times' finals carry.
func (a *Archive) settledAfterTheirStretch(ctx context.Context, times shelf.Times, each func(*region.Settlement, *shelf.Seal) error) error {
	for startMs := range a.shelf.From(stretchOf(max(times.MinMs, a.keptFromMs()+stretchMs))) {
		seal, err := a.seal(ctx, startMs)
		if err != nil {
			return err
		}
		digests, err := readWhole(ctx, a, startMs, a.shelf.Digests)
		for _, d := range digests {
			if d.Settlement != nil && times.Holds(d.TimeMs) && err == nil {
				err = each(d.Settlement, seal)
			}
		}
		if err != nil || seal.ClockMs-region.CutMs(0, region.FinalRevision) >= times.MaxMs {
			return err
		}
	}
	return nil
}
