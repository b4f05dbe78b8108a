package sector

import (
	"slices"

	"coastpic/internal/remote"
	"coastpic/internal/sector/border"
)

// Fixes are state, and letters only bring it sooner. A watermark tells a sector when it has missed mail. Its notices then ask the sender
// for all that came since, page by page, until it has the last. So no outage is too long, and neither side keeps anything for the other.

// noteMissedFixes comes before a watermark moves the neighbour's marks.
func (n *neighbour) noteMissedFixes(w *Watermark) {
	note := func(markMs int64, complete Span) {
		if complete.empty() || complete.AfterMs <= markMs {
			return
		}
		if n.Missed.Of != "" {
			markMs = min(markMs, n.Missed.AfterMs)
		}
		n.Missed = border.FixRequest{Of: n.ID, AfterMs: markMs, ThroughMs: max(n.Missed.ThroughMs, complete.AfterMs)}
	}
	note(n.LettersMs, w.Letters)
	note(n.NoticesMs, w.Notices) // which had its live fixes
}

func (all neighbours) fixRequests() (requests []border.FixRequest) {
	for i := range all {
		if all[i].Missed.Of != "" {
			requests = append(requests, all[i].Missed)
		}
	}
	return requests
}

// answerFixRequests returns a page for each sector that has asked in some notices. It has the fixes of the sites that the sector has had.
func answerFixRequests(id string, notices []border.Notice, register *remote.Register, sites Sites) (pages []border.FixPage) {
	isKnown := func(site string) bool {
		_, known := sites.places[site]
		return known
	}
	for _, notice := range slices.Backward(notices) {
		for _, request := range notice.FixRequests {
			if request.Of == id && !slices.ContainsFunc(pages, func(p border.FixPage) bool { return p.To == notice.From }) {
				pages = append(pages, border.FixPage{To: notice.From, Request: request, Page: register.PageAfter(request.AfterMs, request.From, isKnown)})
			}
		}
	}
	return pages
}

// takeFixPages enters the fixes that a notice brings, for the pictures that have yet to be cut.
func (s *Sector) takeFixPages(notice border.Notice) {
	for _, answer := range notice.FixPages {
		if scan, hasFixes := answer.Page.Scan(s.final.timeMs); hasFixes {
			s.fixes = s.fixes.With(scan)
		}
		s.post.Neighbours = s.post.Neighbours.changed(notice.From, func(n *neighbour) {
			if answer.To != s.id() || answer.Request != n.Missed {
				return
			}
			if n.Missed.From = answer.Page.Next; answer.Page.Next == 0 {
				n.Missed = border.FixRequest{}
			}
		})
	}
}
