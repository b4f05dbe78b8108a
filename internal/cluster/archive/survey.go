package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"coastpic/internal/catalogue"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/sleep"
)

// A log may begin after some history and have no catalogue: after an upgrade from a release that kept none, a restore,
// a division, or the loss of the log. A survey then lists that history from the disks and the store, newest first.
// Each seal names the stretch before it, so it reads only their first lines and changes nothing.
// Nobody waits for more of it than they need.

// listingStretches are in one listing at most.
const listingStretches = catalogue.HourMs / stretchMs

// listing is what one disk has, up to some time.
type listing struct {
	Stretches []catalogue.Stretch // newest first
	FromMs    int64               // it has noted that earlier ones are gone
}

func (a *Archive) ownListing(byMs int64) (l listing, err error) {
	l.FromMs, _ = a.shelf.Beginning()
	for startMs, err := range a.shelf.Starts(byMs, shelf.Backward) {
		if err != nil || len(l.Stretches) == listingStretches {
			return l, err
		}
		s := catalogue.Stretch{StartMs: startMs}
		if seal, err := a.shelf.Seal(startMs); err == nil {
			s = seal.Entry().Uncomputed() // one disk cannot say which pictures are right
		}
		l.Stretches = append(l.Stretches, s)
	}
	return l, nil
}

// listings returns those of all the nodes, and any further, as one, as far back as each that is cut short reaches.
func (a *Archive) listings(ctx context.Context, byMs int64, further ...listing) (all listing, allHeard bool) {
	own, err := a.ownListing(byMs)
	heard, reachedMs := append([]listing{own}, further...), int64(0)
	allHeard = err == nil
	for reply := range a.replies(ctx, a.config.Peers(), a.key(listingFile, byMs, ""), searchTimeout) {
		var l listing
		allHeard = reply.decode(&l) == nil && allHeard
		heard = append(heard, l)
	}
	for _, l := range heard {
		if all.Stretches, all.FromMs = append(all.Stretches, l.Stretches...), max(all.FromMs, l.FromMs); len(l.Stretches) == listingStretches {
			reachedMs = max(reachedMs, l.Stretches[listingStretches-1].StartMs)
		}
	}
	all.Stretches = slices.DeleteFunc(all.Stretches, func(s catalogue.Stretch) bool { return s.StartMs < reachedMs })
	slices.SortStableFunc(all.Stretches, func(x, y catalogue.Stretch) int {
		return cmp.Or(cmp.Compare(y.StartMs, x.StartMs), cmp.Compare(y.Last, x.Last))
	})
	return all, allHeard
}

// survey lists the history before a stretch. Of that it may know only the first sequence.
type survey struct {
	*Archive
	before uint64

	mutex sleep.Mutex
	later catalogue.Stretch   // the oldest that is known so far
	found []catalogue.Stretch // newest first
	done  bool
}

func (a *Archive) newSurvey(after catalogue.Stretch) *survey {
	return &survey{Archive: a, before: after.First, later: after}
}

// surveyBefore returns the one that is under way, if there is one. While no stretch ends where the log begins, one may yet be closed, so nothing is kept.
func (a *Archive) surveyBefore(ctx context.Context, after catalogue.Stretch) (*survey, error) {
	if s := a.past.Load(); s != nil && s.before == after.First {
		return s, nil
	}
	s := a.newSurvey(after)
	found, _, err := s.beyond(ctx, 0)
	if err == nil && (after.Known() || len(found) > 0 && found[0].Last+1 == after.First) {
		a.past.Store(s)
	}
	return s, err
}

// beyond returns all that has been found, once that is more than a count or there is no more.
func (s *survey) beyond(ctx context.Context, count int) (_ []catalogue.Stretch, done bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.found) <= count && !s.done && err == nil {
		err = cmp.Or(ctx.Err(), s.step(ctx))
	}
	return s.found, s.done, err
}

