package archive

import (
	"cmp"
	"context"
	"io"
	"sync"

	"golang.org/x/sync/errgroup"

	"coastpic/internal/catalogue"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/shown"
	"coastpic/internal/cluster/deadline"
	"coastpic/internal/passage"
	"coastpic/internal/remote"
	"coastpic/internal/sector"
	"coastpic/internal/tracking/parallel"
	"coastpic/internal/trail"
)

// Passages searches the finals that the sector has shown. It reads every stretch of the range, so keep that to hours.
func (a *Archive) Passages(ctx context.Context, q passage.Question) (found passage.Found, err error) {
	s := &trailSearch{Archive: a, search: trail.NewSearch(trail.Question{FromMs: q.FromMs, ToMs: q.ToMs}), everyVessel: true}
	search := q.Area().Search()
	pictures, restMs := a.recent.list()
	s.found.Unread = a.Gaps(ctx, OfTracks, q.FromMs, q.ToMs)
	s.noteAwaited(pictures, restMs)
	for _, p := range pictures {
		if p.Final && q.FromMs <= p.TimeMs && err == nil {
			err = a.config.Queue.Do(ctx, deadline.In(deadline.Past), func() { p.FindPassages(search) })
		}
	}
	if err == nil {
		err = s.inFiles(ctx, restMs, func(newestMs int64) error { return s.findPassages(ctx, newestMs, search) })
	}
	if err == nil {
		err = s.inLaterFiles(ctx, restMs, func(file io.ReaderAt, bytes int64) error {
			part := search.Search()
			defer search.Take(part)
			return shown.FindPassages(file, bytes, part)
		})
	}
	found.FirstMs = a.firstMs.Load()
	if restMs != 0 {
		oldest, _ := a.nearest(ctx, 0, shelf.Forward) // or else no time is passed over
		found.FirstMs = oldest.StartMs
	}
	found.FirstMs = max(found.FirstMs-sector.CutMs(0, sector.FinalRevision), s.found.CompleteFromMs) - remote.KeptMs // of a late fix
	found.Passages, found.Unread = search.Passages(), s.found.Unread
	return found, err
}

func (s *trailSearch) findPassages(ctx context.Context, newestMs int64, all *passage.Search) error {
	var wanted []catalogue.Stretch
	if err := s.eachWanted(ctx, newestMs, func(stretch catalogue.Stretch) error {
		wanted = append(wanted, stretch)
		return nil
	}); err != nil {
		return err
	}
	var joining sync.Mutex
	readers, ctx := errgroup.WithContext(ctx)
	for first := range min(parallel.Cores, len(wanted)) {
		readers.Go(func() (err error) {
			for i, pace := first, s.requestPace(); i < len(wanted) && err == nil; i += parallel.Cores {
				pace.Yield(ctx)
				part, hasTracks := all.Search(), false
				err = s.readTracks(ctx, wanted[i].StartMs, func(file io.ReaderAt, bytes int64) error {
					hasTracks = true
					return shown.FindPassages(file, bytes, part)
				})
				joining.Lock()
				all.Take(part)
				err = cmp.Or(ctx.Err(), s.noteRead(wanted[i], hasTracks, err))
				joining.Unlock()
			}
			return err
		})
	}
	return readers.Wait()
}
