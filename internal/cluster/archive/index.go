package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"coastpic/internal/catalogue"
	"coastpic/internal/cluster/archive/folder"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/shown"
	"coastpic/internal/cluster/deadline"
	"coastpic/internal/cluster/disk"
	"coastpic/internal/sleep"
)

// Each past hour becomes one file, with its stretches and an index of its vessels. That keeps the catalogue small, and
// lets a trail find a brief visit in a month. One replica makes it. It can always be made again from the stretches.

const (
	indexEvery = time.Second
	// An hour stays among the recent stretches for as long as a restart may read it.
	foldAfterMs = folder.ExpiryMarginMs + 2*stretchMs
	// So many hours get their vessels in one record.
	hoursAtOnce = 24
	// surveyAgainAfter spaces the surveys that a flaw in the list calls for.
	surveyAgainAfter = 10 * time.Second
)

var (
	errNoTracks  = errors.New("the first version kept no tracks")
	errNotCopied = errors.New("the repair has yet to copy it")
)

type cachedIndex struct {
	file catalogue.Hash
	catalogue.Index
}

// indexOf reads an hour's file. If no node gives it, this disk's seals may give its stretches.
func (a *Archive) indexOf(ctx context.Context, h catalogue.Hour) (catalogue.Index, error) {
	if kept, found := a.leftovers.indexes.find(func(c cachedIndex) bool { return c.file == h.File }); found {
		return kept.Index, nil
	}
	index, err := a.shelf.Index(h)
	if err != nil {
		index, err = a.fetchIndex(ctx, h)
	}
	if err == nil {
		a.leftovers.indexes.put(cachedIndex{h.File, index})
		return index, nil
	}
	index, rebuilt := a.rebuildIndex(h)
	if nobodyHas(err) && rebuilt {
		a.lostIndexes.Store(h.File, true)
	} else if nobodyHas(err) {
		a.listIsFlawed.Store(true)
	}
	if rebuilt {
		a.leftovers.indexes.put(cachedIndex{h.File, index})
		return index, nil
	}
	return index, fmt.Errorf("the index of the hour from %d is not to be had: %s", h.FirstMs, err.Error()) // which says nothing of any stretch
}

func (a *Archive) fetchIndex(ctx context.Context, h catalogue.Hour) (index catalogue.Index, err error) {
	key := a.key(shelf.IndexFile, catalogue.HourOf(h.FirstMs), h.File.String())
	err = a.fromSources(ctx, key, searchTimeout, func(source Blobs, _ []byte) error {
		var file bytes.Buffer
		if err := source.Get(ctx, key, 0, &file); err != nil {
			return err
		}
		if index, err = h.Decode(file.Bytes()); err != nil {
			return fmt.Errorf("%w: %w", shelf.ErrDamaged, err)
		}
		if a.checkRoom() == nil {
			_ = a.shelf.PutIndex(h, file.Bytes()) // or else it is fetched again
		}
		return nil
	})
	return index, err
}

func (a *Archive) rebuildIndex(h catalogue.Hour) (_ catalogue.Index, rebuilt bool) {
	var offered, surveyed catalogue.Index
	for startMs := h.FirstMs; startMs <= h.LastMs; startMs += stretchMs {
		if seal, err := a.shelf.Seal(startMs); err == nil {
			offered.Stretches, surveyed.Stretches = append(offered.Stretches, seal.Entry()), append(surveyed.Stretches, seal.Entry().Uncomputed())
		}
	}
	for _, index := range []catalogue.Index{offered, surveyed} {
		if len(index.Stretches) != h.Count {
			break
		}
		if own, _ := index.Encode(); own.List == h.List {
			return index, true
		}
	}
	return catalogue.Index{}, false
}

// indexer keeps one sector's catalogue complete and small.
type indexer struct {
	*Archive
	surveyed time.Time
	hours    []catalogue.Hour             // as they were at its last pass
	failed   map[catalogue.Hash]time.Time // the hours whose vessels it could not index
}

func (a *Archive) newIndexer() *indexer {
	return &indexer{Archive: a, failed: map[catalogue.Hash]time.Time{}}
}