func (s *survey) step(ctx context.Context) error {
	if s.done = s.later.First == 1 || s.endsBefore(max(s.lastRead().FromMs, 1)); s.done {
		return nil
	}
	byMs := cmp.Or(s.later.PreviousMs, endOfTime)
	if own, _ := s.ownListing(byMs); s.follow(own.Stretches) { // so that a frozen peer delays nothing
		return nil
	}
	for sure := true; ctx.Err() == nil; {
		all, allHeard := s.listings(ctx, byMs)
		if s.mayGoOnInStore(all) {
			if s.follow(all.Stretches) {
				return nil
			}
			stored, err := s.storeListing(ctx, byMs)
			if err != nil { // nothing would bring back what a survey had left out for that
				return err
			}
			all, allHeard = s.listings(ctx, byMs, stored)
		}
		if sure = sure && allHeard; s.follow(all.Stretches) {
			return nil
		}
		at := slices.IndexFunc(all.Stretches, func(earlier catalogue.Stretch) bool {
			return earlier.Known() && earlier.Last < s.later.First && (!s.later.Known() || s.later.CanFollow(earlier))
		})
		damaged := slices.IndexFunc(all.Stretches, func(earlier catalogue.Stretch) bool { return !earlier.Known() })
		sure = sure && (damaged < 0 || at >= 0 && at < damaged)
		switch {
		case ctx.Err() != nil:
		case at >= 0:
			return s.crossGap(all.Stretches[at], all.FromMs, sure)
		case len(all.Stretches) == 0:
			return s.crossGap(catalogue.Stretch{}, all.FromMs, sure)
		default:
			byMs = all.Stretches[len(all.Stretches)-1].StartMs - 1
		}
	}
	return ctx.Err()
}

// mayGoOnInStore is false where history has expired, and where it is only the newest stretch that the disks lack.
func (s *survey) mayGoOnInStore(onDisks listing) bool {
	return s.config.Store != nil && !s.endsBefore(onDisks.FromMs) && (s.later.Known() || len(onDisks.Stretches) == 0)
}

func (s *survey) endsBefore(ms int64) bool { return s.later.Known() && s.later.PreviousMs < ms }

// follow takes those that lead back without a gap, and reports whether there was any.
func (s *survey) follow(stretches []catalogue.Stretch) bool {
	count := len(s.found)
	for _, earlier := range stretches {
		named := earlier.StartMs == s.later.PreviousMs && s.later.CanFollow(earlier)
		if earlier.Known() && (named || !s.later.Known() && earlier.Last+1 == s.later.First) {
			s.found, s.later = append(s.found, earlier), earlier
		}
	}
	return len(s.found) > count
}

// crossGap goes on at an earlier stretch, if there is any. It lists the missing one by name, so that the repair looks for it, unless
// it has expired.
func (s *survey) crossGap(earlier catalogue.Stretch, fromMs int64, sure bool) error {
	switch {
	case !s.later.Known() && !sure:
		return fmt.Errorf("no node that answers has the stretch of %s before record %d whole", s.id, s.later.First)
	case s.endsBefore(fromMs) && !earlier.Known():
	case s.later.Known():
		s.found = append(s.found, catalogue.Stretch{StartMs: s.later.PreviousMs})
	}
	if s.done = !earlier.Known(); !s.done {
		s.found, s.later = append(s.found, earlier), earlier
	}
	return nil
}

// logSurvey finishes the first survey, or makes another if the list has proved to lack something.
func (a *Archive) logSurvey(ctx context.Context, c *catalogue.Catalogue) (err error) {
	after, s := c.Newest(), a.newSurvey(c.Newest())
	if c.Surveys == 0 {
		after = c.Recent[0]
		s, err = a.surveyBefore(ctx, after)
	}
	var past []catalogue.Stretch
	for done := false; !done && err == nil; {
		past, done, err = s.beyond(ctx, len(past))
	}
	past = slices.Clone(past)
	slices.Reverse(past)
	for stretches := range catalogue.ByHour(past) {
		if err == nil && catalogue.HourOf(stretches[0].StartMs) < catalogue.HourOf(after.StartMs) {
			err = a.shelf.PutIndex(catalogue.Index{Stretches: stretches}.Encode())
		}
	}
	if err != nil {
		return err
	}
	return a.restate(ctx, func(now *catalogue.Catalogue, _ uint64) bool {
		return now.Surveys == c.Surveys && now.SetPast(past, after)
	})
}
