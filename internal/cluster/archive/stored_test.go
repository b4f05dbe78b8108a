package archive

import (
	"errors"
	"math"
	"os"
	"reflect"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/shown"
	"coastpic/internal/cluster/archive/table"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
	"coastpic/internal/sector/border"
	"coastpic/internal/trail"
)

// requireStored holds every revision 0 and final of some times against the witness's.
func (r *testReplica) requireStored(fromMs, toMs int64) {
	w := r.world
	w.Helper()
	for timeMs := fromMs; timeMs <= toMs; timeMs += 1000 {
		for _, revision := range []int{0, sector.FinalRevision} {
			stored, err := r.Stored(w.Context(), timeMs, revision)
			served := w.served[revisionOf{timeMs, revision}]
			if served == nil && errors.Is(err, ErrNotKept) {
				continue
			}
			if err != nil || served == nil || !stored.Equal(round(new(shown.Rounder), served)) {
				w.Fatalf("%s has not stored revision %d of second %d as it was served: %v", r.name, revision, (timeMs-beginMs)/1000, err)
			}
		}
	}
}

// requireTrail holds the first vessel's trail, by MMSI and by id, against the witness's pictures.
func (r *testReplica) requireTrail(fromMs, toMs int64) {
	w := r.world
	w.Helper()
	var want []api.Track
	for timeMs := fromMs; timeMs <= min(toMs, w.nowMs); timeMs += 1000 {
		for _, revision := range []int{sector.FinalRevision, 0} {
			if track, shown := trackOf(w.served[revisionOf{timeMs, revision}], firstMMSI); shown {
				want = append(want, track)
				break
			}
		}
	}
	for _, q := range []trail.Question{{MMSI: firstMMSI}, {IDs: []string{want[0].ID}}} {
		q.FromMs, q.ToMs = fromMs, toMs
		found, err := r.Sightings(w.Context(), q)
		w.must(err)
		points, _ := found.Trail(q)
		if !slices.EqualFunc(points, want, func(p api.TrailPoint, t api.Track) bool {
			return p.SeenMs == t.SeenMs && math.Abs(p.Lat-t.Lat) < 1e-7 && math.Abs(p.Lon-t.Lon) < 1e-7
		}) {
			w.Fatalf("%s's trail for %+v has %d points, which differ from the %d that were shown", r.name, q, len(points), len(want))
		}
	}
}

func trackOf(cut *sector.Cut, mmsi uint32) (api.Track, bool) {
	for i := 0; cut != nil && i < len(cut.Tiles); i++ {
		for _, track := range cut.Tiles[i].Tracks() {
			if track.MMSI == mmsi {
				return track, true
			}
		}
	}
	return api.Track{}, false
}

func TestWhatWasShownIsStoredByANodeThatWasAway(t *testing.T) {
	w := newWorld(t, 3)
	away := w.replicas[2]
	w.run(45)
	away.stop()
	w.run(65)
	w.trim()
	away.start()
	w.run(25)
	for _, r := range w.replicas {
		r.requireTrail(beginMs+20_000, endOfTime)
		r.requireTrail(beginMs+25_000, beginMs+59_000)
		r.requireStored(beginMs, w.nowMs)
	}
}

func TestDamagedTracksAreRepairedForWhoeverReadsThem(t *testing.T) {
	w := newWorld(t, 2)
	w.run(95)
	r := w.replicas[0]
	path := r.shelf.Path(beginMs+2*stretchMs, shelf.TracksFile)
	whole, err := os.ReadFile(path)
	w.must(err)
	for at := 0; at < len(whole); at += 401 {
		damaged := slices.Clone(whole)
		damaged[at] ^= 0x10
		w.must(os.WriteFile(path, damaged, 0o600))
		r.requireTrail(beginMs+20_000, beginMs+45_000)
	}
	w.must(os.Remove(path))
	r.requireStored(beginMs, w.nowMs)
}

