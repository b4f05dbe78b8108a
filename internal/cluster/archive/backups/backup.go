// Package backups copies history out of a node's folder, checks the copy, and restores it.
package backups

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"time"

	"coastpic/internal/catalogue"
	"coastpic/internal/cluster/archive/folder"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/sector"
)

// A backup is a history directory like any node's. A stretch only ever loses files, so it can be taken
// from a running node, and a later one copies only what is new. It outlives the log and so the catalogue, and
// keeps what that has let go. So its own stretches are held together by their seals, each of which names the one before.

// ErrIncomplete says that all was copied that could be, and that the copy is not whole.
var ErrIncomplete = errors.New("the copy is not whole")

// ErrOtherHistory marks a stretch of another cluster, or of this one before it lost records.
var ErrOtherHistory = errors.New("it does not continue the history that is there, as after an admit, a new beginning or a restore " +
	"from elsewhere: back this cluster up into a new directory")

const mostFlawsNamed = 10 // of one sector

// Copied counts the stretches that a backup or a restore has dealt with.
type Copied struct {
	New, Present  int
	OnlySeals     int   // of the new ones, whose other files are in a store
	Bytes         int64 // of the new ones
	ReachesMs     int64 // the copy has every sector up to then; 0 if it is empty
	HeldReachesMs int64 // likewise, of the sectors that the sources still hold
}

// Then returns the sum with a later run into the same place, which finds there what this one has copied.
func (c Copied) Then(later Copied) Copied {
	later.Present = max(0, later.Present-c.New)
	later.New, later.OnlySeals, later.Bytes = later.New+c.New, later.OnlySeals+c.OnlySeals, later.Bytes+c.Bytes
	return later
}

// run is one backup or restore.
type run struct {
	Copied
	sources []string
	target  string

	// These are for a restore.
	restores  bool
	fromMs    int64 // what is older finds no room
	store     Store // optional
	leftOutMs int64 // the start of the newest stretch that was left out for that
}

// inTurn need not wait in a restore, whose folder is its own.
func (r *run) inTurn(ctx context.Context, work func() error) error {
	if r.restores {
		return work()
	}
	return InTurn(ctx, r.target, work)
}

// Take copies each stretch that the target lacks from the first source that has it whole. It goes on past
// one that is damaged, missing or of another history, and then fails with ErrIncomplete.
func Take(ctx context.Context, sources []string, target string, progress func()) (Copied, error) {
	r := &run{sources: sources, target: target}
	err := r.copyAll(ctx, progress)
	return r.Copied, err
}

func (r *run) copyAll(ctx context.Context, progress func()) error {
	sources, target := r.sources, r.target
	sectors, err := folder.SectorsIn(sources)
	if err != nil {
		return err
	}
	// A run may be cut short, so the target names a new sector as soon as it has the history up to its division.
	describe := func() error {
		return r.inTurn(ctx, func() error { return errors.Join(folder.CopyShape(sources, target), folder.CopyForks(sources, target)) })
	}
	divisionsMs := map[int64]bool{}
	for _, source := range sources {
		forks, _ := folder.ReadForks(source) // as copyForks does
		for _, fork := range forks {
			divisionsMs[fork.AtMs] = true
		}
	}
	afterImport := func(seal *shelf.Seal) error {
		for atMs := range divisionsMs {
			if seal.PreviousMs < atMs && atMs <= seal.StartMs {
				return describe()
			}
		}
		return nil
	}
	var backups []*sectorBackup
	for _, id := range sectors {
		b := &sectorBackup{run: r, id: id, dir: filepath.Join(target, id), refused: map[int64]bool{}, listed: map[int64]catalogue.Stretch{}}
		b.to, b.afterImport, backups = shelf.At(b.dir), afterImport, append(backups, b)
		for _, source := range sources {
			b.from = append(b.from, shelf.At(filepath.Join(source, id)))
		}
		if err := b.copy(ctx, progress); err != nil {
			return fmt.Errorf("copying the history of %s: %w", id, err)
		}
	}
	if err := describe(); err != nil {
		return err
	}
	flaws := checkChains(backups, target)
	for _, b := range backups {
		if b.endMs != 0 {
			err = cmp.Or(err, r.inTurn(ctx, func() error { return errors.Join(b.to.Begin(b.beginsMs), b.noteWhole(), b.noteUnbroken()) }))
		}
	}
	return cmp.Or(err, flaws)
}

// CheckChains fails with ErrIncomplete if a backup lacks a stretch that has not expired. It only reads.
func CheckChains(backup string) error {
	sectors, err := folder.SectorsIn([]string{backup})
	var backups []*sectorBackup
	for _, id := range sectors {
		dir := filepath.Join(backup, id)
		backups = append(backups, &sectorBackup{run: new(run), id: id, dir: dir, from: []*shelf.Shelf{shelf.At(dir)}, to: shelf.At(dir)})
	}
	return cmp.Or(err, checkChains(backups, backup))
}

