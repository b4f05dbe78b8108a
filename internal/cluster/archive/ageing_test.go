package archive

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/sector"
	"coastpic/internal/trail"
)

// set changes the settings of every replica, now and at each later start.
func (w *world) set(settings func(*Config)) {
	w.settings = settings
	for _, r := range w.replicas {
		settings(&r.config)
	}
}

// age lets the running replicas vote, and do all that is due. It returns the failures of the store.
func (w *world) age() (err error) {
	w.trim()
	w.expire()
	for _, r := range w.replicas {
		if r.Archive == nil {
			continue
		}
		if w.must(r.newShedder().pass(w.Context())); r.config.Store != nil {
			err = errors.Join(err, r.newUploader().pass(w.Context()))
		}
		r.leftovers.dropIdle(0)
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

func noCheckpoint(seal *shelf.Seal) bool { return len(seal.Checkpoints) == 0 }

func (r *testReplica) hasFile(startMs int64, file shelf.File) bool {
	_, err := os.Stat(r.shelf.Path(startMs, file))
	return err == nil
}

func TestThinnedHistoryGivesThePicturesThatWereServed(t *testing.T) {
	w := newWorld(t, 2)
	w.set(func(c *Config) { c.Retention = 30 * stretchMs * time.Millisecond })
	w.run(50)
	w.addSite("c")
	w.run(270)
	w.must(w.age())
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

func TestAPictureOutlastsTheThinningOfTheCheckpointThatItSetOutFrom(t *testing.T) {
	w := newWorld(t, 1)
	w.set(func(c *Config) { c.Retention = 30 * stretchMs * time.Millisecond })
	w.run(260)
	r := w.replicas[0]
	before, err := r.shelf.Seal(beginMs + stretchMs)
	w.must(errors.Join(err, w.age()))
	if from, err := r.resume(t.Context(), before, endOfTime, forPictures); err != nil || from.checkpointCutMs > before.StartMs {
		t.Errorf("it does not go on to the checkpoint before: %v", err)
	}
}

func TestNoCheckpointIsThinnedAfterAnOutageOrALossOrUnderOtherRules(t *testing.T) {
	w := newWorld(t, 1)
	w.run(40)
	w.nowMs += 22_000
	w.run(110)
	r := w.replicas[0]
	w.must(r.shelf.Remove(beginMs + 105_000))
	if spare := r.secondsWith(r.hasSpareCheckpoint); !slices.Equal(spare, []int64{15, 75, 135}) {
		t.Errorf("those of %v would go", spare)
	}
	later := Open(Config{Dir: r.dir, Layout: testLayout, Rules: "later"}).Sector(0)
	if spare := r.secondsWith(later.hasSpareCheckpoint); len(spare) > 0 {
		t.Errorf("a later program would let those of %v go", spare)
	}
}

func TestThinnedHistoryCanBeFetchedAndVerifiedFromItsOldestSecond(t *testing.T) {
	w := newWorld(t, 1)
	w.set(func(c *Config) { c.Retention = 4 * time.Minute })
	r := w.replicas[0]
	w.run(450)
	for range 4 { // wherever in its minute history begins
		w.run(15)
		w.must(w.age())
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
		w.must(w.age())
		for k, r := range w.replicas {
			if r.hasFile(beginMs, shelf.TableFile) != want[k] {
				t.Errorf("with %d short retentions, %s keeps its oldest reports: %t", i+1, r.name, !want[k])
			}
		}
	}
	r := w.replicas[0]
	r.requireOnlyTracksAtFirst()

	r.restart() // with the long retention again
	w.must(w.age())
	if r.repair(); r.whole() != nil || r.status().Repairs > 0 {
		t.Errorf("expired reports count as missing: %+v", r.status())
	}
	r.requireOnlyTracksAtFirst()
}

func TestReportsOutliveTheirTracks(t *testing.T) {
	w := newWorld(t, 1)
	w.set(func(c *Config) { c.TracksFor = time.Minute })
	w.run(320)
	w.must(w.age())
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
	if w.must(w.age()); !w.replicas[0].hasFile(beginMs, shelf.TableFile) {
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
	w.must(errors.Join(err, w.age(), os.WriteFile(path, reports, 0o600)))
	if w.must(w.age()); r.hasFile(beginMs, shelf.TableFile) {
		t.Error("they are still there")
	}
}

func TestTheForecastAllowsForShorterReportsAndForAStore(t *testing.T) {
	status := Status{
		Disk: Disk{FreeBytes: 100e9 + minFreeBytes, TotalBytes: 1e12}, RetentionMs: 365 * dayMs, ReportsForMs: 5 * dayMs, TracksForMs: 365 * dayMs,
		BytesPerDay: 11e9, daily: written{reports: 10e9, tracks: 1e9},
	}
	fullAfterDays := func() int64 { return (max(status.forecast(dayMs, dayMs), dayMs) - dayMs/2) / dayMs }
	if days := fullAfterDays(); days != 50 {
		t.Errorf("with room for the reports and 50 days of tracks, it lasts %d days", days)
	}
	if status.Store, status.LocalForMs = "s3://history", 2*dayMs; fullAfterDays() != 0 {
		t.Error("it fills though a store takes all but two days")
	}
	if status.Sectors = []SectorStatus{{StoreProblem: "it is down"}}; fullAfterDays() != 50 {
		t.Error("it counts on a store that is down")
	}
}
