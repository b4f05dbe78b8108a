package fix

import "sync/atomic"

// Reason is why a sound word about a target gives no report.
type Reason int

// The reasons.
const (
	Aircraft   Reason = iota
	Unreal            // a simulated track, or a virtual aid
	NoPosition        // the transponder has none
	Unmeasured        // the sender only repeats a broadcast, or reckons on from a fix that is too old
	Superseded        // a copy, or a fix that is older or coarser than the one in use
	Plot              // an echo that the radar has made no track of
	NoVessel          // the radar says that it is a bird, or a vehicle on land
	Unreadable        // a table's cell that its row can do without
	reasons
)

// Omissions counts what is passed over, by reason. Any goroutine may read it.
type Omissions [reasons]atomic.Int64

// Omit counts one.
func (o *Omissions) Omit(why Reason) { o[why].Add(1) }

// Omitted returns the counts, for a [Reader] that embeds them.
func (o *Omissions) Omitted() *Omissions { return o }