// sectorBackup is one run's work on one sector.
type sectorBackup struct {
	*run
	id, dir string
	from    []*shelf.Shelf
	to      *shelf.Shelf
	wholeMs int64 // an earlier run has found no flaw before this stretch

	beginsMs, endMs int64 // of the copy's chain, once findGaps has followed it
	unbroken        span  // as earlier runs have found it

	afterImport func(*shelf.Seal) error

	refused map[int64]bool              // the starts of another history's stretches
	listed  map[int64]catalogue.Stretch // the newest, as the sources last saved their catalogues
	flaws   []error
}

func (b *sectorBackup) copy(ctx context.Context, progress func()) error {
	damaged, err := b.recheck()
	if err != nil {
		return err
	}
	var starts []int64
	for _, source := range b.from {
		listed, err := source.ListFrom(b.wholeMs)
		if err != nil {
			return err
		}
		starts = append(starts, listed...)
		for _, s := range folder.SavedOn(source).Recent {
			b.listed[s.StartMs] = s
		}
	}
	copyOne := b.copyStretch
	if b.restores {
		copyOne = b.restoreStretch
	}
	for _, startMs := range slices.Compact(slices.Sorted(slices.Values(append(starts, damaged...)))) {
		err := cmp.Or(ctx.Err(), copyOne(ctx, startMs, slices.Contains(damaged, startMs)))
		if errors.Is(err, shelf.ErrDamaged) || errors.Is(err, ErrOtherHistory) {
			b.flaws = append(b.flaws, fmt.Errorf("stretch %d of %s was not copied: %w", startMs, b.id, err))
		} else if err != nil {
			return err
		}
		progress()
	}
	return nil
}

func (b *sectorBackup) copyStretch(ctx context.Context, startMs int64, damaged bool) (problem error) {
	if kept, err := b.to.Seal(startMs); err == nil && !damaged && b.serves(kept) {
		b.Present++
		for _, source := range b.from {
			if seal, err := source.Seal(startMs); err == nil && !seal.Entry().SameRecords(kept.Entry()) {
				b.refused[startMs] = true
				return ErrOtherHistory
			}
		}
		return nil
	}
	for _, source := range b.from {
		if seal, err := source.Seal(startMs); source.Lacks(startMs) || err == nil && b.isOutvoted(seal) {
			continue
		}
		var tried *shelf.Seal
		tried, problem = b.take(ctx, source, startMs, source.Fetch(startMs))
		if now, err := source.Seal(startMs); problem != nil && tried != nil && err == nil && now.Sum() != tried.Sum() { // it has just aged
			_, problem = b.take(ctx, source, startMs, source.Fetch(startMs))
		}
		if problem == nil {
			return nil
		}
	}
	if problem == nil && damaged {
		return fmt.Errorf("the backup's copy is %w, and there is no other", shelf.ErrDamaged)
	}
	return problem // nil if it has just expired
}

// serves reports whether the backup's copy of a stretch need not be replaced, unless its bytes are damaged.
func (b *sectorBackup) serves(kept *shelf.Seal) bool {
	return b.to.HasFiles(kept) && !b.isOutvoted(kept) && !b.isStale(kept)
}

// take copies a stretch from one source, and returns its seal if it has come that far.
func (b *sectorBackup) take(ctx context.Context, source *shelf.Shelf, startMs int64, fetch shelf.Fetch) (taken *shelf.Seal, err error) {
	accept := func(seal *shelf.Seal) error {
		taken = seal
		if b.to.Outlasts(seal) {
			return fmt.Errorf("the backup's copy is %w, and the node's has lost reports or tracks that it has", shelf.ErrDamaged)
		}
		return b.checkContinues(source, seal)
	}
	before, _ := b.to.Seal(startMs) // most often there is none
	transfer := b.to.NewTransfer(b.id, startMs)
	defer transfer.Discard()
	transfer.Around = func(place func() error) error {
		return b.inTurn(ctx, func() error {
			// Another run may have put its copy there meanwhile. To replace that would leave it damaged if this run were cut short.
			if now, err := b.to.Seal(startMs); err == nil && (before == nil || now.Sum() != before.Sum()) && b.serves(now) {
				b.Present++
				return b.checkContinues(source, taken)
			}
			if err := accept(taken); err != nil {
				return err
			}
			if b.New, b.Bytes = b.New+1, b.Bytes+taken.Bytes(); taken.StoredIn != "" {
				b.OnlySeals++
			}
			return place()
		})
	}
	if err := transfer.Run(accept, fetch); err != nil {
		return taken, err
	}
	delete(b.refused, startMs)
	return taken, b.afterImport(taken)
}

// isStale is for a stretch that had left the node for a store, of which the backup has only the seal. After a restore,
// the cluster copies its objects to another folder, and the old one may then be deleted.
func (b *sectorBackup) isStale(kept *shelf.Seal) (stale bool) {
	if kept.StoredIn == "" {
		return false
	}
	for _, source := range b.from {
		seal, err := source.Seal(kept.StartMs)
		if err == nil && seal.StoredIn == kept.StoredIn {
			return false
		}
		stale = stale || err == nil
	}
	return stale
}

