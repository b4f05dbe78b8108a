package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"coastpic/internal/catalogue"
	"coastpic/internal/cluster/archive/folder"
	"coastpic/internal/cluster/archive/shelf"
)

// While a node lacks a listed stretch, the cluster has a copy too few of reports that cannot be replaced. The scrub would
// find that in the end, but it reads every byte and gives way to all other work. So the repair looks only at names and sizes,
// and waits for no turn. It copies the newest first, several at a time, at a set rate.

const (
	repairEvery   = 250 * time.Millisecond
	repairsAtOnce = 4
	// After so many stretches, seconds' worth of bytes, or failures, a pass ends and the next looks for newer stretches.
	mostInPass, passS, mostFailures = 256, 2, 2 * repairsAtOnce

	// DefaultRepairBytesPerS is for all of a node's sectors together. It leaves most of a link of 1 Gbit/s to the present.
	DefaultRepairBytesPerS = 50e6
)

// repair brings one sector's shelf into line with the list.
type repair struct {
	*Archive
	through catalogue.Stretch   // each up to this one is on the disk, on no node's, or lacking
	surveys int                 // that the catalogue had then
	lacking []catalogue.Stretch // in the order in which they will be tried
	since   time.Time           // from when some have been

	inStore   inStore
	bytesLeft atomic.Int64 // of this pass
}

func (r *repair) pass(ctx context.Context) {
	if !r.config.Log.Holds(r.id) {
		r.copies.covered.Store(false)
		return
	}
	before, lacked := r.through, len(r.lacking) > 0
	err := r.compare(ctx)
	compared := err == nil
	if len(r.lacking) > 0 {
		if r.lacksUnstored() {
			r.copies.wholeBefore.Store(0)
		}
		r.since = cmp.Or(r.since, time.Now())
		r.awaitRecovery()
		err = cmp.Or(err, r.copySome(ctx))
		r.lookInStore(ctx)
	}
	if len(r.lacking) == 0 {
		r.inStore = inStore{}
	}
	r.note(err)
	if !compared || r.lacksUnstored() {
		r.copies.wholeBefore.Store(0)
		r.copies.covered.Store(compared && time.Since(r.since) > wholeWithin && r.hasLastMinutes() && r.majorityIsWhole(ctx))
		return
	}
	r.since = time.Time{}
	r.compared.Store(new(r.through))
	r.copies.wholeBefore.Store(r.through.Last + 1)
	r.copies.covered.Store(false)
	if lacked || r.through != before {
		r.checkForks()
	}
}

// compare finds which of the stretches that have been listed since the last pass this disk lacks, and sets aside its strays among them.
func (r *repair) compare(ctx context.Context) error {
	c, _, err := r.current(ctx)
	if err != nil {
		return err
	}
	through, known := r.through, r.lacking
	if c.Surveys != r.surveys || !r.isListed(ctx, through) {
		through, known = catalogue.Stretch{}, nil
	}
	var newest catalogue.Stretch
	var lacking []catalogue.Stretch
	has, unbroken := r.quickTest(ctx), true
	for s, err := range r.stretches(ctx, endOfTime, shelf.Backward) {
		if err != nil {
			return err
		} else if s.StartMs <= through.StartMs {
			break
		}
		if newest.StartMs == 0 && r.isWritersToClose(c, s.Stretch) {
			continue
		}
		if newest, unbroken = cmp.Or(newest, s.Stretch), unbroken && s.Known(); unbroken {
			if err := r.setAsidePassedOver(s.Stretch); err != nil {
				return err
			}
		}
		if !s.Known() || !has(s.Stretch) {
			lacking = append(lacking, s.Stretch)
		}
	}
	r.through, r.surveys = cmp.Or(newest, through), c.Surveys
	r.lacking = slices.DeleteFunc(slices.Insert(known, 0, lacking...), func(s catalogue.Stretch) bool { return s.StartMs < c.FromMs })
	if through.StartMs == 0 {
		r.noteBeginning(ctx)
	}
	return nil
}

