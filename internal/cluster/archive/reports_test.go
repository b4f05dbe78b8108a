package archive

import (
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/table"
	"coastpic/internal/coast"
	"coastpic/internal/known"
	"coastpic/internal/sector"
)

func (r *testReplica) exportedBetween(fromMs, toMs int64) (reports []api.LoggedReport, err error) {
	err = r.Reports(r.world.Context(), table.Selection{FromMs: fromMs, ToMs: toMs, Within: anywhere}, func(report *api.LoggedReport) error {
		reports = append(reports, *report)
		return nil
	})
	return reports, err
}

// runOnTime logs one scan a second, with no repeats and nothing late.
func (w *world) runOnTime(seconds int, eachSecond func()) {
	for range seconds {
		w.append(w.nowMs+100, scan("a", w.nowMs))
		eachSecond()
		w.nowMs += 1000
	}
	w.run(0)
}

// history.md, when every copy of a stretch is damaged: "exports of its times answer 503; the rest work".
func TestOneDamagedSealStopsOnlyTheExportsOfItsOwnTimes(t *testing.T) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.runOnTime(400, func() {})
	w.trim()
	w.flipBit(r.shelf.Path(beginMs, shelf.SealFile), 0) // the first of its hour
	if _, err := r.exportedBetween(w.nowMs-10_000, w.nowMs); err != nil {
		t.Errorf("an export of the last ten seconds, six minutes after that stretch, gives: %v", err)
	}
}

// A site whose clock is a year ahead is refused, but is logged. It must not make every export read every file.
func TestASiteWithAWrongClockDoesNotMakeAnExportReadAllHistory(t *testing.T) {
	const yearMs = 365 * 86_400_000
	checkExportSparesOldFiles(t, 600, 1, func(*rand.Rand) int64 { return yearMs })
}

func TestASiteThatScattersItsTimesDoesNotMakeAnExportReadAllHistory(t *testing.T) {
	checkExportSparesOldFiles(t, 240, 10, scatteredMs)
}

func TestASiteThatFloodsWithScatteredTimesDoesNotMakeAnExportReadAllHistory(t *testing.T) {
	checkExportSparesOldFiles(t, 240, 200, scatteredMs)
}

// scatteredMs is an error of up to a month either way, but not of some minutes.
func scatteredMs(random *rand.Rand) int64 {
	return (300_000 + random.Int64N(30*86_400_000)) * (2*random.Int64N(2) - 1)
}

// checkExportSparesOldFiles has a site send some scans a second whose times are wrong.
func checkExportSparesOldFiles(t *testing.T, seconds, scans int, errorMs func(*rand.Rand) int64) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.runOnTime(seconds, func() {
		for range scans {
			wrong := scan("b", w.nowMs)
			wrong.Scan.TimeMs += errorMs(w.random)
			w.append(w.nowMs+200, wrong)
		}
	})
	w.trim()
	// Each file that is read costs the full coast 90 MB. To see which are, the old ones are emptied.
	var opened, all int
	for startMs := range r.shelf.From(0) {
		if all++; startMs > w.nowMs-120_000 {
			continue
		}
		path := r.shelf.Path(startMs, shelf.TableFile)
		content, err := os.ReadFile(path)
		w.must(errors.Join(err, os.Truncate(path, 0)))
		if _, err := r.exportedBetween(w.nowMs-10_000, w.nowMs); err != nil {
			opened++
		}
		w.must(os.WriteFile(path, content, 0o600))
	}
	if opened > 0 {
		t.Errorf("an export of the last ten seconds reads %d older files of %d", opened, all)
	}
}

// promises.md: "An export holds everything acknowledged before it, as sent, or fails", and a late report is kept.
func TestAnExportDoesNotLeaveOutALateReportInSilence(t *testing.T) {
	w := newWorld(t, 3)
	r := w.replicas[2]
	w.runOnTime(50, func() {})
	r.stop()
	w.runOnTime(70, func() {})
	w.append(w.nowMs, scan("b", beginMs+5000))
	w.runOnTime(200, func() {})
	w.trim()
	r.start()
	r.follow()
	// It has yet to copy what it missed, and for half a second its peers do not answer.
	w.replicas[0].stop()
	w.replicas[1].stop()
	got, err := r.exportedBetween(beginMs+5000, beginMs+5000)
	if err == nil && !slices.ContainsFunc(got, func(l api.LoggedReport) bool { return l.Verdict == api.Late }) {
		t.Errorf("the export succeeds with %d reports of 8, and without the late ones", len(got))
	}
}

