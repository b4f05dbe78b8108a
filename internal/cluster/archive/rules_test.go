package archive

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"slices"
	"sync"
	"testing"

	"coastpic/api"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/table"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// keptLayouts plays the kept programs, whose rules differ only by their layouts.
type keptLayouts struct{ sync.Map }

func (k *keptLayouts) Check(rules string) error {
	if _, kept := k.Load(rules); !kept {
		return os.ErrNotExist
	}
	return nil
}

func (k *keptLayouts) Run(ctx context.Context, rules string, input io.Reader) error {
	layout, _ := k.Load(rules)
	return Finish(ctx, Config{Layout: layout.(*coast.Layout), Logger: slog.New(slog.DiscardHandler)}, input)
}

// restartUnder announces the rules that the running replicas wait with, and begins them and the witness as a node would.
func (w *world) restartUnder(layout *coast.Layout) {
	w.Helper()
	running := slices.DeleteFunc(slices.Clone(w.replicas), func(r *testReplica) bool { return r.Archive == nil })
	inForce, _ := running[0].Resumed()
	standIn, err := running[0].CanFollow(w.Context(), inForce, false)
	w.must(err)
	w.append(w.nowMs, sector.Record{})
	w.log.append(w.nowMs, sector.Announce(sector.Rules(layout), sector.Change{StretchMs: stretchOf(w.nowMs), AtOnce: true, StandIn: standIn}))
	_, last, _ := w.log.Span("")
	w.begin(last, running...)
}

// begin has some replicas follow the old rules at a record.
func (w *world) begin(sequence uint64, replicas ...*testReplica) {
	w.Helper()
	for _, r := range replicas {
		w.must(r.Follow(w.Context(), sequence, func() bool { return false }))
		var err error
		w.witness, _, err = r.Recover(w.Context())
		w.must(err)
		r.state, r.next, err = r.Recover(w.Context())
		w.must(err)
	}
}

func TestAStretchThatClosedBeforeTheLogNamedItsRulesIsNotResumedFrom(t *testing.T) {
	w := newEmptyWorld(t, testLayout, 1)
	r := w.replicas[0]
	endMs := stretchOf(beginMs) + stretchMs
	w.append(endMs-100, sector.Record{})
	w.append(endMs, sector.Record{Rules: sector.Rules(testLayout)})
	w.append(endMs+100, sector.Record{})
	r.follow()
	w.eventually("the first stretch closes", func() bool { return r.shelf.Has(stretchOf(beginMs)) })
	r.stop()
	if r.start(); r.next != 1 {
		t.Fatalf("it resumes at record %d, and would take its own rules to be in force", r.next)
	}
	w.nowMs = endMs + 1000
	w.run(70)
	r.requireExport(endMs, endMs+30_000)
}

func TestHistoryGoesOnUnderNewRules(t *testing.T) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.run(80)
	w.trim()
	r.stop()
	changed := testLayout.Coast
	changed.Bounds.North++
	w.layout = coast.NewLayout(changed)
	r.start()
	if r.state != nil {
		t.Fatal("it resumed from a checkpoint of the old rules")
	}
	changeMs := w.nowMs
	w.restartUnder(w.layout)
	w.append(w.nowMs, scan("a", changeMs-70_000))
	if verdict := w.logged[len(w.logged)-1].Verdict; verdict != api.Duplicate {
		t.Errorf("a report that was accepted under the old rules is now %s", verdict)
	}
	w.run(2)
	r.awaitVerdicts()
	r.requireExport(0, endOfTime)
	w.run(60)
	w.trim()
	r.stop()
	r.start()
	w.run(5)
	r.requireExport(0, endOfTime)
	for _, timeMs := range []int64{changeMs - 5000, changeMs + 1000, changeMs + 30_000} {
		cut, err := r.Cut(t.Context(), timeMs, Newest)
		w.must(err)
		w.requireServed(cut)
	}
	if _, err := r.Cut(t.Context(), changeMs-20_000, Newest); !errors.Is(err, ErrNotKept) {
		t.Errorf("a picture of the old rules gives %v, and must not be recomputed under the new", err)
	}
	// The stretch that was open at the change is among them.
	r.requireStored(beginMs, w.nowMs)
	if v := r.Verify(t.Context(), r.Stretches(0, endOfTime), func() {}); len(v.Problems) > 0 || v.Foreign != 6 || v.Pictures == 0 {
		t.Errorf("verification gives %+v", v)
	}
}

func TestTheLastRecordsOfOldRulesKeepTheVerdictsOfASiteThatWasAdded(t *testing.T) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.run(5)
	w.addSite("c")
	w.run(50)
	w.trim()
	r.stop()
	changed := testLayout.Coast
	changed.Bounds.North++
	w.layout = coast.NewLayout(changed)
	r.start()
	w.restartUnder(w.layout)
	w.run(20)
	r.awaitVerdicts()
	r.requireExport(0, endOfTime)
}

