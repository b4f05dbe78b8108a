package calls

import (
	"slices"

	"coastpic/api"
)

// Neither dates nor arrivals show whether a call came before a cancellation or after it: clocks and links may both be slow.
// So nothing is put in order. A cancellation cancels nothing. It raises the alert anew, and so does each message while it stands.

// heardTogetherMs is how far apart two sound sites may date one transmission.
const heardTogetherMs = 2000

// Transmission is a message as one site dated it.
type Transmission struct {
	Site   string `json:"site"`
	TimeMs int64  `json:"time_ms"`
}

// Transmission returns which site heard the call, and when.
func (c Call) Transmission() Transmission { return Transmission{c.Site, c.TimeMs} }

// Is reports whether two are one: of one time, or heard by different sites at about one time.
func (t Transmission) Is(other Transmission) bool {
	apartMs := max(t.TimeMs-other.TimeMs, other.TimeMs-t.TimeMs)
	return apartMs == 0 || t.Site != other.Site && apartMs <= heardTogetherMs
}

// IsCancellation reports whether the call takes an earlier one back.
func (s StandingCall) IsCancellation() bool { return s.Kind == api.CancelCall }

// AreCancelled reports whether one of the calls is a cancellation.
func (all StandingCalls) AreCancelled() bool {
	return slices.ContainsFunc(all, StandingCall.IsCancellation)
}
