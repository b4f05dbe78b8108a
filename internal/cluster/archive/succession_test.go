package archive

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"maps"
	"os"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// changeLayout gives the replicas that start from now on other rules.
func (w *world) changeLayout() {
	changed := w.layout.Coast
	changed.Bounds.North++
	w.layout = coast.NewLayout(changed)
}

func (w *world) upgradeAtOnce(replicas ...*testReplica) {
	w.Helper()
	for _, r := range w.replicas {
		r.stop()
	}
	w.changeLayout()
	for _, r := range replicas {
		r.unwritten = false
		r.start()
	}
	w.restartUnder(w.layout)
}

// requireAllKept holds a replica's history against all that any rules have served.
func (r *testReplica) requireAllKept() {
	w := r.world
	w.Helper()
	r.awaitVerdicts()
	r.requireExport(0, endOfTime)
	maps.DeleteFunc(w.served, func(_ revisionOf, cut *sector.Cut) bool { return cut.PassedOver() })
	r.requireStored(beginMs, w.nowMs)
	offline := Open(Config{Dir: r.dir, Layout: w.layout}).Sector(0) // as the command does
	if v := offline.Verify(w.Context(), offline.Stretches(0, endOfTime), func() {}); len(v.Problems) > 0 || v.Pictures == 0 {
		w.Errorf("verification gives %+v", v)
	}
}

func TestTracksAndVerdictsOutlastAKillAndAnUpgradeWhileHistoryIsMinutesBehind(t *testing.T) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.run(20)
	r.stop()
	r.unwritten = true
	r.start()
	w.addSite("c")
	w.run(400)
	w.upgradeAtOnce(r)
	w.run(40)
	r.requireAllKept()
}

func TestUnsealedRecordsKeepTheirVerdictsThoughNewRulesWouldJudgeOtherwise(t *testing.T) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.run(55)
	r.stop()
	changed := w.layout.Coast
	changed.Sites = changed.Sites[:1]
	w.layout = coast.NewLayout(changed)
	untilMs := w.nowMs - 1
	w.upgradeAtOnce(r)
	w.run(20)
	r.awaitVerdicts()
	r.requireExport(0, untilMs)
}

func TestTracksThatOnlyTheLastOldReplicaShowedOutlastItsLoss(t *testing.T) {
	w := newWorld(t, 3)
	w.run(20)
	w.replicas[0].stop()
	w.replicas[1].stop()
	w.run(33)
	w.upgradeAtOnce(w.replicas[:2]...)
	w.run(40)
	w.replicas[0].requireAllKept()
	w.replicas[1].requireAllKept()
}

func TestAnUpgradeInALogsFirstStretchLosesNothing(t *testing.T) {
	w := newWorld(t, 1)
	w.run(13)
	r := w.replicas[0]
	r.stop()
	w.changeLayout()
	r.start()
	r.opening.inForce = sector.Rules(testLayout) // a replica reads that in the log
	w.restartUnder(w.layout)
	w.run(40)
	r.requireAllKept()
}

// The second rules are killed before they have closed the stretch that they share with the first.
func TestTwoUpgradesInARowLoseNothing(t *testing.T) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.run(35)
	w.upgradeAtOnce(r)
	w.run(7)
	w.nowMs += 4000
	w.upgradeAtOnce(r)
	w.run(40)
	r.requireAllKept()
}

func TestARestartJustAfterAnUpgradeGoesOnTheSame(t *testing.T) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.run(35)
	w.upgradeAtOnce(r)
	for range 2 { // the stretch that the two rules share closes in an outage, and so without a snapshot at its end
		w.run(3)
		r.stop()
		w.nowMs += 8000
		r.start()
	}
	w.run(40)
	r.requireAllKept()
}

func TestRulesThatStillRunEndWithTheirStretch(t *testing.T) {
	for name, killed := range map[string]bool{"their replica closes it": false, "their replica is killed": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 3)
			old, upgraded := w.replicas[2], w.replicas[:2]
			w.run(35)
			w.changeLayout()
			for _, r := range upgraded {
				r.stop()
				r.start()
			}
			w.append(w.nowMs-100, sector.Announce(sector.Rules(w.layout), sector.Change{StretchMs: stretchOf(w.nowMs)}))
			w.run(10)
			w.log.append(w.nowMs, sector.Record{})
			if killed {
				old.stop()
			} else {
				w.kept.Clear()
				w.must(old.End(t.Context(), old.next, w.nowMs))
				old.state = nil
			}
			w.begin(old.next, upgraded...)
			w.run(40)
			upgraded[0].requireAllKept()
		})
	}
}

