package logbook

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"coastpic/internal/cluster/log"
)

// keptRecords is a replica, which counts the records that are read of it.
type keptRecords struct {
	lineage string
	first   uint64
	records []log.Entry
	nowMs   int64
	read    int
}

func (k *keptRecords) Append(_ context.Context, _ string, data []byte) (uint64, error) {
	sequence := k.first + uint64(len(k.records))
	k.records = append(k.records, log.Entry{Sequence: sequence, StampMs: k.nowMs, Data: data})
	return sequence, nil
}

func (k *keptRecords) Lineage(string) (string, uint32) { return k.lineage, 0 }

func (k *keptRecords) Span(string) (first, last uint64, _ error) {
	return k.first, k.first + uint64(len(k.records)) - 1, nil
}

func (k *keptRecords) Follow(_ context.Context, _ string, from uint64, each func(log.Entry) error) (err error) {
	for i := from - k.first; err == nil; i++ {
		k.read++
		err = each(k.records[i])
	}
	return err
}

func (k *keptRecords) Trim(_ context.Context, _ string, before uint64) error {
	if before > k.first {
		k.first, k.records = before, k.records[before-k.first:]
	}
	return nil
}

func (k *keptRecords) enter(e Entry, id string) {
	_, _ = k.Append(context.Background(), LogName, []byte(mark+sealed(line{Entry: e, ID: id})))
}

func find(t testing.TB, x *Index, q Question) Page {
	t.Helper()
	page, err := x.search(t.Context(), q, nil)
	if err != nil {
		t.Fatal(err)
	}
	return page
}

var everything = Question{ToMs: math.MaxInt64, Limit: MaxLimit}

func TestALateEntryLowersTheStartOnlyOfALogbookThatWasNeverTrimmed(t *testing.T) {
	for first, wantMs := range map[uint64]int64{1: 1000, 70: 9000} {
		l := &keptRecords{first: first, nowMs: 9000}
		l.enter(Entry{TimeMs: 1000}, "late")
		if page := find(t, &Index{log: l}, everything); len(page.Entries) != 1 || page.KeptFromMs != wantMs {
			t.Errorf("a log that begins at record %d gives %+v", first, page)
		}
	}
}

// busyLog has entries that are out of order, that count floods, and that are logged twice.
func busyLog(count int) (l *keptRecords, entries []Entry) {
	l = &keptRecords{first: 1}
	random := rand.New(rand.NewPCG(1, 2))
	for i := range count {
		l.nowMs = int64(10_000 + 10*i)
		e := Entry{
			TimeMs: l.nowMs - 10*random.Int64N(50), Kind: []Kind{SignIn, Export, Change}[random.IntN(3)], Count: 1, Request: fmt.Sprint(i),
			Who: fmt.Sprint("person", random.IntN(20)), Credential: fmt.Sprint("key", random.IntN(200)),
		}
		if i%7 == 0 {
			e.UntilMs = e.TimeMs + 5000
		}
		for range 1 + i%11/10 {
			l.enter(e, fmt.Sprint(i))
		}
		entries = append(entries, e)
	}
	return l, entries
}

func TestASearchGivesWhatAScanWouldAndReadsOnlyItsPage(t *testing.T) {
	l, entries := busyLog(5000)
	x := &Index{log: l}
	find(t, x, everything)
	for _, q := range []Question{
		{ToMs: math.MaxInt64, Limit: 10},
		{ToMs: math.MaxInt64, Limit: 30, Who: "person3"},
		{ToMs: 40_000, Limit: 1000, Who: "key7"},
		{FromMs: 30_000, ToMs: 31_000, Limit: 1000, Kind: Export},
		{ToMs: math.MaxInt64, Limit: 10, Who: "nobody"},
	} {
		want := Page{Entries: []Entry{}}
		for _, e := range entries {
			if q.selects(e) {
				want.Entries = append(want.Entries, e)
			}
		}
		want.keepNewest(q.Limit)
		l.read = 0
		got := find(t, x, q)
		if !reflect.DeepEqual(got.Entries, want.Entries) || got.Older != want.Older {
			t.Errorf("%+v gives %d entries and %d older, and a scan %d and %d", q, len(got.Entries), got.Older, len(want.Entries), want.Older)
		}
		if l.read > len(want.Entries)+1 {
			t.Errorf("%+v reads %d records for %d entries", q, l.read, len(want.Entries))
		}
	}
}

func TestAnIndexForgetsRecordsThatAnAdmitHasGivenUp(t *testing.T) {
	l := &keptRecords{first: 1}
	x := &Index{log: l}
	l.enter(Entry{Who: "given up"}, "1")
	find(t, x, everything)
	*l = keptRecords{first: 1, lineage: "next"}
	l.enter(Entry{Who: "kept"}, "2")
	if page := find(t, x, Question{Who: "kept", Limit: 1}); len(page.Entries) != 1 {
		t.Errorf("it finds %+v", page)
	}
}

func TestOnlyWhatEveryRetentionHasOutlivedIsTrimmed(t *testing.T) {
	const days = 600
	for name, c := range map[string]struct {
		history   time.Duration
		allAnswer bool
		leap      time.Duration
		wantDays  int
	}{
		"400 days and today":        {30 * day, true, 0, 401},
		"as long as history":        {500 * day, true, 0, 501},
		"a node does not answer":    {30 * day, false, 0, days},
		"every clock leaps a while": {30 * day, true, 5000 * day, 400},
	} {
		t.Run(name, func(t *testing.T) {
			l := &keptRecords{first: 1}
			for i := range 2 * days {
				l.nowMs = int64(i) * day.Milliseconds() / 2
				l.enter(Entry{TimeMs: l.nowMs}, fmt.Sprint(i))
			}
			x := &Index{log: l}
			l.nowMs += c.leap.Milliseconds()
			find(t, x, everything)
			err := x.trim(t.Context(), func(context.Context) (time.Duration, bool) { return c.history, c.allAnswer })
			page := find(t, x, everything)
			if err != nil || len(page.Entries) != 2*c.wantDays || len(x.rows) != len(page.Entries) || page.KeptFromMs != page.Entries[0].TimeMs {
				t.Errorf("it keeps %d entries of two a day, in %d rows, from %d: %v", len(page.Entries), len(x.rows), page.KeptFromMs, err)
			}
		})
	}
}

// BenchmarkSearch is of 400 days of 4,000 entries.
func BenchmarkSearch(b *testing.B) {
	l, _ := busyLog(1_600_000)
	x := &Index{log: l}
	began := time.Now()
	if err := x.catchUp(b.Context(), uint64(len(l.records))); err != nil {
		b.Fatal(err)
	}
	indexing := time.Since(began)
	for b.Loop() {
		find(b, x, Question{ToMs: math.MaxInt64, Limit: 1000, Who: "person3"})
	}
	b.ReportMetric(indexing.Seconds(), "s/index")
}
