package archive

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"coastpic/api"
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
	s.noteAwaited(pictures, restMs)
	for _, p := range slices.Backward(pictures) {
		if p.TimeMs < q.FromMs {
			continue
		}
		if err := cmp.Or(ctx.Err(), a.config.Queue.Do(ctx, deadline.In(deadline.Past), func() { p.Search(search) })); err != nil {
			return trail.Found{}, err
		}
	}
	if q.FromMs >= restMs {
		return s.outcome(), nil
	}
	done, err := a.admit(ctx, a.searching)
	if err != nil {
		return trail.Found{}, err
	}
	defer done()
	newest, err := a.closingAt(ctx, min(sector.CutMs(min(q.ToMs, restMs), sector.FinalRevision), restMs))
	if newest == nil {
		return trail.Found{}, cmp.Or(err, errMissing)
	}
	s.fromMs = max(stretchOf(q.FromMs), a.keptFromMs()+stretchMs) // the one before may expire at any moment
	if wantedMs := a.wantedFromMs(); wantedMs > stretchMs {
		s.beginAt(wantedMs)
	}
	err = s.backFrom(ctx, newest)
	return s.outcome(), err
}

// trailSearch goes back through the stretches.
type trailSearch struct {
	*Archive
	search   *trail.Search
	fromMs   int64
	inTurn   int   // how many more it may read before it strides
	strideMs int64 // 0 until then

	hourMs int64 // the start of the hour that it is in
	roll   shown.Roll
	rolled bool // that hour has a roll
	found  trail.Found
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

func (s *trailSearch) backFrom(ctx context.Context, seal *shelf.Seal) (err error) {
	pace := s.requestPace()
	for seal != nil {
		pace.Yield(ctx)
		if err := cmp.Or(ctx.Err(), s.read(ctx, seal)); err != nil {
			return err
		}
		nextMs := s.nextAfter(seal)
		if seal.PreviousMs < s.fromMs || nextMs < s.fromMs {
			break
		}
		later := seal
		if seal, err = s.before(ctx, seal, nextMs); err != nil {
			return err
		} else if seal == nil && nextMs >= later.PreviousMs {
			s.beginAt(later.StartMs)
		}
	}
	return nil
}

// candidates returns the starts between which the stretches of one's hour may have the vessel. If none has, the first is the greater.
func (s *trailSearch) candidates(seal *shelf.Seal) (firstMs, lastMs int64) {
	if beginsMs := hourOf(seal.StartMs); beginsMs != s.hourMs {
		s.roll, s.rolled = s.rollOf(beginsMs)
		s.hourMs = beginsMs
	}
	if !s.rolled {
		return s.hourMs, s.hourMs + hourMs
	}
	places := s.roll.Find(s.search)
	return s.hourMs + int64(places.First)*stretchMs, s.hourMs + int64(places.Last)*stretchMs
}

func (s *trailSearch) read(ctx context.Context, seal *shelf.Seal) error {
	finalAfterMs := sector.CutMs(0, sector.FinalRevision)
	if seal.AfterLoss {
		s.found.Lack(seal.PreviousMs-finalAfterMs, seal.BeginMs, api.NotKept)
	}
	if seal.Tracks == nil {
		s.found.Lack(0, seal.ClockMs, api.NotKept) // the first version wrote it, and all before it
	}
	if firstMs, lastMs := s.candidates(seal); seal.StartMs < firstMs || seal.StartMs > lastMs {
		return nil
	}
	if s.inTurn--; s.inTurn == 0 {
		s.strideMs = (seal.StartMs - max(s.fromMs, s.recomputableFromMs())) / stretchesInTurn
	}
	return s.readTracks(ctx, seal.StartMs, func(file io.ReaderAt, bytes int64) error { return shown.SearchFile(file, bytes, s.search) })
}

// nextAfter returns the time by which the next stretch to look at starts. No stride passes the vessel's first or last in an hour.
func (s *trailSearch) nextAfter(seal *shelf.Seal) int64 {
	switch firstMs, lastMs := s.candidates(seal); {
	case firstMs > lastMs, seal.StartMs <= firstMs:
		return s.hourMs - 1
	case seal.StartMs > lastMs:
		return lastMs
	default:
		nextMs := max(seal.StartMs-max(s.strideMs, 1), firstMs, s.fromMs)
		if !s.rolled && nextMs < seal.PreviousMs {
			s.found.CompleteFromMs = max(s.found.CompleteFromMs, seal.StartMs)
		}
		return nextMs
	}
}

// before returns the newest stretch that is older than one, and starts by a time. It is nil where history begins.
func (a *Archive) before(ctx context.Context, seal *shelf.Seal, byMs int64) (*shelf.Seal, error) {
	if byMs < seal.PreviousMs {
		found, err := a.find(ctx, byMs, shelf.Backward, a.seal)
		if !found.allHeard && found.startMs != stretchOf(byMs) && byMs >= a.wantedFromMs() {
			return nil, errMissing
		}
		return found.seal, err
	}
	previous, err := a.seal(ctx, seal.PreviousMs)
	if err == nil {
		return previous, nil
	}
	// What all lack has expired under a shorter retention, or was not restored.
	if seal.PreviousMs < a.wantedFromMs() || a.nobodyLists(ctx, seal.PreviousMs, shelf.Backward) {
		return nil, nil
	}
	return nil, fmt.Errorf("%w: %w", errMissing, err)
}