func (x *indexer) pass(ctx context.Context) {
	c, _, err := x.current(ctx)
	if err != nil || !x.mayLog() || len(c.Recent) == 0 || x.checkRoom() != nil {
		return
	}
	if x.followHours(ctx, c.Hours); c.Surveys > 0 {
		x.past.Store(nil)
	}
	if c.Surveys == 0 || time.Since(x.surveyed) > surveyAgainAfter && x.listIsFlawed.Swap(false) {
		err, x.surveyed = x.logSurvey(ctx, c), time.Now()
	} else {
		err = x.fold(ctx, c)
	}
	if err != nil && ctx.Err() == nil {
		x.logger.Warn("could not index the history, and will try again", "error", err)
		sleep.For(ctx, surveyAgainAfter)
	}
}

// followHours gives this disk the files of the catalogue's hours, and no others. One that fails is left to whoever reads it.
func (x *indexer) followHours(ctx context.Context, hours []catalogue.Hour) {
	if slices.Equal(hours, x.hours) {
		return
	}
	_ = x.shelf.KeepIndexes(hours) // the next change tries again
	for _, h := range slices.Backward(hours) {
		if _, err := disk.Stat(x.shelf.IndexPath(h.FirstMs, h.File)); err == nil {
			continue
		}
		if _, err := x.fetchIndex(ctx, h); errors.Is(err, errSilent) {
			break
		}
	}
	x.hours = hours
}

func (x *indexer) fold(ctx context.Context, c *catalogue.Catalogue) error {
	var hours []catalogue.Hour
	for _, stretches := range x.due(ctx, c) {
		vessels, err := x.vesselsIn(ctx, stretches)
		h, file := catalogue.Index{Stretches: stretches, Vessels: vessels}.Encode()
		if err != nil && !errors.Is(err, errNotCopied) {
			x.failed[h.List] = time.Now()
		}
		if err := cmp.Or(ctx.Err(), x.shelf.PutIndex(h, file)); err != nil {
			return err
		}
		if !slices.Contains(c.Hours, h) {
			hours = append(hours, h)
		}
	}
	if len(hours) == 0 {
		return nil
	}
	return x.restate(ctx, func(c *catalogue.Catalogue, _ uint64) (changed bool) {
		for _, h := range hours {
			changed = c.Fold(h) || changed
		}
		return changed
	})
}

// due returns the stretches of some hours that want a file. A replica whose turn it is not leaves them for an hour more.
func (x *indexer) due(ctx context.Context, c *catalogue.Catalogue) (hours [][]catalogue.Stretch) {
	pastMs, standsBy := c.Newest().StartMs-foldAfterMs, x.standsBy()
	if standsBy {
		pastMs -= catalogue.HourMs
	}
	for stretches := range catalogue.ByHour(c.Recent) {
		if stretches[0].StartMs < catalogue.HourOf(pastMs) {
			hours = append(hours, stretches)
		}
	}
	hasTurn := !standsBy && x.whole() == nil
	for _, h := range slices.Backward(c.Hours) {
		if len(hours) >= hoursAtOnce {
			break
		}
		if _, lost := x.lostIndexes.LoadAndDelete(h.File); lost || hasTurn && !h.HasVessels && time.Since(x.failed[h.List]) > time.Hour {
			if index, err := x.indexOf(ctx, h); err == nil {
				hours = append(hours, index.Stretches)
			}
			x.lostIndexes.Delete(h.File)
		}
	}
	return hours
}

// vesselsIn fails if any stretch cannot be read, so that a search meets that too.
func (x *indexer) vesselsIn(ctx context.Context, stretches []catalogue.Stretch) ([]byte, error) {
	roll := shown.Roller{}
	for _, s := range stretches {
		if s.StartMs < x.lastRead().FromMs {
			continue
		}
		if x.refilling() && x.shelf.Lacks(s.StartMs) {
			return nil, errNotCopied
		}
		if err := x.config.Queue.GiveWay(ctx, deadline.In(deadline.Past)); err != nil {
			return nil, err
		}
		unread := errNoTracks
		err := x.readTracks(ctx, s.StartMs, func(file io.ReaderAt, bytes int64) error {
			unread = roll.Add(placeOf(s.StartMs), file, bytes)
			return unread
		})
		if err := cmp.Or(err, unread); err != nil {
			return nil, err
		}
	}
	return append([]byte{}, roll.Roll()...), nil
}

// placeOf counts a stretch within its hour.
func placeOf(startMs int64) uint8 { return uint8(startMs % catalogue.HourMs / stretchMs) }
