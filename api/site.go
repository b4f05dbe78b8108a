package api

// SiteAudit is what one sector has learned about one site from the reports alone.
type SiteAudit struct {
	Site    string `json:"site"`
	Suspect bool   `json:"suspect"`
	Reason  string `json:"reason"` // in words; empty unless something is wrong
	// Hung means that its scans come, but bring no news. Its waters are as unwatched as a silent site's.
	Hung bool `json:"hung,omitempty"`
	// Evidence is how many recent comparisons with other sites these figures rest on. Where
	// sectors differ about a site, believe the one with the most.
	Evidence         float64  `json:"evidence"`
	Inflation        float64  `json:"inflation"`
	BearingOffsetDeg float64  `json:"bearing_offset_deg"`
	RangeOffsetM     float64  `json:"range_offset_m"`
	ClockOffsetMs    float64  `json:"clock_offset_ms"`
	SharesWith       []string `json:"shares_with"` // sites that appear to have inputs in common with it
}
