package archive

import (
	"cmp"
	"context"
	"io"
	"slices"

	"coastpic/api"
	"coastpic/internal/catalogue"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/shown"
	"coastpic/internal/cluster/deadline"
	"coastpic/internal/sector"
	"coastpic/internal/trail"
)

const (
	// A search reads six hours of the stretches that may have its vessel, and then as many again, spread over the rest of its range.
	stretchesInTurn    = 6 * 3_600_000 / stretchMs
	concurrentSearches = 3
)

// Sightings finds the tracks that may be a vessel's, in all that the sector has shown up to the present.
func (a *Archive) Sightings(ctx context.Context, q trail.Question) (trail.Found, error) {
	search := trail.NewSearch(q)
	s := &trailSearch{Archive: a, search: search, inTurn: stretchesInTurn}
	// In this order, a stretch that closes meanwhile is read twice and not missed.
	pictures, restMs := a.recent.list()
	s.found.Unread = a.Gaps(ctx, OfTracks, q.FromMs, q.ToMs)
	s.noteAwaited(pictures, restMs)
	for _, p := range slices.Backward(pictures) {
		if p.TimeMs < q.FromMs {
			continue
		}
		if err := cmp.Or(ctx.Err(), a.config.Queue.Do(ctx, deadline.In(deadline.Past), func() { p.Search(search) })); err != nil {
			return trail.Found{}, err
		}
	}
	err := s.inFiles(ctx, restMs, func(newestMs int64) error { return s.backFrom(ctx, newestMs) })
	if err == nil {
		err = s.inLaterFiles(ctx, restMs, func(file io.ReaderAt, bytes int64) error { return shown.SearchFile(file, bytes, search) })
	}
	return s.outcome(), err
}

// inFiles takes a place among the searches, and calls search with the newest stretch that it needs, if it needs any.
func (s *trailSearch) inFiles(ctx context.Context, restMs int64, search func(newestMs int64) error) error {
	a, q := s.Archive, s.search.Question
	if q.FromMs >= restMs {
		return nil
	}
	done, err := a.admit(ctx, a.searchingFrom(q.FromMs))
	if err != nil {
		return err
	}
	defer done()
	newest, err := a.closingAt(ctx, min(sector.CutMs(min(q.ToMs, restMs), sector.FinalRevision), restMs))
	if newest == nil {
		return cmp.Or(err, errMissing)
	}
	s.fromMs = max(stretchOf(q.FromMs), a.lastRead().FromMs+stretchMs) // the one before may expire at any moment
	if wantedMs := a.wantedFromMs(); wantedMs > stretchMs {
		s.beginAt(wantedMs)
	}
	if _, tracksMs := a.unexpiredFromMs(); tracksMs > s.fromMs {
		s.fromMs = tracksMs
		s.beginAt(tracksMs)
	}
	return search(newest.StartMs)
}

// trailSearch goes back through the stretches.
type trailSearch struct {
	*Archive
	search   *trail.Search
	fromMs   int64
	inTurn   int   // how many more it may read before it strides
	strideMs int64 // 0 until then
	// everyVessel is for passages, which pass over no stretch.
	everyVessel bool

	readMs int64 // the start of the last that it read
	found  trail.Found
	ahead  readAhead
}

func (s *trailSearch) outcome() trail.Found {
	s.found.Sightings = s.search.Sightings()
	return s.found
}

// noteAwaited notes the seconds whose finals are neither in the files nor among the recent pictures.
func (s *trailSearch) noteAwaited(recent []*shown.Picture, restMs int64) {
	fromMs := max(restMs-sector.CutMs(0, sector.FinalRevision)+1, 0)
	if restMs == 0 { // nothing comes before the log's first record
		fromMs = s.firstMs.Load()
	}
	for _, p := range recent {
		if !p.Final {
			continue
		}
		if p.TimeMs-1000 >= fromMs {
			s.found.Lack(fromMs, p.TimeMs-1, api.AwaitingFinal)
		}
		fromMs = max(fromMs, p.TimeMs+1)
	}
	s.found.Lack(fromMs, endOfTime, api.AwaitingFinal)
}

// beginAt notes that history has nothing before a time.
func (s *trailSearch) beginAt(timeMs int64) {
	if timeMs > s.search.FromMs {
		s.found.CompleteFromMs = max(s.found.CompleteFromMs, timeMs)
		s.found.Lack(0, timeMs-1, api.NotKept)
	}
}

