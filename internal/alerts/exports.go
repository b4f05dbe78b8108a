package alerts

import (
	"coastpic/api"
	"coastpic/internal/alerts/book"
	"coastpic/internal/alerts/calls"
	"coastpic/internal/alerts/conditions"
	"coastpic/internal/alerts/fleet"
)

// The rest of the program knows the watch only by this package. These names are declared, and explained, in those below it.

type (
	// Second is what one step reads, besides a memory.
	Second = fleet.Second
	// Site is a site, and when it last spoke.
	Site = fleet.Site
	// Waters is the way to the furthest vessel that a site has held in each direction.
	Waters = fleet.Waters
	// FarWaters are those in which the sector fuses no tracks.
	FarWaters = fleet.FarWaters
	// Unmerged is one of the two vessels of a merge that has just been undone.
	Unmerged = fleet.Unmerged
	// NotedShip is a sector's word that it shows a note's ship.
	NotedShip = fleet.NotedShip
	// Wake is where a watch was last sure of a vessel that it has lost.
	Wake = fleet.Wake

	// Book is the alerts that have been raised, and what operators have done.
	Book = book.Book
	// OpenAlert says what an alert that has not ended is about now.
	OpenAlert = conditions.OpenAlert

	// Call is a report that asks for help, or one of a scan's calls.
	Call = calls.Call
	// Merged gives the MMSI of each label that an operator has merged.
	Merged = calls.Merged
	// Fold gathers the alerts of each call.
	Fold = calls.Fold
)

const (
	// Now stands for a time after every other, to ask how things stand.
	Now = calls.Now
	// CallLastsMs is how long one of a scan's calls stands.
	CallLastsMs = calls.CallLastsMs
	// RadioM is how far a site is taken to hear a call at least.
	RadioM = calls.RadioM
	// LongestShadowMs is how long a dark vessel may be out of sight, and still be known by its motion.
	LongestShadowMs = fleet.LongestShadowMs
	// PartedForMs is how long a vessel that comes out of an undone merge is known by the labels in the act.
	PartedForMs = fleet.PartedForMs
)

// The bounds on what operators do.
const (
	MostNotes   = book.MostNotes
	MostReports = book.MostReports
	MostRulings = book.MostRulings
	KeptRulings = book.KeptRulings
)

// Check says what is wrong with the form of an operator's act. A step must be given no act that fails.
func Check(act *api.Act) error { return book.Check(act) }

// JoinNotes leaves one note for each track.
func JoinNotes(apart []api.Note) []api.Note { return book.JoinNotes(apart) }

// LastLosses keeps the last sight of each vessel.
func LastLosses(all []api.LostVessel) []api.LostVessel { return fleet.LastLosses(all) }

// IsCall reports whether a report asks for help.
func IsCall(r *api.Report) bool { return calls.IsCall(r) }

// IsAdrift reports whether a report says "not under command".
func IsAdrift(r *api.Report) bool { return calls.IsAdrift(r) }

// ReportedCall is the call of a report that IsCall.
func ReportedCall(scan *api.Scan, r *api.Report) Call { return calls.ReportedCall(scan, r) }

// CallOfFix is that of a report that IsCall, as one of the calls of a scan of some time.
func CallOfFix(r *api.Report, timeMs int64) api.Call { return calls.CallOfFix(r, timeMs) }

// HeardCall is one of the calls of a scan from a site at some place.
func HeardCall(scan *api.Scan, c *api.Call, siteLat, siteLon float64) Call {
	return calls.HeardCall(scan, c, siteLat, siteLon)
}

// NewestCalls returns the last of each label's calls with one status, and all of scans' calls.
func NewestCalls(all []Call) []Call { return calls.NewestCalls(all) }

// Folded returns a list in which each call has one alert. It sorts the given one.
func Folded(all []api.Alert) []api.Alert { return calls.Folded(all) }

// CopiesOf gives, for each of some alerts among others, the ids of the rest that its acknowledgement covers. It sorts the list.
func CopiesOf(ids []string, all []api.Alert) map[string][]string { return calls.CopiesOf(ids, all) }

// RefusedCall is that of a report that IsCall, and that no picture has.
func RefusedCall(scan *api.Scan, r *api.Report) Call { return calls.RefusedCall(scan, r) }
