package archive

import (
	"context"
	"sync"

	"coastpic/internal/catalogue"
	"coastpic/internal/cluster/bucket"
	"coastpic/internal/trail"
)

// A month's trail reads a little of some thousands of files, and each read from a store is a round trip. So those that the
// search will want next are searched at once, each by itself. That stands for as long as the search learns of no further id.

// readAhead is what those searches have found, by the starts of their stretches.
type readAhead map[int64]*searchedAhead

type searchedAhead struct {
	*trail.Search
	known     int // ids, when it began
	hasTracks bool
	err       error
}

// takeAhead reports whether it has dealt with a stretch. It leaves those on this disk, and any that are out of the ordinary.
func (s *trailSearch) takeAhead(ctx context.Context, stretch catalogue.Stretch) (took bool, _ error) {
	if s.config.Store == nil {
		return false, nil
	}
	if found := s.ahead[stretch.StartMs]; found == nil || found.known != s.search.Known() {
		if seal, err := s.ownCopy(stretch); err == nil && seal.StoredIn == "" || err != nil && !s.hasReached(stretch.StartMs, released) {
			return false, nil
		}
		s.searchAhead(ctx, stretch.StartMs)
	}
	found := s.ahead[stretch.StartMs]
	if found.err != nil {
		return !isGone(found.err), found.err
	}
	if !found.hasTracks || found.Known() != found.known {
		return false, nil
	}
	for _, sighting := range found.Sightings() {
		s.search.Add(sighting)
	}
	return true, nil
}

func (s *trailSearch) searchAhead(ctx context.Context, startMs int64) {
	var searching sync.WaitGroup
	defer searching.Wait()
	s.ahead = readAhead{}
	begin := func(stretch catalogue.Stretch) error {
		found := &searchedAhead{Search: trail.NewSearch(s.search.Question), known: s.search.Known()}
		searching.Go(func() { found.hasTracks, found.err = s.searchIn(ctx, stretch.StartMs, found.Search) })
		s.ahead[stretch.StartMs] = found
		if len(s.ahead) == bucket.RequestsAtOnce {
			return errEnough
		}
		return nil
	}
	scout := *s
	scout.found = trail.Found{}
	_ = begin(catalogue.Stretch{StartMs: startMs})
	_ = scout.eachWanted(ctx, startMs-1, func(stretch catalogue.Stretch) error { // the search itself will meet any failure
		scout.count(ctx, stretch)
		return begin(stretch)
	})
}
