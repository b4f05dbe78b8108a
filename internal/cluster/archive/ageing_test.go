package archive

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"coastpic/internal/cluster/archive/backups"
	"coastpic/internal/cluster/archive/folder"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/sector"
	"coastpic/internal/trail"
)

// set changes the settings of every replica, until it starts again.
func (w *world) set(settings func(*Config)) {
	for _, r := range w.replicas {
		settings(&r.config)
	}
}

// age lets the running replicas vote, and do all that is due.
func (w *world) age() { w.must(w.ageAndStore()) }

// ageAndStore returns the store's failures.
func (w *world) ageAndStore() (err error) {
	w.trim()
	w.expire()
	for _, r := range w.replicas {
		if r.Archive != nil {
			w.must(r.Archive.newShedder().pass(w.Context()))
			if r.config.Store != nil {
				err = errors.Join(err, r.newUploader().pass(w.Context()))
			}
			r.leftovers.dropIdle(0)
		}
	}
	return err
}

// requirePictures computes each from its checkpoint, since it goes backwards.
func (r *testReplica) requirePictures(fromMs, toMs int64) {
	w := r.world
	w.Helper()
	revisions := []int{0, 3, sector.FinalRevision}
	for timeMs := toMs; timeMs >= fromMs; timeMs -= 7000 {
		if revision := revisions[timeMs/1000%3]; w.served[revisionOf{timeMs, revision}] != nil {
			cut, err := r.Cut(w.Context(), timeMs, revision)
			w.must(err)
			w.requireServed(cut)
		}
	}
}

// secondsWith returns the starts of some stretches, in seconds from the beginning.
func (r *testReplica) secondsWith(has func(*shelf.Seal) bool) (seconds []int64) {
	for startMs := range r.shelf.From(0) {
		seal, err := r.shelf.Seal(startMs)
		if r.world.must(err); has(seal) {
			seconds = append(seconds, (startMs-beginMs)/1000)
		}
	}
	return seconds
}

func (a *Archive) isSpareInItsMinute(seal *shelf.Seal) bool {
	return a.hasSpareCheckpoint(seal, 60_000)
}

func noCheckpoint(seal *shelf.Seal) bool { return len(seal.Checkpoints) == 0 }

func (r *testReplica) hasFile(startMs int64, file shelf.File) bool {
	_, err := os.Stat(r.shelf.Path(startMs, file))
	return err == nil
}

func TestThinnedHistoryGivesThePicturesThatWereServed(t *testing.T) {
	w := newWorld(t, 2)
	w.set(func(c *Config) { c.Retention = 10 * time.Minute })
	w.run(50)
	w.addSite("c")
	w.run(270)
	w.age()
	r := w.replicas[0] // a minute begins at 30 s
	if thinned := r.secondsWith(noCheckpoint); !slices.Equal(thinned, []int64{15, 45, 60, 75}) {
		t.Errorf("the stretches of %v have no checkpoint", thinned)
	}
	r.requirePictures(beginMs, beginMs+110_000)
	r.requireWhole(21)
	if watch, err := r.WatchAfter(t.Context(), beginMs+50_000); err != nil || watch.TimeMs < beginMs+50_000 {
		t.Errorf("the alerts of a thinned time give %v", err)
	}

	emptied := w.replicas[1]
	emptied.stop()
	w.must(os.RemoveAll(emptied.dir))
	emptied.restart()
	emptied.requirePictures(beginMs+70_000, beginMs+90_000)
}

func TestOlderHistoryKeepsOneCheckpointInFiveMinutes(t *testing.T) {
	w := newWorld(t, 1)
	w.set(func(c *Config) { c.Retention = 50 * time.Minute })
	w.run(700)
	w.age()
	r := w.replicas[0] // five minutes begin at 90 s and 390 s, and the stages lie 100 s apart
	kept := r.secondsWith(func(seal *shelf.Seal) bool { return !noCheckpoint(seal) })
	files, _ := filepath.Glob(filepath.Join(r.dir, r.id, "*", "checkpoints", "*"))
	if !slices.Equal(kept[:5], []int64{0, 90, 390, 450, 480}) || len(files) != len(kept) {
		t.Errorf("the stretches of %v have checkpoints, in %d files", kept, len(files))
	}
	r.requirePictures(beginMs+385_000, beginMs+400_000)

	r.leftovers.dropIdle(0)
	for _, timeMs := range []int64{beginMs + 200_000, beginMs + 300_000} {
		cut, err := r.Cut(t.Context(), timeMs, 0)
		w.must(err)
		w.requireServed(cut)
	}
	if cursors := len(r.leftovers.cursors.items); cursors != 1 {
		t.Errorf("a reader that jumps ahead in a thinned time has begun %d replays", cursors)
	}
}

