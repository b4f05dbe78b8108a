package archive

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// restartUnder logs new rules, and begins the witness and a lone replica anew as a node would.
func (w *world) restartUnder(layout *coast.Layout) { w.restartFrom(layout, nil) }

func (w *world) restartFrom(layout *coast.Layout, handover []byte) {
	record := sector.Record{Rules: sector.RestartPrefix + sector.Rules(layout), Handover: handover}
	w.log.append(w.nowMs, record)
	_, last, _ := w.log.Span("")
	r := w.replicas[0]
	var err error
	w.witness, err = r.Restart(w.Context(), last, w.nowMs, record)
	w.must(err)
	r.state, err = r.Restart(w.Context(), last, w.nowMs, record)
	w.must(err)
	r.next = last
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
	if r.next != 1 {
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
	if v := r.Verify(t.Context(), r.Stretches(0, endOfTime), func() {}); len(v.Problems) > 0 || v.Foreign != 5 || v.Pictures == 0 {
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
	w.restartFrom(w.layout, w.served[revisionOf{w.nowMs - 11_000, sector.FinalRevision}].Handover())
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

// asFirstVersion takes from a handover what the first version did not write.
func (w *world) asFirstVersion(packed []byte) []byte {
	var h map[string]any
	zipped, err := gzip.NewReader(bytes.NewReader(packed))
	w.must(err)
	w.must(json.NewDecoder(zipped).Decode(&h))
	delete(h, "slow")
	delete(h["watch"].(map[string]any), "linked")
	var b bytes.Buffer
	out := gzip.NewWriter(&b)
	w.must(errors.Join(json.NewEncoder(out).Encode(h), out.Close()))
	return b.Bytes()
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

func TestNewRulesFindAMooredShipsLastReportInHistory(t *testing.T) {
	w, withReceiver, ship := worldWithAMooredShip(t, 1)
	r := w.replicas[0]
	r.stop()
	withReceiver.Bounds.North++
	w.layout = coast.NewLayout(withReceiver)
	r.start()
	changeMs := w.nowMs
	w.restartFrom(w.layout, w.asFirstVersion(w.served[revisionOf{changeMs - 11_000, sector.FinalRevision}].Handover()))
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

func TestEveryReplicaFindsTheSameMooredShipsOrWaits(t *testing.T) {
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
			restart := sector.Record{Handover: w.asFirstVersion(w.served[revisionOf{w.nowMs - 11_000, sector.FinalRevision}].Handover())}
			search := func(r *testReplica) ([]byte, error) {
				whole, err := r.completed(t.Context(), r.next, w.nowMs, restart)
				return whole.Handover, err
			}
			want, err := search(sound)
			w.must(err)
			sound.stop()
			harm(harmed, stretchOf(beginMs+20_000))
			if got, err := search(harmed); err == nil && !bytes.Equal(got, want) {
				t.Error("alone, it goes on with another handover")
			}
			sound.start()
			w.eventually("it finds the same with one node dead", func() bool {
				got, err := search(harmed)
				if err == nil && !bytes.Equal(got, want) {
					t.Fatal("it goes on with another handover")
				}
				return err == nil
			})
		})
	}
}
