package archive

import (
	"fmt"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/sector"
)

func (w *world) callForAMinute() {
	w.eachSecond = func() {
		if second := (w.nowMs - beginMs) / 1000; second < 60 {
			calls := []api.Call{{Kind: "beacon", MMSI: uint32(970_000_000 + second)}}
			w.append(w.nowMs+800, sector.Record{Scan: &api.Scan{Site: "a", TimeMs: w.nowMs + 700, Calls: calls}})
		}
	}
}

func outline(all []api.Alert) (lines []string) {
	for _, a := range all {
		lines = append(lines, fmt.Sprint(a.ID, a.RaisedMs, a.EndedMs, a.Caller, a.Acknowledged))
	}
	return lines
}

// S-1000, S-1003
func TestEveryAlertOutlastsTheReportsAndTheSnapshots(t *testing.T) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.callForAMinute()
	w.run(30)
	memory, _ := w.served[revisionOf{w.nowMs - 1000, 0}].Watch()
	acknowledged := memory.Raised[len(memory.Raised)-1].ID
	w.append(w.nowMs, sector.Record{Act: &api.Act{ID: "seen", Kind: api.Acknowledge, Operation: api.Operation{Alert: acknowledged}}})
	w.run(300)
	memory, _ = w.served[revisionOf{beginMs + 74_000, 0}].Watch()

	r.config.ReportsFor = time.Second
	w.age()
	if seal, _ := r.shelf.Seal(beginMs + 60_000); !seal.ReportsExpired {
		t.Fatal("the reports have not expired")
	}
	stored, err := r.AlertsBetween(t.Context(), beginMs, beginMs+74_000, func(*api.Alert) bool { return true })
	w.must(err)
	got, want := outline(stored.Alerts(endOfTime)), outline(memory.Alerts(endOfTime))
	if stored.DroppedMs != 0 || len(want) < 30 || len(stored.Entries) != 1 || fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("from %d on, it has %q, and the book had %q", stored.DroppedMs, got, want)
	}
}

// H-2321
func TestAStretchStoresItsAlertsThoughItsReplicaBeganAtABookmark(t *testing.T) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.callForAMinute()
	w.runWithBookmarks(20)
	for round := range 10 {
		if round == 5 {
			w.nowMs += 9000 // an outage
		}
		w.runWithBookmarks(4)
		r.restart()
	}
	w.runWithBookmarks(40)
	if seal, _ := r.shelf.Seal(beginMs + 30_000); !seal.Borrowed {
		t.Fatal("no bookmark was taken")
	}
	memory, _ := w.served[revisionOf{beginMs + 89_000, 0}].Watch()
	stored, err := r.AlertsBetween(t.Context(), beginMs, beginMs+89_000, func(*api.Alert) bool { return true })
	w.must(err)
	got, want := outline(stored.Alerts(endOfTime)), outline(memory.Alerts(endOfTime))
	if stored.DroppedMs != 0 || len(want) < 30 || fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("from %d on, it has %q, and the book had %q", stored.DroppedMs, got, want)
	}
}