// A replica starts again inside its process when it stands down, or loses its place in the log. It is then some seconds behind.
func TestAnExportDoesNotEndEarlyWhenItsReplicaStartsAgain(t *testing.T) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.runOnTime(40, func() {})
	listed := 0
	err := r.Reports(t.Context(), table.Selection{FromMs: 0, ToMs: endOfTime, Within: anywhere}, func(*api.LoggedReport) (err error) {
		if listed++; listed == 1 {
			r.state, r.next, err = r.Recover(t.Context())
			w.must(err)
		}
		return nil
	})
	if err == nil && listed != len(w.logged) {
		t.Errorf("the export succeeds with %d of the %d reports that were acknowledged before it", listed, len(w.logged))
	}
}

func TestAnExportOfADamagedSealsTimesFails(t *testing.T) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.runOnTime(100, func() {})
	w.trim()
	for _, startMs := range []int64{beginMs + 2*stretchMs, beginMs} {
		w.flipBit(r.shelf.Path(startMs, shelf.SealFile), 0)
		if got, err := r.exportedBetween(startMs+5000, startMs+6000); err == nil {
			t.Errorf("it succeeds with %d reports", len(got))
		}
	}
}

func TestReportsOfAnyTimeAreExported(t *testing.T) {
	w := newWorld(t, 1)
	var timesMs []int64
	w.runOnTime(50, func() {
		wrong := scan("b", w.nowMs)
		wrong.Scan.TimeMs += w.random.Int64N(2e12) - 1e12
		w.append(w.nowMs+200, wrong)
		timesMs = append(timesMs, wrong.Scan.TimeMs)
	})
	for _, timeMs := range timesMs {
		w.replicas[0].requireExport(timeMs, timeMs)
	}
}

// The request has passed its barrier in the whole, which then divides.
// dividedOnDisk stops the only replica, and returns a new half of its history that has not recovered.
func (w *world) dividedOnDisk() *Archive {
	r := w.replicas[0]
	r.stop()
	layout := halvedLayout()
	h := Open(Config{Dir: r.dir, Layout: layout, Log: w.log})
	last := h.Sector(0).ownNewest()
	division := coast.Division{From: "s1", To: layout.Heir("s1"), AtMs: last.StartMs + stretchMs}
	w.must(h.Divide(sector.Fork{Division: division, FirstSequence: last.LastSequence + 1}))
	return h.Sector(1)
}

func TestTheNewHalfOfASectorExportsWhatItInheritsBeforeItHasRecovered(t *testing.T) {
	w := newWorld(t, 1)
	w.runOnTime(50, func() {})
	listed, all := 0, table.Selection{ToMs: endOfTime, Within: func(_, _ float64) bool { return true }}
	err := w.dividedOnDisk().Reports(t.Context(), all, func(*api.LoggedReport) error { listed++; return nil })
	if err != nil || listed == 0 {
		t.Errorf("it lists %d reports: %v", listed, err)
	}
}

func TestWhateverFilesAreLostAnExportHasEveryAcceptedReportOrFails(t *testing.T) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.run(200)
	w.trim()
	starts, err := r.shelf.ListFrom(0)
	w.must(err)
	var answered, refused int
	for range 30 {
		kept := map[string][]byte{}
		for range 1 + w.random.IntN(3) {
			path := r.shelf.Path(starts[1+w.random.IntN(len(starts)-5)], []shelf.File{shelf.SealFile, shelf.TableFile}[w.random.IntN(2)])
			if content, err := os.ReadFile(path); err == nil && kept[path] == nil {
				kept[path] = content
				if w.must(os.Truncate(path, int64(w.random.IntN(len(content))))); w.random.IntN(2) == 0 {
					w.must(os.Remove(path))
				}
			}
		}
		for range 6 {
			fromMs := beginMs + w.random.Int64N(190_000)
			wanted := shelf.Times{MinMs: fromMs, MaxMs: fromMs + w.random.Int64N(20_000)}
			lacking := 0
			for _, report := range w.logged {
				if report.Verdict == api.Accepted && wanted.Holds(report.TimeMs) {
					lacking++
				}
			}
			err := r.Reports(t.Context(), table.Selection{FromMs: wanted.MinMs, ToMs: wanted.MaxMs, Within: anywhere}, func(report *api.LoggedReport) error {
				if report.Verdict == api.Accepted {
					lacking--
				}
				return nil
			})
			if err != nil {
				refused++
			} else if answered++; lacking != 0 {
				t.Fatalf("without %v, the export of %+v lacks %d reports", slices.Collect(maps.Keys(kept)), wanted, lacking)
			}
		}
		for path, content := range kept {
			w.must(os.WriteFile(path, content, 0o600))
		}
	}
	if answered == 0 || refused == 0 {
		t.Errorf("%d exports were answered, and %d refused", answered, refused)
	}
}

func TestASiteThatPutsOneTimeIntoEveryStretchDoesNotMakeAnExportReadAllHistory(t *testing.T) {
	known.Bug(t, "H-16")
	const seconds = 240
	aheadMs := int64(1000 * (seconds - 5))
	checkExportSparesOldFiles(t, seconds, 1, func(*rand.Rand) int64 {
		aheadMs -= 1000
		return aheadMs
	})
}
