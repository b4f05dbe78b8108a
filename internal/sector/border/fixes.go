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