func (s *trailSearch) backFrom(ctx context.Context, startMs int64) error {
	pace := s.requestPace()
	return s.eachWanted(ctx, startMs, func(stretch catalogue.Stretch) error {
		pace.Yield(ctx)
		return cmp.Or(ctx.Err(), s.read(ctx, stretch))
	})
}

func (s *trailSearch) eachWanted(ctx context.Context, startMs int64, read func(catalogue.Stretch) error) error {
	hourMs, places := int64(0), shown.Places{}
	var later catalogue.Stretch
	for stretch, err := range s.stretches(ctx, startMs, shelf.Backward) {
		if err != nil {
			return err
		}
		if later.StartMs != 0 && stretch.Last+1 != later.First {
			s.lack(stretch.StartMs, max(later.BeginMs, later.StartMs))
		} else if gap, found := outageBetween(stretch.ClockMs, later.BeginMs); found {
			s.found.Lack(gap.FromMs, gap.ToMs, api.NotShown)
		}
		if later = stretch.Stretch; stretch.StartMs < s.fromMs {
			return nil
		}
		if catalogue.HourOf(stretch.StartMs) != hourMs {
			hourMs, places = catalogue.HourOf(stretch.StartMs), stretch.vessels.Find(s.search)
		}
		if !s.everyVessel && !s.wants(stretch, places) {
			continue
		}
		if err := read(stretch.Stretch); err != nil {
			return err
		}
		places = stretch.vessels.Find(s.search) // it may have learned of more ids
	}
	if later.PreviousMs >= s.fromMs {
		s.beginAt(later.StartMs)
	} else if later.AfterLoss {
		s.lack(later.PreviousMs, later.BeginMs)
	}
	return nil
}

// lack notes the finals that were cut between two times of the log's clock.
func (s *trailSearch) lack(fromMs, toMs int64) {
	s.found.Lack(fromMs-sector.CutMs(0, sector.FinalRevision), toMs, api.NotKept)
}

// wants passes over a stretch that cannot have the vessel, or that lies within a stride. No stride passes the vessel's first or last in an indexed hour.
func (s *trailSearch) wants(stretch listed, places shown.Places) bool {
	if place := placeOf(stretch.StartMs); stretch.vessels != nil && (place <= places.First || place >= places.Last) {
		return places.First <= place && place <= places.Last
	}
	if stretch.StartMs <= s.readMs-s.strideMs || s.readMs == 0 || stretch.PreviousMs < s.fromMs {
		return true
	}
	if stretch.vessels == nil {
		s.found.CompleteFromMs = max(s.found.CompleteFromMs, s.readMs)
	}
	return false
}

func (s *trailSearch) count(ctx context.Context, stretch catalogue.Stretch) {
	s.inTurn, s.readMs = s.inTurn-1, stretch.StartMs
	if s.inTurn == 0 {
		oldest, _ := s.nearest(ctx, s.fromMs, shelf.Forward) // or else the strides are only longer
		s.strideMs = (stretch.StartMs - max(s.fromMs, oldest.StartMs)) / stretchesInTurn
	}
}

func (s *trailSearch) read(ctx context.Context, stretch catalogue.Stretch) error {
	s.count(ctx, stretch)
	if took, err := s.takeAhead(ctx, stretch); took {
		return s.noteRead(stretch, true, err)
	}
	hasTracks, err := s.searchIn(ctx, stretch.StartMs, s.search)
	return s.noteRead(stretch, hasTracks, err)
}

func (a *Archive) searchIn(ctx context.Context, startMs int64, search *trail.Search) (hasTracks bool, err error) {
	err = a.readTracks(ctx, startMs, func(file io.ReaderAt, bytes int64) error {
		hasTracks = true
		return shown.SearchFile(file, bytes, search)
	})
	return hasTracks, err
}

// noteRead makes a gap of a stretch that is gone or has no tracks, and returns any other error.
func (s *trailSearch) noteRead(stretch catalogue.Stretch, hasTracks bool, err error) error {
	switch {
	case isGone(err):
		s.lack(cmp.Or(stretch.PreviousMs, stretch.StartMs), stretch.StartMs+stretchMs)
	case err != nil:
		return err
	case !hasTracks:
		s.found.Lack(0, stretch.StartMs+stretchMs, api.NotKept) // they have expired or the first version wrote it, and so all before it
	case stretch.Rules != catalogue.HashOf([]byte(s.rules)):
		if seal, err := s.shelf.Seal(stretch.StartMs); err == nil && seal.LostPictures.PicturesOnly {
			s.lack(seal.LostPictures.FromMs, seal.LostPictures.ToMs)
		}
	}
	return nil
}