func TestNoCheckpointIsThinnedAfterAnOutageOrALossOrUnderOtherRules(t *testing.T) {
	w := newWorld(t, 1)
	w.run(40)
	w.nowMs += 22_000
	w.run(110)
	r := w.replicas[0]
	w.must(r.shelf.Remove(beginMs + 105_000))
	if spare := r.secondsWith(r.isSpareInItsMinute); !slices.Equal(spare, []int64{15, 75, 135}) {
		t.Errorf("those of %v would go", spare)
	}
	later := Open(Config{Dir: r.dir, Layout: testLayout, Rules: "later"}).Sector(0)
	if spare := r.secondsWith(later.isSpareInItsMinute); len(spare) > 0 {
		t.Errorf("a later program would let those of %v go", spare)
	}
}

func TestThinnedHistoryCanBeFetchedAndVerifiedFromItsOldestSecond(t *testing.T) {
	w := newWorld(t, 1)
	w.set(func(c *Config) { c.Retention = 10 * time.Minute })
	r := w.replicas[0]
	w.run(870)
	for range 4 { // wherever in its minute history begins
		w.run(15)
		w.age()
		fromMs := r.status().FromMs
		r.requirePictures(fromMs, fromMs)
		if v := r.Verify(t.Context(), r.Stretches(0, endOfTime)[:1], func() {}); r.shelf.Has(beginMs) || len(v.Problems) > 0 || v.Pictures == 0 {
			t.Errorf("verification gives %+v", v)
		}
	}
}

func (r *testReplica) requireOnlyTracksAtFirst() {
	w := r.world
	w.Helper()
	fromMs := r.status().ReportsFromMs
	if fromMs <= beginMs+60_000 || fromMs > w.nowMs-60_000 || r.hasFile(beginMs, shelf.TableFile) {
		w.Fatalf("%s has reports from %d s", r.name, (fromMs-beginMs)/1000)
	}
	r.requireExport(fromMs, endOfTime)
	r.requirePictures(w.nowMs-60_000, w.nowMs-60_000)
	r.requireTrail(beginMs+5000, w.nowMs-20_000)
	all, err := r.exportedBetween(0, endOfTime)
	if w.must(err); all[0].LoggedMs < fromMs-stretchMs {
		w.Errorf("%s exports reports that have expired", r.name)
	}
	w.must(r.mail(w.Context(), 0, endOfTime, func(sector.Logged) error { return nil }))
	for _, timeMs := range []int64{beginMs + 20_000, fromMs} {
		if _, err := r.Cut(w.Context(), timeMs, 0); !errors.Is(err, ErrNotKept) {
			w.Errorf("a picture without its reports gives %v", err)
		}
		_, err = r.Stored(w.Context(), timeMs, 0)
		w.must(err)
	}
	if watch, err := r.WatchAfter(w.Context(), beginMs+20_000); err != nil || watch.TimeMs > beginMs+60_000 {
		w.Errorf("the alerts of that time give %v", err)
	}
	if v := r.Verify(w.Context(), r.Stretches(0, beginMs+100_000), func() {}); len(v.Problems) > 0 || v.Expired == 0 {
		w.Errorf("verification gives %+v", v)
	}
}

func TestTracksOutliveTheirReportsOnlyByTheSettingOfAMajority(t *testing.T) {
	w := newWorld(t, 3)
	w.run(340)
	for i, want := range [][3]bool{{true, true, true}, {false, false, true}} {
		w.replicas[i].config.ReportsFor = time.Minute
		w.age()
		for k, r := range w.replicas {
			if r.hasFile(beginMs, shelf.TableFile) != want[k] {
				t.Errorf("with %d short retentions, %s keeps its oldest reports: %t", i+1, r.name, !want[k])
			}
		}
	}
	r := w.replicas[0]
	r.requireOnlyTracksAtFirst()

	r.restart() // with the long retention again
	w.age()
	if r.repair(); r.whole() != nil || r.status().Repairs > 0 {
		t.Errorf("expired reports count as missing: %+v", r.status())
	}
	r.requireOnlyTracksAtFirst()
}

