package sector

import (
	"slices"

	"coastpic/internal/coast"
	"coastpic/internal/sector/border"
)

// outboxMs is how long mail is kept after the sender's own final of its second. A neighbour that is down for less loses none.
const outboxMs = 30_000

// Outbox is a sector's recent mail, for all the others. Its lists are only ever replaced, so a copy can be read on any goroutine.
type Outbox struct {
	letters  []Letter
	notices  []border.Notice
	complete Watermark
	skipped  Span // seconds that have no final, and so no notice
	outlook
}

// Follow takes the letters of a sector that has applied another record. A replay gives back those of the seconds after its checkpoint.
func (o *Outbox) Follow(s *Sector) {
	for _, notice := range s.post.resumed {
		o.Post(notice)
	}
	o.letters, o.skipped, o.complete.From, o.complete.Divisions = s.post.letters, s.post.Skipped, s.id(), s.Divisions()
	if o.complete.Letters.AfterMs, o.complete.RestsOnMs = s.post.droppedMs, 0; s.Overtakes() {
		o.complete.RestsOnMs = s.overtaking.reserve.TimeMs
	}
	o.complete.ReleasedMs, o.outlook = s.post.ReleasedMs, s.outlook()
	o.Promise(s.now.ClockMs)
	if o.complete.Notices.empty() && o.skipped.AfterMs == 0 {
		o.complete.Notices = o.skipped
	}
	o.complete.Notices = o.complete.Notices.extended(o.skipped)
}

// Promise says that the sector's next scan will be logged no sooner than some time.
func (o *Outbox) Promise(clockMs int64) {
	o.complete.Letters.ThroughMs = (clockMs - LateAfterMs - 1) / 1000 * 1000
}

// LettersThroughMs is the newest second whose letters are all there.
func (o *Outbox) LettersThroughMs() int64 { return o.complete.Letters.ThroughMs }

// Post takes the notice of each final in turn.
func (o *Outbox) Post(notice border.Notice) {
	if notice.TimeMs <= o.complete.Notices.ThroughMs {
		return
	}
	o.complete.Notices = Span{notice.TimeMs - 1000, notice.TimeMs}.extended(o.complete.Notices).extended(o.skipped)
	if !notice.Empty() {
		o.notices = append(slices.Clip(o.notices), notice)
	}
	if len(o.notices) > outboxMs/1000 {
		o.complete.Notices.AfterMs, o.notices = max(o.complete.Notices.AfterMs, o.notices[0].TimeMs), o.notices[1:]
	}
}

// Route is the way of one sector's mail to another. Its zero value begins with all that the outbox has.
type Route struct {
	sack      Sack
	collected Postmark  // all the mail up to this has been put in the sack
	complete  Watermark // once the sack is empty
	told      Watermark // the last that was delivered
	ranges    rangeCheck
}

// Skip leaves out the mail that another replica has delivered.
func (r *Route) Skip(delivered Postmark) { r.collected = r.collected.OrLater(delivered) }

// Collect takes what is new in an outbox for one of a layout's sectors, and some standings.
func (r *Route) Collect(o *Outbox, standings []SiteStandings, layout *coast.Layout, to int) {
	var news Mail
	news, r.collected = Mail{Letters: o.letters, Notices: o.notices}.After(r.collected)
	news.Standings = standings
	far := r.IsFar(o, layout, to)
	if far {
		news = news.fromAfar()
	}
	if !news.Empty() {
		r.sack = r.sack.With(news.For(layout, to))
	}
	r.sack, r.complete = r.sack.within(o.complete), o.complete
	r.complete.Far, r.complete.WroteMs = far, o.written.newestIn(layout.Sectors[to].Regions)
}

// Next returns the next parcel, which may be empty, and the route once that has been logged.
func (r *Route) Next() (parcel Mail, after Route) {
	after = *r
	parcel, after.sack = r.sack.Next()
	mark := after.sack.lower(r.complete)
	if !parcel.Empty() || mark.isNewsAfter(&r.told) {
		parcel.Watermark, after.told = &mark, mark
	}
	return parcel, after
}

func (w *Watermark) isNewsAfter(told *Watermark) bool {
	if w.Far && told.Far {
		return w.Letters.ThroughMs >= told.Letters.ThroughMs+farWatermarkEveryMs
	}
	return w.Letters != told.Letters || w.Notices != told.Notices || w.RestsOnMs != told.RestsOnMs || w.Far != told.Far
}

// Delivered says how far the mail has been logged.
func (r *Route) Delivered() Postmark { return r.sack.Delivered(r.collected) }
