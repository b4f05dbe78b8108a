package sector

import (
	"cmp"
	"encoding/json"
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/identity"
	"coastpic/internal/remote"
	"coastpic/internal/sector/border"
	"coastpic/internal/tracking"
)

const (
	// parcelBytes is far under the log's limit for a record. A letter is cut into pieces, so that others can go between them.
	parcelBytes, letterBytes = 2 << 20, 256 << 10
	// Besides their texts, a report, a move and a letter take no more than this in the log.
	plainBytes = 320
	// JSON takes up to six bytes for one of text.
	escapedBytes = 6
	// So many labels of one vessel fit in a parcel, however long they are.
	mostClaimedLabels = 1024
)

// Sack is the mail that waits for one sector, in the order in which it was posted. Its methods return a new one.
type Sack []piece

// piece is one letter, notice or ruling on a site, or a part of one.
type piece struct {
	Mail
	sender string // those of one sender go in order, and senders share each parcel
	bytes  int    // at most
}

// With returns the sack with more mail, which For has chosen.
func (s Sack) With(m Mail) Sack {
	s = slices.Clip(s)
	for _, letter := range m.Letters {
		s = append(s, letter.pieces()...)
	}
	for _, notice := range m.Notices {
		s = append(s, piece{Mail{Notices: []border.Notice{notice}}, "notices", jsonBytes(notice)})
	}
	for _, standings := range m.Standings {
		s = s.without(func(p piece) bool { return p.Standings != nil && p.Standings[0].Site == standings.Site })
		s = append(s, piece{Mail{Standings: []SiteStandings{standings}}, "standings", jsonBytes(standings)})
	}
	return s
}

func jsonBytes(value any) int {
	text, _ := json.Marshal(value) // mail's numbers are finite
	return len(text) + 1
}

func (l Letter) pieces() (pieces []piece) {
	add := func(part Letter, bytes int) {
		bytes += 2*plainBytes + (escapedBytes+1)*len(l.Site.ID)
		pieces = append(pieces, piece{Mail{Letters: []Letter{part}}, "site " + l.Site.ID, bytes})
	}
	inParts(l.Marks, letterBytes, func(m *tracking.Mark) int { return jsonBytes(m) }, func(marks []tracking.Mark, bytes int) {
		add(Letter{Number: l.Number, Site: l.Site, Scan: scanWith(l.Scan, nil), Marks: marks}, bytes)
	})
	inParts(l.Scan.Tracks, letterBytes, reportBytes, func(reports []api.Report, bytes int) {
		part := l
		part.Scan, part.Moves, part.Marks = scanWith(l.Scan, reports), nil, nil
		add(part, bytes)
	})
	inParts(l.Moves, letterBytes, func(m *Move) int { return plainBytes + escapedBytes*len(m.Label) }, func(moves []Move, bytes int) {
		add(Letter{Number: l.Number, Site: l.Site, Scan: scanWith(l.Scan, nil), Moves: moves}, bytes)
	})
	if len(pieces) == 0 { // a sign of life, calls or bearings
		add(l, (len(l.Scan.Calls)+len(l.Scan.Bearings))*(plainBytes+2*api.MaxTextBytes))
	}
	return pieces
}

func reportBytes(r *api.Report) int {
	bytes := plainBytes + len(r.Label)
	if p := r.Particulars; p != nil {
		bytes += len(p.Name) + len(p.CallSign) + len(p.Destination)
	}
	return bytes
}

// inParts cuts a list into parts of at most so many bytes, or else of one item.
func inParts[T any](list []T, most int, bytesOf func(*T) int, each func(part []T, bytes int)) {
	first, bytes := 0, 0
	for i := range list {
		more := bytesOf(&list[i])
		if bytes+more > most && i > first {
			each(list[first:i:i], bytes)
			first, bytes = i, 0
		}
		bytes += more
	}
	if first < len(list) {
		each(list[first:], bytes)
	}
}

// withList adds the parts that one of a notice's lists makes.
func withList[T any](parts []border.Notice, notice *border.Notice, listOf func(*border.Notice) *[]T) []border.Notice {
	inParts(*listOf(notice), parcelBytes, func(item *T) int { return jsonBytes(item) }, func(list []T, _ int) {
		parts = append(parts, border.Notice{From: notice.From, TimeMs: notice.TimeMs, Part: len(parts)})
		*listOf(&parts[len(parts)-1]) = list
	})
	return parts
}