func TestNewRulesBeginFromWhatTheOldProgramFiledAndNotFromTheLog(t *testing.T) {
	w := newWorld(t, 3)
	old, upgraded := w.replicas[2], w.replicas[:2]
	w.run(35)
	w.changeLayout()
	for _, r := range upgraded {
		r.stop()
		r.start()
	}
	w.append(w.nowMs-100, sector.Announce(sector.Rules(w.layout), sector.Change{StretchMs: stretchOf(w.nowMs)}))
	w.run(10)

	// A field that only the new program can read is imitated by adding it to the log, once the old one has read that.
	fuller := scan("b", w.nowMs-700)
	fuller.Scan.Tracks[0].Status = api.Some(uint8(14))
	w.log.mutex.Lock()
	w.log.entries[len(w.log.entries)-1].Data = fuller.Append(nil)
	w.log.mutex.Unlock()

	w.log.append(w.nowMs, sector.Record{})
	w.must(old.End(t.Context(), old.next, w.nowMs))
	old.state = nil
	w.begin(old.next, upgraded...)
	w.run(40)
	upgraded[0].requireAllKept()
}

func TestAnUpgradeThatCouldLoseSomethingIsRefused(t *testing.T) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.run(50)
	r.stop()
	w.kept.Clear()
	w.changeLayout()
	r.start()
	inForce, _ := r.Resumed()
	if _, err := r.CanFollow(t.Context(), inForce, false); err == nil {
		t.Error("it would go on without the program of the rules in force")
	}
	w.log.nowMs = w.nowMs
	if _, err := r.CanFollow(t.Context(), inForce, true); err != nil {
		t.Errorf("while another node runs that program: %v", err)
	}
	w.log.nowMs += 60_000
	if _, err := r.CanFollow(t.Context(), inForce, true); err == nil {
		t.Error("it would stop the sector until history has made up a minute")
	}
}

func TestTheNewRulesFirstPicturesAreRecomputedBeforeTheirStretchHasClosed(t *testing.T) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.run(35)
	w.upgradeAtOnce(r)
	changeMs := w.nowMs
	w.run(5)
	for timeMs, revision := range map[int64]int{changeMs: 0, changeMs - 10_000: sector.FinalRevision} {
		cut, err := r.Cut(t.Context(), timeMs, revision)
		w.must(err)
		w.requireServed(cut)
	}
}

// unable is the kept programs, of which one cannot read its records.
type unable struct {
	Kept
	rules string
}

func (u unable) Run(ctx context.Context, rules string, input io.Reader) error {
	if rules == u.rules {
		return errors.New("the record is of an unknown kind")
	}
	return u.Kept.Run(ctx, rules, input)
}

func init() { passOverAfter = 0 }

// H-1000: an older release announced its rules, could not begin, and was then awaited for ever.
func TestRulesWhoseProgramCannotBeginArePassedOver(t *testing.T) {
	for name, kept := range map[string]bool{"it fails": true, "it was never kept": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			r, older := w.replicas[0], "an older release"
			w.run(57)
			r.stop()
			announce := func(rules string) uint64 {
				w.log.append(w.nowMs, sector.Record{})
				w.log.append(w.nowMs, sector.Announce(rules, sector.Change{StretchMs: stretchOf(w.nowMs), AtOnce: true}))
				_, last, _ := w.log.Span("")
				return last
			}
			announce(older)
			if w.nowMs += 20_000; kept {
				w.kept.Store(older, w.layout)
			}
			w.settings = func(c *Config) { c.Kept = unable{c.Kept, older} }
			r.start()
			if standIn, err := r.CanFollow(t.Context(), older, false); standIn || err != nil {
				t.Fatalf("the rules cannot be announced again: %t, %v", standIn, err)
			}
			w.begin(announce(sector.Rules(w.layout)), r)
			w.run(40)
			r.awaitVerdicts()
			r.requireExport(0, endOfTime)
			r.requireStored(beginMs, beginMs+46_000) // the finals of the outage were served to nobody
			r.requireStored(w.nowMs-30_000, w.nowMs)
		})
	}
}

// H-1012: the log has the announcement, and nothing that names the rules before it.
func TestHistoryThatIsLostJustAfterAnUpgradeDoesNotStopTheSector(t *testing.T) {
	w := newWorld(t, 1)
	r := w.replicas[0]
	w.run(80)
	if w.trim() == 1 {
		t.Fatal("the log still names its first rules")
	}
	w.upgradeAtOnce(r)
	_, announced, _ := w.log.Span("")
	r.stop()
	w.must(os.RemoveAll(r.dir))
	r.Archive = Open(Config{Dir: r.dir, Kept: &w.kept, Layout: w.layout, Log: w.log, Logger: slog.New(slog.DiscardHandler)}).Sector(0)
	w.must(r.finishAfter(t.Context(), nil, announced))
	if b := r.remainsAfter(t.Context(), nil); b.Rules != r.rules {
		t.Errorf("the rules that begin are %q", b.Rules)
	}
}
