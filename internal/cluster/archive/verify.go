package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"coastpic/internal/cluster/archive/folder"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/shown"
	"coastpic/internal/sector"
)

// Verification is what Verify found in one sector.
type Verification struct {
	Reports  int64 // whose verdicts were given again
	Pictures int   // of the whole sector, recomputed and compared
	// Foreign stretches were made under other rules, so only their checksums were verified.
	Foreign int
	// Expired stretches lack their reports, or those that lead up to them, so only their checksums were verified.
	Expired int
	// Unsettled pictures rest on mail from after the end of a backup, so only their checksums were verified.
	Unsettled int
	Problems  []string

	beforeRecord func() error // optional
}

var errDiffers = errors.New("it recomputes to something else")

// maxProblems of one stretch are listed. One changed report can change every picture after it.
const maxProblems = 3

// Verify recomputes, from the kept records, the pictures of some closed stretches.
// It compares each picture with the digest that was recorded when it was served and with its stored tracks,
// and each verdict with the one that was given. It calls progress after each stretch.
func (a *Archive) Verify(ctx context.Context, starts []int64, progress func()) (v Verification) {
	var r *replay
	for _, startMs := range starts {
		var err error
		if r, err = a.verifyStretch(ctx, r, startMs, &v); err != nil {
			v.Problems = append(v.Problems, fmt.Sprintf("stretch %d: %v", startMs, err))
			r = nil // go on from a later checkpoint
		}
		progress()
	}
	return v
}

// Stretches lists the starts of the closed stretches that cut the pictures from one time to another.
func (a *Archive) Stretches(fromMs, toMs int64) (starts []int64) {
	for startMs := range a.shelf.From(stretchOf(max(fromMs, a.recomputableFromMs()))) {
		if startMs-sector.CutMs(0, sector.FinalRevision) > toMs {
			break
		}
		starts = append(starts, startMs)
	}
	return starts
}

// recomputableFromMs is where history starts or, once some has expired, the end of the margin that
// serves only to recompute the rest.
func (a *Archive) recomputableFromMs() int64 {
	for startMs := range a.shelf.From(0) {
		switch seal, err := a.shelf.Seal(startMs); {
		case err != nil:
			return startMs
		case seal.PreviousMs > 0:
			return a.pastThinnedMs(startMs + folder.ExpiryMarginMs)
		default:
			return seal.BeginMs
		}
	}
	return 0
}

// pastThinnedMs returns the first start from a time on that follows a checkpoint.
func (a *Archive) pastThinnedMs(startMs int64) int64 {
	for a.isThinned(startMs - stretchMs) {
		startMs += stretchMs
	}
	return startMs
}

func (a *Archive) verifyStretch(ctx context.Context, r *replay, startMs int64, v *Verification) (*replay, error) {
	seal, err := a.shelf.Seal(startMs)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(a.shelf.Check(seal), a.shelf.CheckObjects(seal)); err != nil {
		return nil, err
	}
	if seal.Rules != a.rules {
		v.Foreign++
		return nil, nil
	}
	if seal.ReportsExpired {
		v.Expired++
		return nil, nil
	}
	digests, err := a.shelf.Digests(seal)
	if err != nil {
		return nil, err
	}
	if r == nil || r.diverged || r.nextStep() != seal.FirstSequence {
		r, err = a.resumeBefore(ctx, seal)
		if errors.Is(err, errReportsExpired) {
			v.Expired++
			return nil, nil
		} else if err != nil {
			return nil, fmt.Errorf("it cannot be recomputed: %w", err)
		}
		r.entries = &entries{Archive: a, next: r.next, opened: r.opened, stretchMs: startMs - stretchMs} // the log has no verdicts
	}
	check := comparison{v: v, unseen: digests}
	if check.stored, err = a.readPictures(ctx, seal, shown.Selection{}, func() {}); err != nil {
		return nil, err
	}
	for r.nextStep() <= seal.LastSequence {
		if err := check.compareNext(ctx, r); err != nil {
			return nil, err
		}
	}
	if check.foreign {
		v.Foreign++
		return nil, nil
	}
	return r, check.result()
}

func (a *Archive) resumeBefore(ctx context.Context, seal *shelf.Seal) (_ *replay, err error) {
	var previous *shelf.Seal
	if seal.PreviousMs > 0 {
		if previous, err = a.seal(ctx, seal.PreviousMs); err != nil {
			return nil, err
		}
	}
	return a.resumeAfter(ctx, previous, forVerdicts)
}

// comparison holds one stretch's recomputation against its record.
type comparison struct {
	v        *Verification
	unseen   []shelf.Digest
	stored   []*shown.Picture // nil if the stretch kept none
	rounder  shown.Rounder
	problems []error
	foreign  bool // at the last record
}

func (c *comparison) compareNext(ctx context.Context, r *replay) error {
	if c.v.beforeRecord != nil {
		if err := c.v.beforeRecord(); err != nil {
			return err
		}
	}
	item, err := r.step(ctx)
	if errors.Is(err, errEnd) && r.config.Log == nil && r.leaveUnsettled() {
		item, err = r.step(ctx)
	}
	if err != nil {
		return err
	}
	c.foreign = item.foreign
	if item.foreign { // its verdicts were given by other rules, and by sites that only those could tell of
		return nil
	}
	c.v.Reports += int64(len(item.Verdicts))
	if !slices.Equal(item.Verdicts, item.keptVerdicts) {
		c.problems = append(c.problems, fmt.Errorf("record %d gets other verdicts than were given", item.Sequence))
	}
	for _, cut := range item.cuts {
		if index := findDigest(c.unseen, cut); index >= 0 && slices.Contains(item.unsettled, cut) && c.unseen[index].Digest != cut.Digest() {
			c.unseen, c.v.Unsettled = slices.Delete(c.unseen, index, index+1), c.v.Unsettled+1
			continue
		}
		c.compareCut(cut)
		c.compareTracks(cut)
	}
	return nil
}

func (c *comparison) compareCut(cut *sector.Cut) {
	index := findDigest(c.unseen, cut)
	if index < 0 {
		if cut.Final {
			c.problems = append(c.problems, fmt.Errorf("the final of %d has no recorded digest", cut.TimeMs))
		}
		return
	}
	served := c.unseen[index].Digest
	c.unseen = slices.Delete(c.unseen, index, index+1)
	c.v.Pictures++
	if digest := cut.Digest(); digest != served {
		c.problems = append(c.problems, fmt.Errorf("revision %d of %d was served as %.12s and recomputes as %.12s", cut.Revision, cut.TimeMs, served, digest))
	}
}

func (c *comparison) compareTracks(cut *sector.Cut) {
	if c.stored == nil || !cut.Eager() || cut.PassedOver() || !cut.HasPictures() {
		return
	}
	if !slices.ContainsFunc(c.stored, round(&c.rounder, cut).Equal) {
		c.problems = append(c.problems, fmt.Errorf("the stored tracks of revision %d of %d are not those that it recomputes to", cut.Revision, cut.TimeMs))
	}
}

func (c *comparison) result() error {
	for _, d := range c.unseen {
		c.problems = append(c.problems, fmt.Errorf("revision %d of %d was served, and is not recomputed", d.Revision, d.TimeMs))
	}
	if more := len(c.problems) - maxProblems; more > 0 {
		c.problems = append(c.problems[:maxProblems], fmt.Errorf("and %d more", more))
	}
	if len(c.problems) > 0 {
		return fmt.Errorf("%w: %w", errDiffers, errors.Join(c.problems...))
	}
	return nil
}