// partsOf returns a notice in parts that each fit in a parcel, or none if it is empty.
func partsOf(notice border.Notice) (parts []border.Notice) {
	for _, claims := range [][]border.Claim{notice.Claims, notice.Untitled} {
		for i := range claims {
			claims[i].Labels = claims[i].Labels[:min(len(claims[i].Labels), mostClaimedLabels)]
		}
	}
	parts = withList(parts, &notice, func(n *border.Notice) *[]border.Claim { return &n.Claims })
	parts = withList(parts, &notice, func(n *border.Notice) *[]border.Claim { return &n.Untitled })
	for i := range parts {
		parts[i].Followed = notice.Followed
	}
	if len(parts) == 0 {
		inParts(notice.Followed, parcelBytes, func(id *string) int { return jsonBytes(id) }, func(followed []string, _ int) {
			parts = append(parts, border.Notice{From: notice.From, TimeMs: notice.TimeMs, Part: len(parts), Followed: followed})
		})
	}
	parts = withList(parts, &notice, func(n *border.Notice) *[]tracking.Renaming { return &n.Renamings })
	parts = withList(parts, &notice, func(n *border.Notice) *[]border.Lost { return &n.Lost })
	parts = withList(parts, &notice, func(n *border.Notice) *[]tracking.Renaming { return &n.Found })
	parts = withList(parts, &notice, func(n *border.Notice) *[]identity.Finding { return &n.Kept })
	parts = withList(parts, &notice, func(n *border.Notice) *[]identity.Finding { return &n.Matches })
	parts = withList(parts, &notice, func(n *border.Notice) *[]identity.Finding { return &n.Shown })
	parts = withList(parts, &notice, func(n *border.Notice) *[]alerts.NotedShip { return &n.NotedShips })
	parts = withList(parts, &notice, func(n *border.Notice) *[]tracking.Distrust { return &n.Leaps })
	parts = withList(parts, &notice, func(n *border.Notice) *[]tracking.Silence { return &n.Silences })
	parts = withList(parts, &notice, func(n *border.Notice) *[]alerts.Wake { return &n.Wakes })
	parts = withList(parts, &notice, func(n *border.Notice) *[]remote.Listing { return &n.LiveFixes })
	parts = withList(parts, &notice, func(n *border.Notice) *[]border.FixPage { return &n.FixPages })
	if len(notice.FixRequests) > 0 || notice.ExpectsFixes {
		parts = append(parts, border.Notice{From: notice.From, TimeMs: notice.TimeMs, Part: len(parts), FixRequests: notice.FixRequests, ExpectsFixes: notice.ExpectsFixes})
	}
	if len(notice.Reminders)+len(notice.Acknowledged) > 0 {
		parts = append(parts, border.Notice{From: notice.From, TimeMs: notice.TimeMs, Part: len(parts), Reminders: notice.Reminders, Acknowledged: notice.Acknowledged})
	}
	if len(notice.MMSIs) > 0 {
		parts = append(parts, border.Notice{From: notice.From, TimeMs: notice.TimeMs, Part: len(parts), MMSIs: notice.MMSIs})
	}
	if len(parts) == 0 && !notice.Empty() {
		parts = []border.Notice{{From: notice.From, TimeMs: notice.TimeMs}}
	}
	for i := range parts {
		parts[i].LackedMs, parts[i].MissedMs, parts[i].UpstreamMs = notice.LackedMs, notice.MissedMs, notice.UpstreamMs
	}
	return parts
}

func (s Sack) without(unwanted func(piece) bool) Sack {
	return slices.DeleteFunc(slices.Clone(s), unwanted)
}

// span returns the part of a watermark that speaks of the piece, or nil, and the piece's second.
func (p *piece) span(w *Watermark) (_ *Span, timeMs int64) {
	switch {
	case p.Letters != nil:
		return &w.Letters, secondOf(p.Letters[0].Scan.TimeMs)
	case p.Notices != nil:
		return &w.Notices, p.Notices[0].TimeMs
	}
	return nil, 0
}

// within returns the sack without the mail that a watermark has given up.
func (s Sack) within(w Watermark) Sack {
	return s.without(func(p piece) bool {
		span, timeMs := p.span(&w)
		return span != nil && timeMs <= span.AfterMs
	})
}

// lower returns as much of a watermark as holds while the sack's mail still waits.
func (s Sack) lower(w Watermark) Watermark {
	for i := range s {
		if span, timeMs := s[i].span(&w); span != nil {
			span.ThroughMs = min(span.ThroughMs, timeMs-1000)
		}
	}
	return w
}

// Next returns as much as one record should hold, and what is left. Senders with little waiting go before those with
// much, so a site that floods delays only itself.
func (s Sack) Next() (parcel Mail, rest Sack) {
	queued, order, bySender := make([]int, len(s)), make([]int, len(s)), map[string]int{}
	for i, p := range s {
		bySender[p.sender] += p.bytes
		queued[i], order[i] = bySender[p.sender], i
	}
	slices.SortStableFunc(order, func(i, j int) int { return cmp.Compare(queued[i], queued[j]) })
	taken, bytes := make([]bool, len(s)), 0
	for k, i := range order {
		if bytes += s[i].bytes; bytes > parcelBytes && k > 0 {
			break
		}
		taken[i] = true
	}
	for i, p := range s {
		if !taken[i] {
			rest = append(rest, p)
			continue
		}
		parcel.Letters, parcel.Notices = append(parcel.Letters, p.Letters...), append(parcel.Notices, p.Notices...)
		parcel.Standings = append(parcel.Standings, p.Standings...)
	}
	return parcel, rest
}

// Postmark says how far a sector's mail has been delivered to another.
type Postmark struct {
	Letter   int64 `json:"letter"`
	NoticeMs int64 `json:"notice_ms"`
}

// OrLater returns the further of two.
func (p Postmark) OrLater(other Postmark) Postmark {
	return Postmark{max(p.Letter, other.Letter), max(p.NoticeMs, other.NoticeMs)}
}

// Delivered returns the postmark of a sack that has been given all the mail up to one.
func (s Sack) Delivered(given Postmark) Postmark {
	for _, p := range s {
		for _, letter := range p.Letters {
			given.Letter = min(given.Letter, letter.Number-1)
		}
		for _, notice := range p.Notices {
			given.NoticeMs = min(given.NoticeMs, notice.TimeMs-1)
		}
	}
	return given
}

// After returns the letters and notices that a postmark does not cover, and one that does.
func (m Mail) After(p Postmark) (news Mail, _ Postmark) {
	if news.Letters = LettersAfter(m.Letters, p.Letter); len(news.Letters) > 0 {
		p.Letter = news.Letters[len(news.Letters)-1].Number
	}
	for _, notice := range m.Notices {
		if notice.TimeMs > p.NoticeMs {
			news.Notices, p.NoticeMs = append(news.Notices, notice), notice.TimeMs
		}
	}
	return news, p
}
