package sector_test

import (
	"fmt"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/sector"
)

// divideAtRandom has some sector agree to divide at any of its seams, every few seconds.
func divideAtRandom(w *stormyWorld, nowMs int64) {
	index := w.IntN(len(w.sectors))
	id := w.layout.Sectors[index].ID
	if heirs := w.layout.Heirs(id); len(heirs) > 0 && w.IntN(60) == 0 && w.sectors[index].ClockMs() == nowMs {
		w.apply(index, nowMs, sector.Record{Act: &api.Act{ID: fmt.Sprint("fork", nowMs), Kind: api.Divide, Sector: id, Heir: heirs[w.IntN(len(heirs))]}})
	}
}

// A new half begins as an Heir on the nodes of the whole, and from a snapshot of the whole on any other.
func TestAnHeirIsWhatTheWholesSnapshotOrAReplayGives(t *testing.T) {
	t.Parallel()
	for seed := *stormyFirstSeed; seed < *stormyFirstSeed+*stormySeeds; seed++ {
		w := newStormyWorld(seed, 80, divideAtRandom)
		if len(w.layout.Divisions) == 0 && *stormySeeds == 1 {
			t.Errorf("seed %d: nothing has divided", seed)
		}
		for _, d := range w.layout.Divisions {
			index, _ := w.layout.SectorIndex(d.To)
			if why := w.checkHeir(index, d.AtMs); why != "" {
				t.Errorf("seed %d, %+v: %s", seed, d, why)
			}
		}
	}
}

func (w *stormyWorld) checkHeir(index int, forkedMs int64) string {
	entries, outcomes, replayed := w.logs[index], w.outcomes[index], sector.New(w.layout, index)
	clocks, wants := make([]int64, len(entries)), make([][]string, len(entries))
	var lastShared [][2]int // a record, and one of its cuts
	for i, entry := range entries {
		clocks[i], wants[i] = max(clocks[max(0, i-1)], entry.stampMs), describeStormy(outcomes[i].Cuts)
		outcome := replayed.Apply(entry.stampMs, must(sector.DecodeRecord(entry.record.Append(nil))))
		if !slices.Equal(outcome.Verdicts, outcomes[i].Verdicts) {
			return fmt.Sprintf("a replay judges record %d %v, and the heir %v", i, outcome.Judgements, outcomes[i].Judgements)
		}
		if why := firstStormyDifference(describeStormy(outcome.Cuts), wants[i]); why != "" {
			return "in a replay: " + why
		}
		for k, cut := range outcomes[i].Cuts {
			if cut.Resumable() && cut.DueMs() < forkedMs {
				lastShared = append(lastShared[max(0, len(lastShared)-1):], [2]int{i, k})
			}
		}
	}
	for _, at := range lastShared {
		if why := w.checkRestore(index, at[0], at[1], clocks, wants); why != "" {
			return "from a snapshot: " + why
		}
	}
	return ""
}

func TestAHalfAtOnceForgetsTheVesselsBeyondItsReach(t *testing.T) {
	s := sector.New(halvedCoast(), 0)
	s.Apply(milliseconds(0), sector.Record{Act: &api.Act{ID: "d", Kind: api.Divide, Sector: "s1"}})
	for second := range 34 {
		record := scanOf("a", float64(second))
		if second >= 25 { // the far one is no longer reported, and so does not depart
			record.Scan.Tracks = record.Scan.Tracks[:3]
		}
		for _, cut := range s.Apply(milliseconds(float64(second)), record).Cuts {
			if cut.DueMs() > milliseconds(30) && cut.Eager() && cut.Vessels() != 3 {
				t.Errorf("the western half follows %d vessels in revision %d of %d", cut.Vessels(), cut.Revision, cut.TimeMs)
			}
		}
	}
}

// Each half makes them at its own first record, and shows them in all the regions of the whole.
func TestBothHalvesMakeTheSameCutsOfAnOutageThatSpansTheirDivision(t *testing.T) {
	old := sector.New(halvedCoast(), 0)
	old.Apply(milliseconds(0), sector.Record{Act: &api.Act{ID: "d", Kind: api.Divide, Sector: "s1"}})
	for second := range 28 {
		old.Apply(milliseconds(float64(second)), scanOf("a", float64(second)))
	}
	shared := func(s *sector.Sector, backS float64) []string {
		return describe(slices.DeleteFunc(s.Apply(milliseconds(backS), sector.Record{}).Cuts, func(c *sector.Cut) bool {
			return c.PassedOver() || c.DueMs() > milliseconds(30)
		}))
	}
	if heirs, olds := shared(old.Heir(), 40), shared(old, 30.2); len(olds) < 5 || !slices.Equal(olds, heirs) {
		t.Errorf("the old half has published %d cuts of the whole, and the new one %d, or others", len(olds), len(heirs))
	}
}

// The halves run side by side on one node. Anything that they share and change shows here, or to the race detector.
func TestTheHalvesCanRunAtOnce(t *testing.T) {
	t.Parallel()
	crowded := func(site string, second int) sector.Record {
		scan := &api.Scan{Site: site, TimeMs: milliseconds(float64(second))}
		for k := range 40 + 13*(second%5) + 50*int(site[0]-'a') {
			scan.Tracks = append(scan.Tracks, parseReport(fmt.Sprintf("%s%d,e=%d,n=%d", site, k, 3000*(k%3-1), 100*k), float64(second)))
		}
		return sector.Record{Scan: scan}
	}
	goOn := func(s *sector.Sector, site string) (said []string) {
		for turn := range 600 {
			outcome := s.Apply(milliseconds(30)+int64(5*turn), crowded(site, 25+turn%8))
			said = append(append(said, fmt.Sprint(outcome.Verdicts)), describe(outcome.Cuts)...)
		}
		return said
	}
	fork := func() (old, heir *sector.Sector) {
		old = sector.New(halvedCoast(), 0)
		old.Apply(milliseconds(24), sector.Record{Act: &api.Act{ID: "d", Kind: api.Divide, Sector: "s1"}})
		for second := 24; second < 27; second++ {
			old.Apply(milliseconds(float64(second)), crowded("b", second))
		}
		return old, old.Heir()
	}
	old, heir := fork()
	olds, heirs := goOn(old, "a"), goOn(heir, "b")
	old, heir = fork()
	beside := make(chan []string)
	go func() { beside <- goOn(heir, "b") }()
	if own := goOn(old, "a"); !slices.Equal(<-beside, heirs) || !slices.Equal(own, olds) {
		t.Error("side by side they give other verdicts or pictures than in turn")
	}
}
