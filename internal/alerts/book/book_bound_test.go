package book

import (
	"fmt"
	"slices"
	"testing"

	"coastpic/api"
)

// busyCoastBook runs a book for ten minutes at the hard load's rate: each second 40 collision alerts
// are raised that last 20 s, and one that lasts five minutes. Nobody acknowledges any.
func busyCoastBook(each func(nowMs int64, book Book, ended []api.Alert)) {
	var book Book
	ending := map[int64][]api.Alert{}
	for nowMs := int64(1000); nowMs <= 600_000; nowMs += 1000 {
		changed := slices.Clone(ending[nowMs])
		for i := range 41 {
			alert := api.Alert{ID: fmt.Sprint(nowMs, "-", i), Kind: api.AlertCollision, RaisedMs: nowMs}
			changed = append(changed, alert)
			if alert.EndedMs = nowMs + 20_000; i == 0 {
				alert.EndedMs = nowMs + 300_000
			}
			ending[alert.EndedMs] = append(ending[alert.EndedMs], alert)
		}
		book = book.WithAlerts(changed)
		each(nowMs, book, ending[nowMs])
	}
}

// GET /v1/alerts?from_ms= steps back from a book to the one of its DroppedMs, at most 64 times and for 15 s.
// So it gives all that were raised only if each book reaches back a good way. 8,192 alerts are 200 s of these.
func TestEachBookOfAlertsReachesBackSoThatAllCanBeListed(t *testing.T) {
	busyCoastBook(func(nowMs int64, book Book, _ []api.Alert) {
		if reachMs := nowMs - book.DroppedMs; book.DroppedMs != 0 && reachMs < 100_000 {
			t.Fatalf("after %d s the book holds %d alerts, yet is complete only for the last %d s", nowMs/1000, len(book.Raised), reachMs/1000)
		}
	})
}

// The contract lists an alert until it has ended and been acknowledged.
func TestALongAlertIsStillListedInTheSecondInWhichItEnds(t *testing.T) {
	busyCoastBook(func(nowMs int64, book Book, ended []api.Alert) {
		for _, alert := range ended {
			if !slices.ContainsFunc(book.Raised, func(kept *api.Alert) bool { return kept.ID == alert.ID }) {
				t.Fatalf("the alert raised at %d s ended at %d s, unacknowledged, and left the book in that same second", alert.RaisedMs/1000, nowMs/1000)
			}
		}
	})
}
