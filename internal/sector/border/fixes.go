package border

import "coastpic/internal/remote"

// FixRequest asks another sector for the fixes whose mail was given up. It is repeated until its page has come.
type FixRequest struct {
	Of string `json:"of"` // the sector that is asked
	// Its mail after AfterMs is wanted. ThroughMs is the end of the newest gap, so that no earlier page passes for the answer.
	AfterMs   int64  `json:"after_ms"`
	ThroughMs int64  `json:"through_ms"`
	From      uint32 `json:"from,omitempty"` // where the page begins
}

// FixPage answers a request.
type FixPage struct {
	To      string      `json:"to"`
	Request FixRequest  `json:"request"`
	Page    remote.Page `json:"page"`
}

// HasTitle reports whether the register has a title to an id, and whether that is a sector's own at some second.
func (r Register) HasTitle(side *Side, timeMs int64, id string) (own, titled bool) {
	entry, titled := r.Titles[id]
	return titled && side.has(entry.regionAt(timeMs)), titled
}

// ListedMs is the second of the newest listings that are due by the register's final.
func (r Register) ListedMs() int64 {
	return (r.TimeMs - NoticeDueAfterMs) / ListedEveryMs * ListedEveryMs
}
