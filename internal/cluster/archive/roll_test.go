package archive

import (
	"errors"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/cluster/archive/shown"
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
	w.nowMs += 2 * hourMs
	w.run(50)
	// With six hours' worth behind it, a search of a month strides half an hour.
	search := func() (points []api.TrailPoint, completeFromMs int64) {
		q := trail.Question{MMSI: visitor, ToMs: endOfTime}
		s := &trailSearch{Archive: r.Archive, search: trail.NewSearch(q), fromMs: stretchMs, strideMs: hourMs / 2}
		w.must(s.backFrom(t.Context(), r.ownNewest()))
		points, _ = s.outcome().Trail(q)
		return points, s.found.CompleteFromMs
	}
	if _, completeFromMs := search(); completeFromMs <= visitMs {
		t.Errorf("without rolls it is complete from %d", completeFromMs)
	}
	(&refill{Archive: r.Archive}).pass(t.Context())
	(&roller{r.Archive, map[int64]bool{}}).pass(t.Context())
	points, _ := search() // the newest hour has no roll yet
	if !slices.ContainsFunc(points, func(p api.TrailPoint) bool { return p.TimeMs < visitMs+10_000 }) {
		t.Errorf("with rolls it finds %d points, and none of the visit's start", len(points))
	}
	r.requireTrail(beginMs+5000, beginMs+280_000)
}

func TestARollOfAnotherClusterIsNotBelieved(t *testing.T) {
	w := newWorld(t, 1)
	w.run(20)
	r := w.replicas[0]
	w.must(r.makeRoll(t.Context(), hourOf(beginMs)-hourMs))
	roll, err := r.shelf.Roll(hourOf(beginMs) - hourMs)
	w.must(err)
	for cluster, believed := range map[string]bool{"": true, "another": false} {
		a := Open(Config{Dir: t.TempDir(), Layout: testLayout, Cluster: func() (string, bool) { return cluster, true }}).Sector(0)
		w.must(errors.Join(a.shelf.PutRoll(0, roll), a.shelf.PutRoll(hourMs, shown.Roller{}.Roll())))
		if _, found := a.rollOf(0); found != believed {
			t.Errorf("the cluster %q believes it: %v", cluster, found)
		}
		if _, found := a.rollOf(hourMs); found {
			t.Errorf("the cluster %q believes a roll that names none", cluster)
		}
	}
}
