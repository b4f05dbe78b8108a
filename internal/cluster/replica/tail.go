package replica

import (
	"cmp"
	"path/filepath"

	"coastpic/internal/cluster/jotter"
	"coastpic/internal/sector"
)

// A handover on disk is behind the log. Whoever logs it adds two things about the time between: the alerts that its node
// served, and how far the old rules can have read.

// unheardMs is how long a replica may run on after its last word.
const unheardMs = 2 * int64(gossipEvery) / 1e6

func newsIn(dir, id string) *jotter.Jotter[sector.Supplement] {
	return jotter.At[sector.Supplement](filepath.Join(dir, "alerts", id))
}

// noteAlerts comes before a cut's alerts are served. A full disk must not hide them, so it may fail.
func (r *replica) noteAlerts(cut *sector.Cut) {
	if afterMs := max(r.notedMs.Load(), r.keptMs.Load()); cut.TimeMs > afterMs && r.news.Add(cut.SupplementAfter(afterMs)) == nil {
		r.notedMs.Store(cut.TimeMs)
	}
}

// forgetAlerts is for a replica that has miscomputed.
func (r *replica) forgetAlerts() {
	r.notedMs.Store(0)
	if err := r.news.Clear(); err != nil {
		r.logger.Error("could not drop the alerts that it had noted", "error", err)
	}
}

// noteOthersRead takes a time of the log's clock up to which other rules may have read it.
func (r *replica) noteOthersRead(clockMs int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.othersReadMs = max(r.othersReadMs, clockMs)
}

// noteRead takes each record's stamp. A replica would have heard of any other that ran the rules, but only for the records that it
// saw arrive: not for those from before its start, nor for those that it reads late, after a pause or a cut.
func (f *follower) noteRead(stampMs int64) {
	if stampMs <= f.readMs {
		return
	}
	if f.readMs = stampMs; f.state != nil || stampMs < f.beganMs || f.NowMs()-stampMs > forgetAfter.Milliseconds() {
		f.noteOthersRead(stampMs)
	}
}

// stoppedMs returns the clock beyond which the rules in force have not been run, or 0 if they still may be. Each waiting replica
// knows of such a time, since it would have heard of them from its start on. The one that started first knows the earliest.
func (r *replica) stoppedMs() (stoppedMs int64) {
	if r.otherRulesRun() || r.status().Phase != Waiting {
		return 0
	}
	for _, s := range r.Statuses(r.index) {
		if atTheEnd := s.Phase == Waiting && s.LagMs <= r.caughtUpMs(); atTheEnd && s.OthersReadMs != 0 && (stoppedMs == 0 || s.OthersReadMs < stoppedMs) {
			stoppedMs = s.OthersReadMs
		}
	}
	return cmp.Or(stoppedMs, r.beganMs) // if none has read an older record, as after a restore
}

// updatedHandover returns nil if the node has none.
func (r *replica) updatedHandover() []byte {
	packed := r.handover()
	if updated, err := sector.Updated(packed, r.news.Notes(), r.stoppedMs()); err == nil {
		return updated
	}
	return packed
}