func TestReportsOutliveTheirTracks(t *testing.T) {
	w := newWorld(t, 1)
	w.set(func(c *Config) { c.TracksFor = time.Minute })
	w.run(320)
	w.age()
	r := w.replicas[0]
	found, err := r.Sightings(t.Context(), trail.Question{MMSI: firstMMSI, FromMs: beginMs, ToMs: w.nowMs})
	if err != nil || found.CompleteFromMs <= beginMs || found.CompleteFromMs != r.status().TracksFromMs || r.hasFile(beginMs, shelf.TracksFile) {
		t.Fatalf("a trail is complete from %d: %v", found.CompleteFromMs, err)
	}
	r.requireTrail(found.CompleteFromMs, w.nowMs-20_000)
	r.requireExport(0, endOfTime)
	r.requirePictures(beginMs, beginMs+30_000)
	r.requireWhole(21)
}

func TestALeapOfTheClocksExpiresNoReports(t *testing.T) {
	w := newWorld(t, 1)
	w.set(func(c *Config) { c.ReportsFor = time.Hour })
	w.run(50)
	w.nowMs += 2 * 86_400_000
	w.run(250)
	w.age()
	if !w.replicas[0].hasFile(beginMs, shelf.TableFile) {
		t.Error("reports were deleted five minutes after they were written")
	}
}

func TestReportsThatACrashHasLeftBesideTheirNewSealAreDeleted(t *testing.T) {
	w := newWorld(t, 1)
	w.set(func(c *Config) { c.ReportsFor = time.Second })
	w.run(240)
	r := w.replicas[0]
	path := r.shelf.Path(beginMs, shelf.TableFile)
	reports, err := os.ReadFile(path)
	w.age()
	w.must(errors.Join(err, os.WriteFile(path, reports, 0o600)))
	w.age()
	if r.hasFile(beginMs, shelf.TableFile) {
		t.Error("they are still there")
	}
}

func TestABackupIsNotMendedAtThePriceOfReportsThatOnlyItHas(t *testing.T) {
	w := newWorld(t, 1)
	w.set(func(c *Config) { c.ReportsFor = time.Second })
	w.run(240)
	r, backup := w.replicas[0], filepath.Join(t.TempDir(), "history")
	_, err := backups.Take(t.Context(), []string{r.dir}, backup, func() {})
	w.must(err)
	w.age()
	kept := shelf.At(filepath.Join(backup, r.id))
	w.flipBit(kept.Path(beginMs, shelf.TracksFile), 0.5)
	_, err = backups.Take(t.Context(), []string{r.dir}, backup, func() {})
	_, lost := os.Stat(kept.Path(beginMs, shelf.TableFile))
	if !errors.Is(err, backups.ErrIncomplete) || lost != nil || r.hasFile(beginMs, shelf.TableFile) {
		t.Errorf("the backup says %v, and of its reports: %v", err, lost)
	}
}

func TestTheForecastAllowsForExpiryAndThinning(t *testing.T) {
	const day, dayMs, gigabyteADay = 24 * time.Hour, 86_400_000, 1_000_000_000 / 5760
	for name, c := range map[string]struct {
		Config
		written
		freeGB, keptDays, wantDays int64 // 0 for never
	}{
		"25 days to grow and room for 10": {Config{Retention: 30 * day}, written{reports: gigabyteADay}, 10, 5, 10},
		"5 days to grow and room for 10":  {Config{Retention: 30 * day}, written{reports: gigabyteADay}, 10, 25, 0},
		"reports stop growing":            {Config{Retention: 365 * day, ReportsFor: 5 * day}, written{reports: 10 * gigabyteADay, tracks: gigabyteADay}, 100, 0, 50},
		"the first day is hardly thinned": {Config{Retention: 30 * day}, written{checkpoints: 100 * gigabyteADay}, 98, 0, 15},
	} {
		fullAtMs := c.forecast(Disk{FreeBytes: c.freeGB*1e9 + folder.MinFreeBytes, TotalBytes: 1e12}, c.written, 100*dayMs, (100-c.keptDays)*dayMs)
		if days := max(fullAtMs-100*dayMs+dayMs/2, 0) / dayMs; days != c.wantDays {
			t.Errorf("%s: it is full in %d days", name, days)
		}
	}
}
