package conditions

import (
	"cmp"

	"coastpic/api"
	"coastpic/internal/alerts/calls"
)

// OpenAlert says what an alert that has not ended is about now. One without an id has calls that only another sector has raised.
type OpenAlert struct {
	ID       string              `json:"id"`
	Tracks   [2]string           `json:"tracks"`
	Place    string              `json:"place,omitempty"`
	Caller   calls.Caller        `json:"caller,omitzero"`
	FixMs    int64               `json:"fix_ms,omitempty"`
	Calls    calls.StandingCalls `json:"calls,omitempty"`
	CeasedMs ceasings            `json:"ceased_ms,omitzero"`
	AfterMs  int64               `json:"after_ms,omitempty"`

	Cancellations cancellations `json:"cancellations,omitzero"`
}

// Open returns what of a condition outlasts a change of the rules.
func (c *Condition) Open() OpenAlert {
	return OpenAlert{cmp.Or(c.Alert, new(api.Alert)).ID, c.Subject.Tracks, c.Subject.Place, c.Caller, c.FixMs, c.Calls, c.CeasedMs, c.AfterMs, c.Cancellations}
}
