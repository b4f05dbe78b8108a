package archive

import (
	"os"
	"slices"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/catalogue"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/trail"
)

func TestASearchThatStridesFindsABriefVisitOrSaysThatItMayNotHave(t *testing.T) {
	const visitor = firstMMSI + 99
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.run(90)
	visitMs := w.nowMs
	w.eachSecond = func() {
		visit := scan("a", w.nowMs+800)
		visit.Scan.Tracks = visit.Scan.Tracks[:1]
		visit.Scan.Tracks[0].Label, visit.Scan.Tracks[0].MMSI, visit.Scan.Tracks[0].Lat = "visitor", visitor, 50.7
		w.append(w.nowMs+900, visit)
	}
	w.run(10)
	w.eachSecond = nil
	w.run(200)
	w.nowMs += 2 * catalogue.HourMs
	w.run(240)
	// With six hours' worth behind it, a search of a month strides half an hour.
	search := func() (points []api.TrailPoint, completeFromMs int64) {
		q := trail.Question{MMSI: visitor, ToMs: endOfTime}
		s := &trailSearch{Archive: r.Archive, search: trail.NewSearch(q), fromMs: stretchMs, strideMs: catalogue.HourMs / 2}
		w.must(s.backFrom(t.Context(), endOfTime))
		points, _ = s.outcome().Trail(q)
		return points, s.found.CompleteFromMs
	}
	if _, completeFromMs := search(); completeFromMs <= visitMs {
		t.Errorf("without rolls it is complete from %d", completeFromMs)
	}
	r.repair()
	r.newIndexer().pass(t.Context())
	points, _ := search() // the newest hour has no roll yet
	if !slices.ContainsFunc(points, func(p api.TrailPoint) bool { return p.TimeMs < visitMs+10_000 }) {
		t.Errorf("with rolls it finds %d points, and none of the visit's start", len(points))
	}
	r.requireTrail(beginMs+5000, beginMs+280_000)
}

// worldWithAPastHour has the index of that on its first replica alone.
func worldWithAPastHour(t *testing.T, replicas int) (w *world, path string) {
	w = newWorld(t, replicas)
	w.run(50)
	w.nowMs += 2 * catalogue.HourMs
	w.run(50)
	r := w.replicas[0]
	r.newIndexer().pass(t.Context())
	w.trim()
	h := r.lastRead().Hours[0]
	return w, r.shelf.IndexPath(h.FirstMs, h.File)
}

func TestAnIndexThatTheCatalogueDoesNotNameIsNotBelievedAndIsMadeAgain(t *testing.T) {
	w, path := worldWithAPastHour(t, 1)
	r := w.replicas[0]
	index, err := r.shelf.Index(r.lastRead().Hours[0])
	w.must(err)
	index.Vessels = []byte{} // as in another cluster's, which had none of these
	_, other := index.Encode()
	w.must(os.WriteFile(path, other, 0o600))
	r.restart()
	r.requireTrail(beginMs+5000, beginMs+40_000)
	r.newIndexer().pass(t.Context())
	if index, err := r.shelf.Index(r.lastRead().Hours[0]); err != nil || len(index.Vessels) == 0 {
		t.Errorf("it is not made again: %v", err)
	}
}

func TestAPastHourIsReadWhileTheOnlyNodeWithItsIndexIsDown(t *testing.T) {
	w, _ := worldWithAPastHour(t, 3)
	w.replicas[0].stop()
	for _, r := range w.replicas[1:] {
		w.must(r.shelf.KeepIndexes(nil))
		r.leftovers.dropIdle(0)
	}
	w.replicas[1].requireExport(0, endOfTime)
}

func TestAnEmptyDiskGetsPastHoursFromTheCatalogue(t *testing.T) {
	w, _ := worldWithAPastHour(t, 3)
	r := w.replicas[2]
	r.stop()
	w.must(os.RemoveAll(r.dir))
	r.restart()
	r.repair()
	w.must(r.whole())
	w.replicas[0].stop()
	w.replicas[1].stop()
	r.requireExport(0, endOfTime)
	r.requireTrail(beginMs+5000, beginMs+40_000)
}

func TestEachReplicaCopiesAnIndexBeforeAnybodyNeedsIt(t *testing.T) {
	w, _ := worldWithAPastHour(t, 2)
	r := w.replicas[1]
	w.must(r.shelf.KeepIndexes(nil))
	r.newIndexer().pass(t.Context())
	_, err := r.shelf.Index(r.lastRead().Hours[0])
	w.must(err)
}

// As a scrub's does, which would otherwise never come to its end.
func TestAWalkOutlastsTheExpiryOfTheHoursAheadOfIt(t *testing.T) {
	w, path := worldWithAPastHour(t, 1)
	r := w.replicas[0]
	w.run(200)
	r.config.Retention = time.Second
	indexer := r.newIndexer()
	indexer.pass(t.Context())
	for _, err := range r.stretches(t.Context(), endOfTime, shelf.Backward) {
		w.must(err)
		w.expire()
		indexer.pass(t.Context())
		r.leftovers.dropIdle(0)
	}
	if _, err := os.Stat(path); err == nil || r.shelf.Has(beginMs) {
		t.Error("the hour has not expired with its index")
	}
}