func TestTheLastPicturesOfOldRulesComeFromANodeThatStillHasThem(t *testing.T) {
	w := newWorld(t, 2)
	upgraded, old := w.replicas[0], w.replicas[1]
	w.run(65)
	upgraded.stop()
	w.run(15)
	changed := testLayout.Coast
	changed.Bounds.North++
	w.layout = coast.NewLayout(changed)
	upgraded.start()
	w.replicas = w.replicas[:1] // the old one follows the log no further
	w.restartUnder(w.layout)
	w.run(20)
	old.stop()
	upgraded.requireStored(beginMs, w.nowMs)
}

func TestARevision0ThatAnOutagePassedOverIsNotGivenAsShown(t *testing.T) {
	w := newWorld(t, 1)
	w.run(20)
	missedMs := w.nowMs + 2000
	w.nowMs += 9000
	w.run(40)
	_, stored := w.replicas[0].Stored(t.Context(), missedMs, 0)
	if _, err := w.replicas[0].Cut(t.Context(), missedMs, 0); err == nil && errors.Is(stored, ErrNotKept) {
		t.Error("it was never shown, and history gives it like any other")
	}
}

func TestAStoredFinalSaysThatMailWasMissed(t *testing.T) {
	divided := halvedLayout().Coast
	divided.SitesPerSector = 1
	layout := coast.NewLayout(divided)
	state := sector.New(layout, 0)
	state.Apply(beginMs, sector.Record{Rules: sector.Rules(layout)})
	var final *sector.Cut
	for nowMs := int64(beginMs); nowMs < beginMs+40_000; nowMs += 1000 {
		all := sector.Span{ThroughMs: nowMs}
		mail := &sector.Mail{
			Notices:   []border.Notice{{From: "s2", TimeMs: nowMs - 11_000, MissedMs: beginMs}},
			Watermark: &sector.Watermark{From: "s2", Letters: all, Notices: all},
		}
		for _, cut := range state.Apply(nowMs, sector.Record{Mail: mail}).Cuts {
			if cut.Final {
				final = cut
			}
		}
	}
	served, _ := final.Tiles[0].Picture()
	if stored := round(new(shown.Rounder), final); served.MissedMs == 0 || stored.MissedMs != served.MissedMs {
		t.Errorf("it was served with %d, and is stored with %d", served.MissedMs, stored.MissedMs)
	}
}

func TestOneMomentARangeAndABoxAreThoseOfTheWholeStretch(t *testing.T) {
	w := newWorld(t, 1)
	w.run(50)
	r, box := w.replicas[0], coast.Bounds{West: -2, South: 50.505, East: -1, North: 50.525}
	const fromMs, toMs = beginMs + 5000, beginMs + 48_000
	var ranged []*shown.Picture
	w.must(r.storedBetween(t.Context(), fromMs, toMs, false, &box, func(p *shown.Picture) error {
		ranged = append(ranged, p)
		return nil
	}))
	if len(ranged) != 44 {
		t.Fatalf("44 seconds have %d pictures", len(ranged))
	}
	for i, p := range ranged {
		r.leftovers.dropIdle(0)
		alone, err := r.Stored(t.Context(), fromMs+1000*int64(i), 0)
		w.must(err)
		_, _ = r.Stored(t.Context(), p.TimeMs-p.TimeMs%stretchMs+(p.TimeMs+1000)%stretchMs, 0) // which decodes the whole stretch
		whole, err := r.Stored(t.Context(), p.TimeMs, 0)
		w.must(err)
		inBox := whole.Tracks(box.Contains)
		if !alone.Equal(whole) || len(inBox) == 0 || len(inBox) == len(whole.Tracks(anywhere)) || !reflect.DeepEqual(p.Tracks(box.Contains), inBox) {
			t.Errorf("second %d differs", i)
		}
	}
	var boxed []api.LoggedReport
	w.must(r.Reports(t.Context(), table.Selection{ToMs: endOfTime, Within: anywhere, Box: &box}, func(report *api.LoggedReport) error {
		boxed = append(boxed, *report)
		return nil
	}))
	want := slices.DeleteFunc(slices.Clone(w.logged), func(l api.LoggedReport) bool { return !box.Contains(l.Lat, l.Lon) })
	if len(want) == 0 || !slices.Equal(boxed, want) {
		t.Errorf("the box has %d reports of %d", len(boxed), len(want))
	}
}
