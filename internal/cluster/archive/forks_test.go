package archive

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"coastpic/api"
	"coastpic/internal/cluster/archive/folder"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// The node was away at an admit. The log has since reached the division again, at another sequence.
func TestADivisionThatWasNotedAtAGivenUpRecordIsCorrected(t *testing.T) {
	w := newWorld(t, 1)
	w.run(80)
	r := w.replicas[0]
	layout, atMs := halvedLayout(), int64(beginMs+2*stretchMs)
	startsAgain := false
	open := func() *History {
		return Open(Config{Dir: r.dir, Layout: layout, Log: w.log, Bus: r.config.Bus, StartAgain: func(string) { startsAgain = true }})
	}
	first, err := open().Sector(0).shelf.Seal(atMs)
	w.must(err)
	fork := sector.Fork{Division: coast.Division{From: "s1", To: layout.Heir("s1"), AtMs: atMs}, FirstSequence: first.FirstSequence + 7}
	w.must(open().Divide(fork))

	for _, wanted := range []bool{true, false} {
		startsAgain = false
		(&repair{Archive: open().Sector(0)}).pass(t.Context())
		if noted := open().Forks()[0].FirstSequence; noted != first.FirstSequence || startsAgain != wanted {
			t.Fatalf("the division is noted at record %d, and was made at %d; the node starts again: %v", noted, first.FirstSequence, startsAgain)
		}
	}
}

func TestANodeWithoutAReplicaTakesADivisionAsTheReplicasTellIt(t *testing.T) {
	layout := halvedLayout()
	right := sector.Fork{Division: coast.Division{From: "s1", To: layout.Heir("s1"), AtMs: beginMs}, FirstSequence: 100}
	givenUp := sector.Fork{Division: right.Division, FirstSequence: 107}
	for _, c := range []struct {
		node   string
		teller int
		told   sector.Fork
		wanted bool
	}{{"gateway", 0, right, true}, {"gateway", 0, givenUp, false}, {"gateway", 1, right, false}, {"replica", 0, right, false}} {
		startsAgain := false
		h := Open(Config{
			Dir: t.TempDir(), Layout: layout, Node: c.node,
			Replicas: func(int) []string { return []string{"replica"} }, StartAgain: func(string) { startsAgain = true },
		})
		if err := h.Divide(givenUp); err != nil {
			t.Fatal(err)
		}
		if h.HearForks(c.teller, []sector.Fork{c.told}); startsAgain != c.wanted {
			t.Errorf("%+v: the node starts again: %v", c, startsAgain)
		}
	}
}

// halvedLayout has two regions, and so can be divided.
func halvedLayout() *coast.Layout {
	halved := testLayout.Coast
	halved.SitesPerRegion = 1
	return coast.NewLayout(halved)
}

func TestADivisionThatWasGivenUpIsTakenBackForGood(t *testing.T) {
	layout, dir, backup := halvedLayout(), In(t.TempDir()), t.TempDir()
	startsAgain := false
	open := func() *History {
		return Open(Config{Dir: dir, Layout: layout, Log: new(memoryLog), StartAgain: func(string) { startsAgain = true }})
	}
	givenUp := sector.Fork{Division: coast.Division{From: "s1", To: layout.Heir("s1"), AtMs: beginMs}, FirstSequence: 1}
	err := errors.Join(open().Divide(givenUp), os.Mkdir(filepath.Join(dir, givenUp.To), 0o750), folder.CopyForks([]string{dir}, backup), open().GiveUp(givenUp.Division))
	if err != nil || !startsAgain {
		t.Fatalf("the node does not start again: %v", err)
	}
	h := open()
	if err := errors.Join(h.Divide(givenUp), folder.CopyForks([]string{dir}, backup)); err != nil || len(h.Forks()) > 0 {
		t.Fatalf("it has learned the division again: %v", err)
	}
	if forks, _ := folder.ReadForks(backup); len(forks) > 0 {
		t.Error("its backup keeps the division")
	}
	if kept, _ := os.ReadDir(filepath.Join(dir, "..", givenUpDir)); len(kept) != 1 {
		t.Error("the new half's history is not set aside")
	}
	later := givenUp
	later.AtMs += sector.DivisionEveryMs
	if err := h.Divide(later); err != nil || len(open().Forks()) != 1 {
		t.Errorf("the sector cannot divide later: %v", err)
	}
}

// The cluster has begun anew and divided, and its backups still go to the same place.
func TestABackupTakesNoDivisionOfAnotherHistory(t *testing.T) {
	w := newWorld(t, 1)
	w.run(50)
	backup, anew := w.replicas[0].dir, t.TempDir()
	fork := sector.Fork{Division: coast.Division{From: "s1", To: "s2", AtMs: beginMs + 3_600_000}, FirstSequence: 20}
	w.must(errors.Join(folder.WriteForks(anew, []sector.Fork{fork}, nil), folder.CopyForks([]string{anew}, backup)))
	if forks, _ := folder.ReadForks(backup); len(forks) > 0 {
		t.Errorf("a restore would divide the sector at %+v", forks)
	}
}