// isOutvoted reports whether the catalogue lists other pictures of the same records. A backup does not wait for it, and may have taken these.
func (b *sectorBackup) isOutvoted(seal *shelf.Seal) bool {
	listed := b.listed[seal.StartMs]
	return listed.SameRecords(seal.Entry()) && listed.Disputes(seal.Entry())
}

// checkContinues holds a stretch against its neighbours in the backup.
func (b *sectorBackup) checkContinues(source *shelf.Shelf, seal *shelf.Seal) error {
	fits := !b.refused[seal.PreviousMs]
	if same, err := b.to.Seal(seal.StartMs); err == nil {
		fits = fits && same.Entry().SameRecords(seal.Entry())
	}
	if before := folder.NearestSeal(b.to, b.to.BackFrom(seal.StartMs-1)); before != nil {
		// Where neither has the stretches between, sequences can fit by chance. A restore gives a new id, but leaves no such gap.
		apart := seal.PreviousMs > before.StartMs && folder.FirstOf(source.BackFrom(seal.StartMs-1)) == nil
		fits = fits && seal.Entry().CanFollow(before.Entry()) && (!apart || seal.Cluster == before.Cluster)
	}
	if after := folder.NearestSeal(b.to, b.to.From(seal.StartMs+1)); after != nil {
		fits = fits && after.Entry().CanFollow(seal.Entry())
	}
	if !fits {
		b.refused[seal.StartMs] = true
		return ErrOtherHistory
	}
	return nil
}

// checkChains looks for gaps once all is copied, since the chain of a divided sector's new half begins in the old.
func checkChains(backups []*sectorBackup, target string) error {
	shelves := map[string]*shelf.Shelf{}
	for _, b := range backups {
		shelves[b.id] = b.to
	}
	forks, _ := folder.ReadForks(target) // without them, the gap shows
	for _, fork := range forks {
		if shelves[fork.To] != nil {
			shelves[fork.To].Inherit(cmp.Or(shelves[fork.From], shelf.At(filepath.Join(target, fork.From))), fork.AtMs)
		}
	}
	var flaws []error
	for _, b := range backups {
		if err := b.findGaps(); err != nil {
			return fmt.Errorf("checking the copy of %s: %w", b.id, err)
		}
		if more := len(b.flaws) - mostFlawsNamed; more > 0 {
			b.flaws = append(b.flaws[:mostFlawsNamed], fmt.Errorf("and %d more of %s", more, b.id))
		}
		flaws = append(flaws, b.flaws...)
	}
	if len(flaws) > 0 {
		return fmt.Errorf("%w:\n%w", ErrIncomplete, errors.Join(flaws...))
	}
	return nil
}

// findGaps follows the copy's chain, and notes from when that should be whole. What had expired before it could be copied is no gap.
func (b *sectorBackup) findGaps() error {
	starts, err := b.to.ListFrom(b.wholeMs)
	if len(starts) == 0 {
		return err
	}
	wantedMs := b.wantedFromMs()
	b.unbroken = b.readUnbroken()
	for _, startMs := range starts {
		seal, err := b.to.Seal(startMs)
		if err != nil || seal.PreviousMs == 0 {
			continue // the recheck tells of damage
		}
		if _, kept := slices.BinarySearch(starts, seal.PreviousMs); kept || startMs == b.wholeMs {
			continue
		}
		if seal.PreviousMs < wantedMs && startMs != starts[0] && b.unbroken.has(seal.PreviousMs) { // the oldest may be deleted to make room
			b.flaws = append(b.flaws, fmt.Errorf("the backup has lost the history of %s just before %s, which the nodes no longer keep: put it back from another copy, or remove %s to do without",
				b.id, time.UnixMilli(startMs).UTC().Format(time.RFC3339), filepath.Join(b.dir, unbrokenFile)))
			continue
		}
		if seal.PreviousMs < wantedMs {
			b.beginsMs = startMs
			continue
		}
		b.flaws = append(b.flaws, fmt.Errorf("%s lacks the history just before %s: a node that is still copying it, or has lost it, says so in coastpic status",
			b.id, time.UnixMilli(startMs).UTC().Format(time.RFC3339)))
	}
	b.endMs = starts[len(starts)-1] + sector.StretchMs
	b.ReachesMs = min(cmp.Or(b.ReachesMs, b.endMs), b.endMs)
	if slices.ContainsFunc(b.from, func(s *shelf.Shelf) bool { return folder.FirstOf(s.From(0)) != nil && !s.HasMoved() }) {
		b.HeldReachesMs = min(cmp.Or(b.HeldReachesMs, b.endMs), b.endMs)
	}
	return nil
}

// wantedFromMs is where the sector's history begins. If no source has noted that, it is at their oldest stretch.
func (b *sectorBackup) wantedFromMs() int64 {
	var notedMs, oldestMs []int64
	for _, source := range b.from {
		if ms, noted := source.Beginning(); noted {
			notedMs = append(notedMs, ms)
		}
		oldestMs = append(oldestMs, folder.FirstOf(source.From(0))...)
	}
	if len(notedMs) > 0 {
		return slices.Max(notedMs)
	}
	return slices.Min(append(oldestMs, math.MaxInt64))
}
