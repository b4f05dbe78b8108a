package logbook

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"coastpic/internal/cluster/log"
)

// search reads up to a record of its own, so that a replica which lags cannot leave anything out.
// It first reads the copies that are yet to be logged, since one is removed once it has been.
func (x *Index) search(ctx context.Context, q Question, awaited []string) (Page, error) {
	ctx, cancel := context.WithTimeout(ctx, readWithin)
	defer cancel()
	page, taken := Page{Entries: []Entry{}, KeptFromMs: math.MaxInt64}, map[uint64]bool{}
	for _, dir := range awaited {
		err := readRestored(ctx, dir, func(e line) {
			page.KeptFromMs = min(page.KeptFromMs, e.TimeMs)
			if id := hashOf(e.ID); q.selects(e.Entry) && !taken[id] {
				page.Entries, taken[id] = append(page.Entries, e.Entry), true
			}
			if len(page.Entries) > 2*MaxLimit {
				page.keepNewest(q.Limit)
			}
		})
		if err != nil {
			return Page{}, err
		}
	}
	barrier, err := x.log.Append(ctx, LogName, []byte("{}"))
	if err == nil {
		err = x.catchUp(ctx, barrier)
	}
	if err != nil {
		return Page{}, err
	}
	for _, sequence := range x.choose(q, taken, &page) {
		err := readThrough(ctx, x.log, sequence, sequence, func(record log.Entry) {
			if e, _ := parseRecord(record); q.selects(e.Entry) { // or else only its hashes do
				page.Entries = append(page.Entries, e.Entry)
			}
		})
		if err != nil && !errors.Is(err, log.ErrTrimmed) {
			return Page{}, err
		}
	}
	page.keepNewest(q.Limit)
	return page, nil
}

// choose returns the records of the newest entries that a question selects, oldest first. It tells the page of the rest.
func (x *Index) choose(q Question, taken map[uint64]bool, page *Page) (sequences []uint64) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	who, kind := shortHashOf(q.Who), shortHashOf(string(q.Kind))
	for _, r := range slices.Backward(x.rows[:x.firstAfter(q.ToMs)]) {
		whose := q.Who == "" || r.who == who || r.credential == who
		switch {
		case r.timeMs+int64(r.forMs) < q.FromMs, !whose, q.Kind != "" && r.kind != kind, taken[r.id]:
		case len(sequences) < q.Limit:
			sequences = append(sequences, r.sequence)
		default:
			page.Older++
		}
	}
	switch {
	case len(x.days) == 0: // the log has just left this node
	case x.days[0].sequence > 1: // an entry that was logged late proves nothing of the others of its time
		page.KeptFromMs = x.days[0].stampMs
	case len(x.rows) > 0:
		page.KeptFromMs = min(page.KeptFromMs, x.days[0].stampMs, x.rows[0].timeMs)
	default:
		page.KeptFromMs = min(page.KeptFromMs, x.days[0].stampMs)
	}
	slices.Reverse(sequences)
	return sequences
}

func (p *Page) keepNewest(limit int) {
	slices.SortStableFunc(p.Entries, func(a, b Entry) int { return cmp.Compare(a.TimeMs, b.TimeMs) })
	older := max(0, len(p.Entries)-limit)
	p.Entries, p.Older = slices.Delete(p.Entries, 0, older), p.Older+older
}
