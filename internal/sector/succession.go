package sector

import "strings"

// New rules begin only at a snapshot of the old, so each record is judged and fused under one set of rules. A record announces
// them. While the old rules still run, the change waits for the end of its stretch, where history takes a snapshot in any case.
// If nothing runs, it is made at once. All this depends on stamps alone, so a program that runs neither set can follow it.

const (
	// StretchMs is the span of the log's clock that one file of history holds.
	StretchMs = 15_000
	// ClosingMs into a stretch, its last cut falls due. That is a final.
	ClosingMs = StretchMs - 1000 + finalPhaseMs

	// restartPrefix is before an announcement's rules. It makes the earlier releases stop too.
	restartPrefix = "restart "
)

// LastRoundEndMs returns when the newest final that ends a round was due. That one is always Resumable.
func LastRoundEndMs(clockMs int64) int64 {
	finalMs := lastFinalMs(clockMs)
	for !endsRound(finalMs) && finalMs > 0 {
		finalMs -= 1000
	}
	return CutMs(finalMs, FinalRevision)
}

// Change says when and how announced rules begin.
type Change struct {
	// StretchMs is the start of the only stretch in which it counts, so that a second announcement of one change does nothing.
	StretchMs int64 `json:"stretch_ms"`
	AtOnce    bool  `json:"at_once,omitempty"`
	// StandIn goes with AtOnce, and means that no program is left which can finish the rules before.
	StandIn bool `json:"stand_in,omitempty"`
}

// Announce returns the record that announces some rules.
func Announce(rules string, change Change) Record {
	return Record{Rules: restartPrefix + rules, Change: change}
}

// Announced returns the rules that an announcement names.
func (r Record) Announced() string { return strings.TrimPrefix(r.Rules, restartPrefix) }

// Founds reports whether a record names the rules with which a log begins. Only the first that does so counts.
func (r Record) Founds() bool { return r.Rules != "" && !strings.HasPrefix(r.Rules, restartPrefix) }

// Succession follows the announcements in a log. It must read a stretch from its first record. The rules change once in each at most.
type Succession struct {
	announcement Record // that counts in the open stretch
	clockMs      int64
}

// Read takes the log's next record. If that is the first under new rules, it returns their announcement.
func (s *Succession) Read(stampMs int64, record Record) (announcement Record, changed bool) {
	if stampMs/StretchMs > s.clockMs/StretchMs {
		announcement, changed, s.announcement = s.announcement, s.EndsRules(), Record{}
	}
	s.clockMs = max(s.clockMs, stampMs)
	if !changed && record.Rules != "" && record.Change.StretchMs == s.StretchMs() && s.Takes(record.Change.AtOnce) {
		s.announcement = record
		return record, record.Change.AtOnce
	}
	return announcement, changed
}

// StretchMs is the start of the open stretch.
func (s *Succession) StretchMs() int64 { return s.clockMs - s.clockMs%StretchMs }

// Takes reports whether an announcement of either kind would count now. One for at once overtakes one for later.
func (s *Succession) Takes(atOnce bool) bool {
	if atOnce {
		return !s.announcement.Change.AtOnce && !s.EndsRules()
	}
	return s.announcement.Rules == "" && s.clockMs%StretchMs < ClosingMs
}

// EndsRules reports whether the rules end with the open stretch. That is settled once it has made its last cut. If an outage
// carries the clock past that, the stretch has no snapshot at its end, and the announcement lapses.
func (s *Succession) EndsRules() bool {
	return s.announcement.Rules != "" && !s.announcement.Change.AtOnce && s.clockMs%StretchMs >= ClosingMs
}

// Successor returns the rules that have begun in the open stretch, or that begin after it. It is empty if there are none.
func (s *Succession) Successor() string {
	if s.announcement.Change.AtOnce || s.EndsRules() {
		return s.announcement.Announced()
	}
	return ""
}
