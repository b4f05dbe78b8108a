package api

// Changes is all that has changed a sector's fusion besides reports and operators: GET /v1/regions/{region}/changes.
type Changes struct {
	FirstSites []Site   `json:"first_sites"`
	Changes    []Change `json:"changes"` // in the log's order
}

// Change is an administrator's act, with the second of effect that it was given. Its form is that of a line in a recording.
type Change struct {
	ReceivedMs int64 `json:"received_ms"`
	Act        Act   `json:"act"`
}
