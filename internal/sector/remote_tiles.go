package sector

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"sync"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/marks"
	"coastpic/internal/remote"
)

// addRemote extends each of a cut's tiles with the remote vessels of some register. The overlay may be nil.
func (s *Sector) addRemote(c *Cut, fixes *remote.Lazy, overlay func() *marks.Overlay) {
	if !s.mayHaveFixes(c.TimeMs) {
		return
	}
	view, live := s.remoteView(c.TimeMs), c.liveTracks(!c.Final && !c.Watched())
	if c.Watched() {
		s.fixes.Ahead = c.liveFixesAfter(s.fixes.Ahead, *fixes, view)
	}
	timeline := s.fixes
	if c.Final {
		timeline.Ahead = nil
	}
	c.ahead = timeline.Ahead
	c.sheet = link(func() *remote.Sheet {
		ahead := c.ahead.Get()
		if fixes.Get().IsEmpty() {
			return nil
		}
		company := c.company(live, overlay)
		company.LiveFixes = company.LiveFixes.With(ahead, c.TimeMs)
		return fixes.Get().SheetAt(c.TimeMs, view, company)
	})
	if scans := timeline.OwnScans(c.TimeMs); len(scans) > 0 {
		c.arrivals = func() []api.Track { return c.sheet().Arrivals(scans, c.company(live, overlay).Mark) }
	}
	for i, near := range c.Tiles {
		c.Tiles[i] = c.extended(near, timeline)
	}
}

// liveFixesAfter is a link of the live steps' own chain of them. While it panics, they stay as they were.
func (c *Cut) liveFixesAfter(before remote.LazyFixes, fixes remote.Lazy, view remote.View) remote.LazyFixes {
	titles, tracks, side, timeMs := c.border, c.tracks, c.side, c.TimeMs
	return orElse(func() remote.LiveFixes {
		final := titles()
		return before.Get().AheadOf(final.LiveFixes, timeMs, fixes.Get(), view, final.shipsToNote(side, timeMs, tracks, true))
	}, before.Get)
}

// liveTracks yields the tracker's at the cut's own second, which may be earlier than its step's.
func (c *Cut) liveTracks(earlier bool) iter.Seq[*api.Track] {
	return func(yield func(*api.Track) bool) {
		if earlier {
			c.step().Redraw(c.TimeMs, coast.Bounds{West: -180, South: -90, East: 180, North: 90})(yield)
		} else {
			(&api.Picture{Tracks: c.tracks()}).EachTrack(yield)
		}
	}
}

func (c *Cut) company(live iter.Seq[*api.Track], overlay func() *marks.Overlay) remote.Company {
	marked, o := slices.Collect(maps.Keys(*c.callers)), new(marks.Overlay)
	if overlay != nil {
		o = overlay()
	}
	identities, final := o.IdentitiesByMMSI(), c.border()
	return remote.Company{
		Live: live, LiveFixes: final.LiveFixes, ListedMs: final.ListedMs(),
		Titles: func(id string) (own, titled bool) { return final.HasTitle(c.side, c.TimeMs, id) },
		Marked: slices.Values(slices.AppendSeq(slices.AppendSeq(marked, maps.Keys(identities)), maps.Keys(o.InDistress()))),
		Mark: func(t *api.Track, namesakes []string) {
			if t.Identity = identities[t.MMSI]; t.Flags&api.MMSIConflict != 0 || classOf(o, namesakes...) != "" {
				t.Identity = cmp.Or(classOf(o, t.ID), classOf(o, t.Was...), markedAs(o, api.Track{MMSI: t.MMSI}))
			}
			if c.callers.mark(t, nil, c.TimeMs); o.InDistress()[t.MMSI] {
				t.Flags |= api.Distress
			}
		},
	}
}

// classOf goes by ids alone, for a remote vessel whose MMSI does not say which it is.
func classOf(o *marks.Overlay, ids ...string) (class api.Class) {
	for _, id := range ids {
		class = cmp.Or(class, markedAs(o, api.Track{ID: id}))
	}
	return class
}

func markedAs(o *marks.Overlay, t api.Track) api.Class {
	o.Mark(&t)
	return t.Identity
}

// Arrivals returns the late fixes that the sector has accepted for the second of a cut that HasPictures, each at its own place and time.
func (c *Cut) Arrivals() []api.Track {
	if c.arrivals == nil {
		return nil
	}
	return c.arrivals()
}

func (c *Cut) hasRemote() bool { return c.sheet != nil && c.sheet() != nil }

// joinFixes lists a live track's late fixes among its sources.
func (c *Cut) joinFixes(t *api.Track) {
	if c.sheet != nil {
		c.sheet().Join(t)
	}
}

// extended returns a tile whose picture has the remote tracks after those of another. It copies them only for a reader of the whole.
func (c *Cut) extended(near *Tile, timeline remote.Timeline) *Tile {
	t := &Tile{Region: near.Region, Tracks: near.Tracks, Near: near}
	var part *remote.Part
	t.Err = sync.OnceValue(func() error {
		err := try(func() { part = c.sheet().In(near.Region) })
		if err != nil {
			return err
		}
		return near.Err()
	})
	t.Remote = func() *remote.Part {
		_ = t.Err()
		return part
	}
	whole := func() api.Extended { return api.Extended{Sealed: near.Binary(), Tracks: part.Binary} }
	t.digest = sync.OnceValue(func() string {
		switch {
		case t.Err() != nil:
			return ""
		case part == nil:
			return near.Digest()
		}
		return whole().Digest()
	})
	t.Binary = sync.OnceValue(func() []byte {
		switch {
		case t.Err() != nil:
			return nil
		case part == nil:
			return near.Binary()
		}
		return whole().Binary(t.digest())
	})
	t.Picture = sync.OnceValues(func() (*api.Picture, []byte) {
		switch {
		case t.Err() != nil:
			return nil, nil
		case part == nil:
			return near.Picture()
		}
		own, _ := near.Picture()
		picture := *own
		picture.Tracks = slices.AppendSeq(slices.Grow(slices.Clip(own.Tracks), part.Count()), part.Tracks())
		picture.Digest = t.digest()
		return &picture, t.Binary()
	})
	if near.Since != nil {
		t.Since = func(revision int) News {
			return max(near.Since(revision), c.newsOf(timeline.AcceptedSince(CutMs(c.TimeMs, revision))))
		}
	}
	return t
}

// newsOf takes the times of some scans that went round the tracker.
func (c *Cut) newsOf(times iter.Seq[int64]) (news News) {
	for timeMs := range times {
		if secondMs := secondOf(timeMs); secondMs == c.TimeMs {
			return OwnScans
		} else if secondMs < c.TimeMs {
			news = OlderScans
		}
	}
	return news
}

// RemotePart returns the remote tracks that follow the tile's Tracks in its picture, or nil.
func (t *Tile) RemotePart() *remote.Part {
	if t.Remote == nil {
		return nil
	}
	return t.Remote()
}

// Digest is that of the picture, or "" if there is none.
func (t *Tile) Digest() string {
	if t.digest != nil {
		return t.digest()
	}
	picture, _ := t.Picture()
	if picture == nil {
		return ""
	}
	return picture.Digest
}