// isWritersToClose holds for a stretch that is not listed yet, or only just.
func (r *repair) isWritersToClose(c *catalogue.Catalogue, s catalogue.Stretch) bool {
	const closesWithinMs = 12_000
	return r.inLog(s) && (s.First >= c.Next || r.logged.newest.Load().At.StampMs < s.ClockMs+closesWithinMs && !r.has(s))
}

func (a *Archive) isListed(ctx context.Context, s catalogue.Stretch) bool {
	if !s.Known() {
		return false
	}
	now, err := a.named(ctx, s.StartMs)
	return err == nil && now.SameRecords(s)
}

// quickTest is has, but goes by the names of the files where their seals have been compared before. So a start does not read a month of them.
func (r *repair) quickTest(ctx context.Context) func(catalogue.Stretch) bool {
	compared := *r.compared.Load()
	if !r.isListed(ctx, compared) {
		return r.has
	}
	var hourMs int64
	var named map[int64]bool
	return func(s catalogue.Stretch) bool {
		if s.StartMs > compared.StartMs-catalogue.HourMs {
			return r.has(s)
		}
		if catalogue.HourOf(s.StartMs) != hourMs {
			hourMs, named = catalogue.HourOf(s.StartMs), r.shelf.Named(s.StartMs, r.tablesKeptOf(s.StartMs))
		}
		return named[s.StartMs] || r.has(s)
	}
}

// noteBeginning tells readers and backups that what comes before the list is gone, and not missing.
func (r *repair) noteBeginning(ctx context.Context) {
	if oldest, _ := r.nearest(ctx, 0, shelf.Forward); oldest.PreviousMs != 0 {
		_ = r.shelf.Begin(oldest.PreviousMs + 1) // or else they wait for it
	}
}

// copySome puts those that fail at the back, so that they hold up no others.
func (r *repair) copySome(ctx context.Context) error {
	var copying errgroup.Group
	copying.SetLimit(repairsAtOnce)
	failed, tried := make(chan catalogue.Stretch, mostFailures+repairsAtOnce+1), 0
	for r.bytesLeft.Store(int64(passS * r.repairLimit.Limit())); tried < min(len(r.lacking), mostInPass) && len(failed) < mostFailures && r.bytesLeft.Load() > 0; tried++ {
		s := r.lacking[tried]
		copying.Go(func() error {
			err := r.copyOne(ctx, s)
			if err != nil {
				failed <- s
			}
			return err
		})
	}
	err := copying.Wait()
	for r.lacking = r.lacking[tried:]; len(failed) > 0; {
		r.lacking = append(r.lacking, <-failed)
	}
	if len(r.lacking) == 0 {
		r.lacking = nil // it may have held a month
	}
	return err
}

// copyOne leaves a stretch that no node has to the scrub.
func (r *repair) copyOne(ctx context.Context, s catalogue.Stretch) error {
	seal, err := r.obtain(ctx, s, r.repairLimit)
	if err == nil {
		r.bytesLeft.Add(-seal.Bytes())
	}
	switch {
	case nobodyHas(err):
		return nil
	case err == nil && !s.Known():
		r.listIsFlawed.Store(true)
		r.past.Store(nil)
		return fmt.Errorf("stretch %d has turned up, and those before it have yet to be listed", s.StartMs)
	}
	return err
}

func (r *repair) newestLackingMs() (ms int64) {
	for _, s := range r.lacking {
		ms = max(ms, s.StartMs)
	}
	return ms
}

func (r *repair) hasLastMinutes() bool {
	return r.newestLackingMs() < r.through.StartMs-folder.ExpiryMarginMs
}

func (r *repair) note(obstacle error) {
	newestMs := r.newestLackingMs()
	r.health.update(func(s *SectorStatus) {
		if s.Lacking, s.LacksBeforeMs, s.waitsFor = len(r.lacking), 0, ""; newestMs != 0 {
			s.LacksBeforeMs = newestMs + stretchMs
		}
		if obstacle != nil {
			s.waitsFor = fmt.Sprintf(" (%s)", strings.ReplaceAll(obstacle.Error(), "\n", "; "))
		}
	})
}

// awaitRecovery leaves the links to the few files that the live picture waits for.
func (a *Archive) awaitRecovery() {
	a.recovering.Lock()
	defer a.recovering.Unlock()
}
