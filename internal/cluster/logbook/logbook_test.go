package logbook

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"coastpic/internal/cluster/credential"
)

// memoryLog takes 10 ms for a record, and has no majority before a time.
type memoryLog struct {
	upFrom time.Time

	mu      sync.Mutex
	entries []Entry
}

func (*memoryLog) NowMs() int64 { return time.Now().UnixMilli() }

func (l *memoryLog) Append(_ context.Context, _ string, data []byte) (uint64, error) {
	if time.Sleep(10 * time.Millisecond); time.Now().Before(l.upFrom) {
		return 0, errors.New("no majority")
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.entries = append(l.entries, Entry{})
	return 0, json.Unmarshal(data[len(mark):], &l.entries[len(l.entries)-1])
}

func (l *memoryLog) read() []Entry {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.entries)
}

// run returns a way to make a request as somebody, or as a stranger, that gets a status.
func run(t *testing.T, l *memoryLog) func(kind Kind, who string, status int) {
	book := New("n1", t.TempDir(), l, slog.New(slog.DiscardHandler))
	var running sync.WaitGroup
	running.Go(func() { book.Run(t.Context()) })
	t.Cleanup(running.Wait)
	return func(kind Kind, who string, status int) {
		book.Watch(kind, func(w http.ResponseWriter, r *http.Request) {
			Attribute(r.Context(), credential.Credential{ID: who, Name: who})
			_, _ = io.Copy(io.Discard, r.Body)
			w.WriteHeader(status)
		})(httptest.NewRecorder(), httptest.NewRequest(http.MethodPut, "/path?token=secret", strings.NewReader(strings.Repeat("x", 9999))))
	}
}

func TestAChangeIsEnteredBeforeItIsAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &memoryLog{}
		run(t, l)(Change, "jsmith", http.StatusOK)
		if got := l.read(); len(got) != 1 || got[0].Who != "jsmith" || got[0].From != "192.0.2.1" || len(got[0].Detail) != textBytes {
			t.Errorf("at the answer, the logbook had %+v", got)
		}
	})
}

func TestWithoutAMajorityTheAnswerGoesAndTheEntryFollows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &memoryLog{upFrom: time.Now().Add(time.Hour)}
		run(t, l)(Change, "jsmith", http.StatusOK)
		if time.Now().After(l.upFrom) {
			t.Error("the answer waited for the logbook")
		}
		if time.Sleep(2 * time.Hour); len(l.read()) != 1 {
			t.Errorf("the logbook has %+v", l.read())
		}
	})
}

func TestAFloodIsCountedAndCrowdsOutNobodyElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const minutes, requests = 10, 30_000
		l := &memoryLog{}
		request := run(t, l)
		for range requests {
			request("", "", http.StatusUnauthorized)
			request(Export, "insider", http.StatusOK)
			request("", "reader", http.StatusOK)
			time.Sleep(minutes * time.Minute / requests)
		}
		request("", "jsmith", http.StatusForbidden)
		time.Sleep(2 * rationEvery)
		entries, counted := map[string]int{}, map[string]int{}
		for _, e := range l.read() {
			entries[e.Who]++
			counted[e.Who] += e.Count
			if e.Kind == Refusal && strings.Contains(e.Request, "secret") {
				t.Fatalf("a stray token was kept: %+v", e)
			}
		}
		if counted[""] != requests || counted["insider"] != requests || counted["jsmith"] != 1 || counted["reader"] != 0 {
			t.Errorf("it counts %v", counted)
		}
		if entries[""] > refusalsAtOnce+minutes+2 || entries["insider"] > othersAtOnce+minutes+2 {
			t.Errorf("it has these many entries: %v", entries)
		}
	})
}