// awaitVerdicts waits for the writer to replay the records that the replica passed over. Until then an export is refused.
func (r *testReplica) awaitVerdicts() {
	r.world.eventually("every record has its verdicts", func() bool { return r.unsealed.verdicts(r.next-1, 1) != nil })
}

func TestARegionGoesOnWhenItsHistoryIsDeletedEverywhere(t *testing.T) {
	for name, keptStretches := range map[string]int64{"all of it": 0, "the end of it": 2} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			r := w.replicas[0]
			w.run(145)
			first := w.trim()
			for startMs := range r.shelf.From(beginMs + keptStretches*stretchMs) {
				w.must(os.Remove(r.shelf.Path(startMs, shelf.SealFile)))
			}
			r.stop()
			r.start()
			if r.next >= first {
				t.Fatal("it claims to have recovered")
			}
			w.restartUnder(testLayout)
			w.run(40)
			if w.trim() == first {
				t.Error("the log is no longer trimmed")
			}
			r.stop()
			r.start()
			w.run(20)
			r.requireExport(beginMs+150_000, endOfTime)
		})
	}
}

// worldWithAMooredShip has heard it once, 150 s ago.
func worldWithAMooredShip(t *testing.T, replicas int) (w *world, withReceiver coast.Coast, ship api.Report) {
	withReceiver = testLayout.Coast
	withReceiver.Sites = append(slices.Clone(withReceiver.Sites), coast.Site{ID: "ais", Kind: coast.AIS, Lat: 50.6, Lon: -1.3, RangeM: 60000})
	w = newWorldOn(t, coast.NewLayout(withReceiver), replicas)
	w.run(20)
	ship = api.Report{Label: "moored", Existence: 0.99, MMSI: firstMMSI + 9, State: api.State{Lat: 50.2, Lon: -1.1, Cov: [10]float64{0: 100, 4: 100, 7: 0.1, 9: 0.1}}}
	w.append(w.nowMs, sector.Record{Scan: &api.Scan{Site: "ais", TimeMs: w.nowMs, Tracks: []api.Report{ship}}})
	w.run(150)
	w.trim()
	return w, withReceiver, ship
}

func TestNewRulesHaveAMooredShipsLastReport(t *testing.T) {
	w, withReceiver, ship := worldWithAMooredShip(t, 1)
	r := w.replicas[0]
	r.stop()
	withReceiver.Bounds.North++
	w.layout = coast.NewLayout(withReceiver)
	r.start()
	changeMs := w.nowMs
	w.restartUnder(w.layout)
	w.run(40)
	r.stop()
	r.start() // so that a replay must find it again
	w.run(1)
	cut, err := r.Cut(t.Context(), changeMs+2000, Newest)
	w.must(err)
	w.requireServed(cut)
	if !slices.ContainsFunc(cut.Tiles[0].Tracks(), func(track api.Track) bool { return track.MMSI == ship.MMSI }) {
		t.Error("the ship is missing until its next broadcast")
	}
}

// A conversion searches minutes of history for moored ships, and the replicas must all find the same.
func TestEveryReplicaThatStandsInReadsTheSameRecordsOrWaits(t *testing.T) {
	for name, harm := range map[string]func(r *testReplica, startMs int64){
		"an empty disk":   func(r *testReplica, _ int64) { r.world.must(os.RemoveAll(r.dir)) },
		"a hole":          func(r *testReplica, ms int64) { r.world.must(os.Remove(r.shelf.Path(ms, shelf.SealFile))) },
		"a damaged seal":  func(r *testReplica, ms int64) { r.world.flipBit(r.shelf.Path(ms, shelf.SealFile), 0.01) },
		"a damaged table": func(r *testReplica, ms int64) { r.world.flipBit(r.shelf.Path(ms, shelf.TableFile), 0.5) },
	} {
		t.Run(name, func(t *testing.T) {
			w, _, _ := worldWithAMooredShip(t, 3)
			sound, harmed := w.replicas[0], w.replicas[1]
			w.replicas[2].stop()
			sound.stop()
			harm(harmed, stretchOf(beginMs+20_000))
			search := func() bool {
				found := false
				err := harmed.readerUpTo(t.Context(), harmed.next-1)(beginMs, func(site string) bool { return site == "ais" }, func(entry table.Entry) bool {
					found = found || entry.Record.Scan != nil && entry.Record.Scan.Site == "ais"
					return true
				})
				if err == nil && !found {
					t.Fatal("it goes on without the ship")
				}
				return err == nil
			}
			search()
			sound.start()
			w.eventually("it finds the ship with one node dead", search)
		})
	}
}
