package replica

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"coastpic/internal/sector"
	"coastpic/internal/sector/border"
	"coastpic/internal/sleep"
)

// Every replica has its sector's recent mail, and one of them carries it. It logs one parcel at a time in each
// neighbour, so they arrive in order, and sends one again until that is confirmed. The next courier begins where
// the last was heard to be. The neighbour knows a repeat, so two at once do no harm. Nothing waits for any of this.

const (
	parcelEvery  = 40 * time.Millisecond
	parcelWithin = 1500 * time.Millisecond
	// These keep a parcel well under the log's limit for a record.
	parcelReports, parcelClaims = 8192, 2048
	// Like a letter, a notice is given up once it is of no more use.
	noticesKept = 15
)

// Postmark says how far a neighbour's mail has been delivered.
type Postmark struct {
	Letter   int64 `json:"letter"`
	NoticeMs int64 `json:"notice_ms"`
}

func (p Postmark) orLater(other Postmark) Postmark {
	return Postmark{max(p.Letter, other.Letter), max(p.NoticeMs, other.NoticeMs)}
}

// outbox is a replica's mail for all its neighbours. Its lists and its map are only ever replaced.
type outbox struct {
	mu        sync.Mutex
	mail      sector.Mail
	delivered map[string]Postmark // by sector
}

func (o *outbox) setLetters(letters []sector.Letter) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.mail.Letters = letters
}

func (o *outbox) addNotices(notices []border.Notice) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.mail.Notices = slices.Concat(o.mail.Notices[max(0, len(o.mail.Notices)-noticesKept):], notices)
}

func (o *outbox) mark(to string, p Postmark) {
	o.mu.Lock()
	defer o.mu.Unlock()
	marks := map[string]Postmark{}
	maps.Copy(marks, o.delivered)
	marks[to], o.delivered = p, marks
}

func (o *outbox) marks() map[string]Postmark {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.delivered
}

// parcelAfter returns the next of the mail, and its postmark.
func (o *outbox) parcelAfter(p Postmark) (parcel sector.Mail, _ Postmark) {
	o.mu.Lock()
	mail := o.mail
	o.mu.Unlock()
	reports, claims := 0, 0
	for _, letter := range sector.LettersAfter(mail.Letters, p.Letter) {
		if reports >= parcelReports {
			break
		}
		parcel.Letters, p.Letter, reports = append(parcel.Letters, letter), letter.Number, reports+len(letter.Scan.Tracks)
	}
	for _, notice := range mail.Notices {
		if notice.TimeMs > p.NoticeMs && claims < parcelClaims {
			parcel.Notices, p.NoticeMs, claims = append(parcel.Notices, notice), notice.TimeMs, claims+len(notice.Claims)
		}
	}
	return parcel, p
}

// carryMail serves each other sector apart, so that one which is down holds up no other's mail.
func (r *replica) carryMail(ctx context.Context) {
	var couriers sync.WaitGroup
	for served := 0; sleep.For(ctx, surveyEvery); {
		for ; served < len(r.Layout().Sectors); served++ {
			if to := served; to != r.index {
				couriers.Go(func() { r.carryTo(ctx, to) })
			}
		}
	}
	couriers.Wait()
}

func (r *replica) carryTo(ctx context.Context, to int) {
	layout := r.Layout()
	if !layout.Sectors[to].Bounds().Overlaps(layout.Sectors[r.index].Bounds().Widened(2 * border.ReachM)) {
		return // sectors only ever shrink
	}
	for id := r.idOf(to); sleep.For(ctx, parcelEvery); {
		statuses := r.Statuses(r.index)
		if !r.isCourier(statuses) {
			continue
		}
		var from Postmark
		for _, s := range statuses {
			from = from.orLater(s.Delivered[id])
		}
		if parcel, next := r.outbox.parcelAfter(from); next != from && r.deliver(ctx, to, parcel.For(r.Layout(), to)) == nil {
			r.outbox.mark(id, next)
		}
	}
}

// isCourier picks the leader's replica if that is current, and otherwise the first that is.
func (r *replica) isCourier(statuses []Status) bool {
	current := slices.DeleteFunc(slices.Clone(statuses), func(s Status) bool { return s.Phase != Current })
	if len(current) == 0 {
		return false
	}
	leader := slices.IndexFunc(current, func(s Status) bool { return s.Node == r.placement(r.index).Leader })
	return current[max(0, leader)].Node == r.Node
}

func (r *replica) deliver(ctx context.Context, to int, parcel sector.Mail) error {
	if parcel.Empty() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, parcelWithin)
	defer cancel()
	_, err := r.Append(ctx, to, sector.Record{Mail: &parcel})
	if err != nil {
		r.metrics.undelivered.WithLabelValues(r.id, r.idOf(to)).Inc()
	}
	return err
}

func (r *replica) observeMail(tally sector.Tally) {
	if tally != (sector.Tally{}) {
		r.metrics.mail.WithLabelValues(r.id, "merged").Add(float64(tally.Merged))
		r.metrics.mail.WithLabelValues(r.id, "repeated").Add(float64(tally.Repeated))
		r.metrics.mail.WithLabelValues(r.id, "late").Add(float64(tally.Late))
	}
}
