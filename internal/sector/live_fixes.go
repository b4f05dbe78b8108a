package sector

import (
	"iter"
	"slices"
	"sync"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/marks"
	"coastpic/internal/remote"
	"coastpic/internal/sector/border"
)

// Each sector knows where every live ship of the coast was last measured, so that it tells namesakes apart as one sector would.
// See remote.LiveFix. A coast that has no late fixes needs that only for the ships that have marks, and pays for no others.

// followShipsAbroad has the newest final keep what is known of the live ships of the whole coast, and tell the other sectors of its own.
// While that panics, the live fixes stay as they were.
func (s *Sector) followShipsAbroad(before func() reviewed, input *finalInput) {
	titles, tracks, side, sites, timeMs := s.final.border, s.final.tracks, s.side, s.sites, input.TimeMs
	view, requests, alone := s.remoteView(timeMs), s.post.Neighbours.fixRequests(), len(s.layout.Sectors) == 1
	s.final.border = sync.OnceValue(func() reviewed {
		next, expects := titles(), slices.ContainsFunc(input.Sites, func(site coast.Site) bool { return site.Kind == coast.Remote })
		next.Abroad, next.LiveFixes, next.ExpectsFixesUntilMs = before().Abroad.After(timeMs, input.notices), before().LiveFixes, before().ExpectsFixesUntilMs
		var listings []remote.Listing
		for _, notice := range input.notices {
			if listings = append(listings, notice.LiveFixes...); notice.ExpectsFixes {
				next.ExpectsFixesUntilMs = timeMs + remote.KeptMs
			}
		}
		_ = try(func() { // the sheet meets the same panic, and the cut tells of it
			register := input.fixes.Get()
			shown := next.shipsToNote(side, timeMs, tracks, expects || timeMs < next.ExpectsFixesUntilMs || !register.IsEmpty())
			next.LiveFixes = next.LiveFixes.After(timeMs, register, view, shown, listings)
		})
		if !alone && next.notice.From != "" {
			_ = try(func() {
				next.notice.FixPages = answerFixRequests(next.notice.From, input.notices, input.fixes.Get(), sites)
			})
			tellOfFixes(&next.notice, next.LiveFixes, requests, expects)
		}
		return next
	})
}

// tellOfFixes fills in every fifth notice. One that begins to answer a request lists the live fixes that were missed too.
func tellOfFixes(notice *border.Notice, live remote.LiveFixes, requests []border.FixRequest, expects bool) {
	afterMs := notice.TimeMs
	if notice.TimeMs%border.ListedEveryMs == 0 {
		notice.FixRequests, notice.ExpectsFixes, afterMs = requests, expects, afterMs-border.ListedEveryMs
	}
	for _, page := range notice.FixPages {
		if page.Request.From == 0 {
			afterMs = min(afterMs, page.Request.AfterMs-border.ListedEveryMs)
		}
	}
	notice.LiveFixes = live.ListAfter(afterMs)
}

// shipsToNote yields the own tracks of a final: all, or those with the MMSI of a mark's holder.
func (r *reviewed) shipsToNote(side *border.Side, timeMs int64, tracks func() []api.Track, all bool) iter.Seq[*api.Track] {
	marked := map[uint32]bool{}
	for _, h := range r.holders {
		marked[h.MMSI] = true
	}
	return func(yield func(*api.Track) bool) {
		if delete(marked, 0); !all && len(marked) == 0 {
			return
		}
		for t := range (&api.Picture{Tracks: tracks()}).EachTrack {
			if (all || marked[t.MMSI]) && r.Owns(side, timeMs, t) && !yield(t) {
				return
			}
		}
	}
}

// namesakeTest is for the marks of a step that follows some final. A track is not its holder's if another sector shows the MMSI too,
// or if the holder could not have been where the track began.
func namesakeTest(timeMs int64, final border.Register, notices []border.Notice) func(marks.Holder, *api.Track) bool {
	return func(h marks.Holder, t *api.Track) bool {
		abroad := final.Abroad
		if len(notices) > 0 {
			abroad = abroad.After(timeMs, notices)
		}
		return abroad.Has(t.MMSI) || final.LiveFixes.AreApart(h.IDs, t, timeMs)
	}
}
