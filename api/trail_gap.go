package api

// TrailGap is a run of seconds, both ends included, for which a trail has no point.
type TrailGap struct {
	FromMs int64    `json:"from_ms"`
	ToMs   int64    `json:"to_ms"`
	Why    GapCause `json:"why"`
}

// GapCause says why a trail has no point for a second.
type GapCause string

// The causes. After the first two, the same request may find more later.
const (
	AwaitingFinal     GapCause = "awaiting_final"     // the answering replica has no final of it yet
	SectorUnavailable GapCause = "sector_unavailable" // some sector did not answer
	NotKept           GapCause = "not_kept"           // its tracks have expired, were lost, or were never stored
	NotShown          GapCause = "not_shown"          // its final lacks the vessel, as outside the cover or in an outage
	Unproven          GapCause = "unproven"           // a log may have lost what it had confirmed of that time, as after a restore
)

// GapsHeader is on an answer in JSON Lines that lacks something of its range, or may. It has a JSON list of TrailGap, in milliseconds.
const GapsHeader = "Coastpic-Gaps"
