package sector

import (
	"iter"
	"slices"
	"sync"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/identity"
	"coastpic/internal/marks"
	"coastpic/internal/sector/border"
	"coastpic/internal/tracking"
)

// Marks follow their vessels from final to final, as titles do. A live step starts from the holders of the final that it reads.

func markStep(timeMs int64, step func() *tracking.Step, tracks []api.Track, notices []border.Notice, ships border.Register) marks.Step {
	return marks.Step{TimeMs: timeMs, Tracks: tracks, IsNamesake: namesakeTest(timeMs, ships, notices), Joins: func() (joins []identity.Event) {
		for _, notice := range notices {
			for _, claim := range notice.Claims {
				for _, id := range claim.Was {
					joins = append(joins, identity.Event{Kind: identity.Joined, ID: id, Other: claim.ID})
				}
			}
		}
		if step != nil && step() != nil {
			joins = append(joins, identity.Returns(step().Events(timeMs))...)
		}
		return joins
	}}
}

// followMarks follows the newest final step. While that panics, the holders stay as they were.
func (s *Sector) followMarks(before func() reviewed, input *finalInput) {
	all, timeMs, step, tracks, titles := s.watch.Marks, s.final.timeMs, s.final.step, s.final.tracks, s.final.border
	if len(all) == 0 {
		return
	}
	s.final.border = sync.OnceValue(func() reviewed {
		next := titles()
		next.holders = before().holders
		_ = try(func() {
			next.holders = next.holders.After(all.At(timeMs), markStep(timeMs, step, tracks(), input.notices, before().Register))
		})
		return next
	})
}

// overlayAt returns nil if there are no marks.
func (s *Sector) overlayAt(timeMs int64, step func() *tracking.Step, tracks func() []api.Track, final func() reviewed) func() *marks.Overlay {
	all := s.watch.Marks
	if len(all) == 0 {
		return nil
	}
	return link(func() *marks.Overlay {
		return all.At(timeMs).Overlay(final().holders, markStep(timeMs, step, tracks(), nil, final().Register))
	})
}

// marked lays an overlay on a step's tracks. A manual track is shown by the sector in whose waters it lies.
func (s *Sector) marked(overlay func() *marks.Overlay, tracks func() []api.Track) func() []api.Track {
	if overlay == nil {
		return tracks
	}
	side := s.side
	return link(func() []api.Track { return overlay().On(tracks(), side.Holds) })
}

// manualMerges says which tracks have taken in manual ones.
func (l liveStep) manualMerges() []identity.Event {
	if l.overlay == nil {
		return nil
	}
	return l.overlay().Merges
}

// redrawn is as marked, for one region at an earlier second than the step's.
func (c *Cut) redrawn(area coast.Reach) iter.Seq[*api.Track] {
	drawn := c.step().Redraw(c.TimeMs, area)
	if c.overlay == nil {
		return drawn
	}
	return func(yield func(*api.Track) bool) {
		manual := slices.DeleteFunc(slices.Clone(c.overlay().Manual), func(t api.Track) bool { return area.Layout.Locate(t.Lat, t.Lon) != area.Region })
		for track := range drawn {
			for ; len(manual) > 0 && manual[0].ID < track.ID; manual = manual[1:] {
				if !yield(&manual[0]) {
					return
				}
			}
			c.overlay().Mark(track)
			if !yield(track) {
				return
			}
		}
		for i := range manual {
			if !yield(&manual[i]) {
				return
			}
		}
	}
}

// Overlay returns the marks of a cut that is Watched.
func (c *Cut) Overlay() (overlay *marks.Overlay, err error) {
	if c.overlay == nil {
		return new(marks.Overlay), nil
	}
	err = try(func() { overlay = c.overlay() })
	return overlay, err
}

// Identities gives that of each track that has one, by its id. The neighbours' are among them.
func (c *Cut) Identities() map[string]api.Class {
	identities, tracks := map[string]api.Class{}, c.tracks()
	for i := range tracks {
		if t := &tracks[i]; t.Identity != "" {
			identities[t.ID] = t.Identity
		}
	}
	return identities
}