// Every node is down from before a division until after it. Those that wait for new rules tick, and apply nothing.
func TestADivisionThatFallsDueDuringAnUpgradeIsNoted(t *testing.T) {
	w := newWorldOn(t, halvedLayout(), 1)
	w.run(20)
	w.append(w.nowMs, sector.Record{Act: &api.Act{ID: "divide", Kind: api.Divide, Sector: "s1"}})
	w.run(2)
	d, _ := w.witness.NextDivision()
	w.log.append(d.AtMs+2000, sector.Record{})
	_, first, _ := w.log.Span("")
	w.nowMs = d.AtMs + 5000
	w.restartUnder(w.layout)
	if forks := w.replicas[0].Forks(); !slices.Equal(forks, []sector.Fork{{Division: d, FirstSequence: first}}) {
		t.Errorf("the sector divided at record %d, and the node knows of %+v", first, forks)
	}
}

// The old half lost every disk, and its new log is far shorter than the one that divided.
func TestABackupKeepsADivisionWhoseOldHalfBeganAnew(t *testing.T) {
	w := newWorld(t, 1)
	w.run(50)
	dir := w.replicas[0].dir
	w.replicas[0].stop()
	fork := sector.Fork{Division: coast.Division{From: "s1", To: "s2", AtMs: beginMs - 3_600_000}, FirstSequence: 1_000_000}
	backup := t.TempDir()
	w.must(errors.Join(os.CopyFS(filepath.Join(dir, "s2"), os.DirFS(filepath.Join(dir, "s1"))), os.CopyFS(backup, os.DirFS(dir))))
	w.must(errors.Join(folder.WriteForks(dir, []sector.Fork{fork}, nil), folder.CopyForks([]string{dir}, backup)))
	if forks, _ := folder.ReadForks(backup); len(forks) == 0 {
		t.Error("a restore would leave the new half out")
	}
}

// A guess would be told to the new half's nodes, which number all their records from it.
func TestTheRecordOfADivisionIsNotGuessedOnceItsHistoryHasExpired(t *testing.T) {
	w := newWorld(t, 1)
	w.run(65)
	r := w.replicas[0]
	r.stop()
	layout, kept := halvedLayout(), shelf.At(filepath.Join(r.dir, "s1"))
	d := coast.Division{From: "s1", To: layout.Heir("s1"), AtMs: beginMs + stretchMs}
	w.must(errors.Join(kept.Remove(beginMs), kept.Remove(d.AtMs)))
	state := sector.New(layout.Divided(d), 0)
	state.Apply(w.nowMs, sector.Record{Rules: sector.Rules(layout), Sites: layout.Coast.Sites, Divisions: []coast.Division{d}})
	h := Open(Config{Dir: r.dir, Layout: layout, Log: w.log})
	if err := h.Sector(0).learnForks(t.Context(), state); err == nil || len(h.Forks()) > 0 {
		t.Errorf("it has noted %+v", h.Forks())
	}
}

func TestTheDivisionsOfAHalfThatWasGivenUpAreTakenBackWithIt(t *testing.T) {
	quartered := halvedLayout().Coast
	for i, site := range quartered.Sites {
		site.ID, site.Lat = site.ID+"2", site.Lat+0.2+0.01*float64(i)
		quartered.Sites = append(slices.Clip(quartered.Sites), site)
	}
	layout := coast.NewLayout(quartered)
	first := coast.Division{From: "s1", To: layout.Heir("s1"), AtMs: beginMs}
	second := coast.Division{From: first.To, To: layout.Divided(first).Heir(first.To), AtMs: beginMs + sector.DivisionEveryMs}
	h := Open(Config{Dir: In(t.TempDir()), Layout: layout, Log: new(memoryLog)})
	err := errors.Join(h.Divide(sector.Fork{Division: first, FirstSequence: 1}), h.Divide(sector.Fork{Division: second, FirstSequence: 9}), h.GiveUp(first))
	if err != nil || !slices.Equal(h.GivenUp(), []coast.Division{first, second}) {
		t.Errorf("of %+v, these are given up, so that nobody waits for their logs: %+v (%v)", h.Forks(), h.GivenUp(), err)
	}
}

func TestSeveralBackupsListTheDivisionsAtOnce(t *testing.T) {
	dir, forks := t.TempDir(), []sector.Fork{{Division: coast.Division{From: "s1", To: "s2", AtMs: beginMs}, FirstSequence: 9}}
	var backups sync.WaitGroup
	for range 4 {
		backups.Go(func() {
			for range 10 {
				if err := folder.WriteForks(dir, forks, nil); err != nil {
					t.Error(err)
				}
			}
		})
	}
	backups.Wait()
}
