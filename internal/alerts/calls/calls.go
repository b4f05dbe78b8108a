package calls

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"coastpic/api"
	"coastpic/internal/alerts/plane"
)

// Caller is who calls for help, and from where. Only a report has a label, and some callers have no MMSI.
type Caller struct {
	MMSI  uint32  `json:"mmsi,omitempty"`
	Site  string  `json:"site,omitempty"`
	Label string  `json:"label,omitempty"`
	Lat   float64 `json:"lat"`
	Lon   float64 `json:"lon"`
	// Unlocated means that it gave no position, so that this one is the site's.
	Unlocated bool `json:"unlocated,omitempty"`
}

// Call is a report that asks for help, or one of a scan's calls.
type Call struct {
	Caller
	TimeMs int64 `json:"time_ms"` // when the site heard it
	// A report has these.
	Status   api.Optional[uint8] `json:"status,omitzero"`
	UnderWay bool                `json:"under_way,omitempty"`
	// One of a scan's calls has these.
	Kind          string `json:"kind,omitempty"`
	Text          string `json:"text,omitempty"`
	PositionAgeMs int64  `json:"position_age_ms,omitempty"`
	// Mailed means that another sector accepted it, and raises it.
	Mailed bool `json:"mailed,omitempty"`
	// Quarantined means that its site is. It then flags no track, and no other sector is told of it.
	Quarantined bool `json:"quarantined,omitempty"`
}

// beacons names the devices whose MMSIs begin with these digits (ITU-R M.585).
var beacons = map[uint32]string{
	970: "A search and rescue transmitter (AIS-SART)",
	972: "A man overboard beacon",
	974: "An emergency beacon (EPIRB)",
}

func isBeacon(mmsi uint32) bool { return api.IsBeacon(mmsi) }

// IsCall reports whether a report asks for help.
func IsCall(r *api.Report) bool { return AsksForHelp(r.MMSI, r.Status) }

// IsAdrift reports whether a report says "not under command". The watch reads those too, so that it knows whose word each is.
func IsAdrift(r *api.Report) bool {
	return r.Status == api.Some[uint8](plane.StatusNotUnderCommand) && !isBeacon(r.MMSI)
}

// AsksForHelp reports whether an MMSI and a status amount to a call for help.
func AsksForHelp(mmsi uint32, status api.Optional[uint8]) bool { return api.AsksForHelp(mmsi, status) }

// Merged gives the MMSI of each label that an operator has merged. A merged track shows only one, and any of them may call.
type Merged map[api.ReportID]uint32 // the keys have no time

// MMSIOf returns that of one of a track's sources, or 0.
func (m Merged) MMSIOf(source api.Source) uint32 {
	return m[api.ReportID{Site: source.Site, Label: source.Label}]
}

// ReportedCall is the call of a report that IsCall.
func ReportedCall(scan *api.Scan, r *api.Report) Call {
	caller := Caller{MMSI: r.MMSI, Site: scan.Site, Label: r.Label, Lat: r.Lat, Lon: r.Lon}
	return Call{Caller: caller, TimeMs: scan.TimeMs, Status: r.Status, UnderWay: plane.IsUnderWay(&r.State)}
}

// CallOfFix is that of a report that IsCall, as one of the calls of a scan of some time. A late fix says how old its position is.
func CallOfFix(r *api.Report, timeMs int64) api.Call {
	return r.AsCall(timeMs - cmp.Or(r.FixMs, timeMs))
}

// RefusedCall is that of a report that IsCall, and that no picture has. A caller without an MMSI is known by its label, as in its other reports.
// So is a beacon without a status, which may be under test: see IsBareBeacon.
func RefusedCall(scan *api.Scan, r *api.Report) Call {
	call := HeardCall(scan, new(CallOfFix(r, scan.TimeMs)), r.Lat, r.Lon)
	if call.UnderWay = plane.IsUnderWay(&r.State); r.MMSI == 0 || !r.Status.Given {
		call.Label = strings.Clone(r.Label)
	}
	return call
}

// IsBareBeacon reports whether a call is of a report, accepted or not, that has a beacon's MMSI and no status.
func (c Call) IsBareBeacon() bool { return c.Label != "" && isBeacon(c.MMSI) && !c.Status.Given }

// HeardCall is one of the calls of a scan from a site at some place. A kind that is not known is taken for text.
func HeardCall(scan *api.Scan, c *api.Call, siteLat, siteLon float64) Call {
	call := Call{TimeMs: cmp.Or(c.HeardMs, scan.TimeMs), Kind: api.TextCall, Text: strings.Clone(c.Text)}
	call.Caller = Caller{MMSI: c.MMSI, Site: strings.Clone(scan.Site), Lat: c.Lat.Value, Lon: c.Lon.Value}
	if c.Kind == api.BeaconCall || c.Kind == api.DSCCall || c.Kind == api.CancelCall || c.Kind == api.SafetyText || c.IsStatus() {
		call.Kind = strings.Clone(c.Kind)
	}
	if c.Located() {
		call.PositionAgeMs = c.PositionAgeMs
	} else {
		call.Lat, call.Lon, call.Unlocated = siteLat, siteLon, true
	}
	return call
}

// IsMessage tells somebody's act, or a beacon's signal, from a status. A status may come in a report, or as one of a scan's calls.
func (c Call) IsMessage() bool {
	return c.Kind != "" && c.Kind != api.AgroundCall && c.Kind != api.AdriftCall
}

// FixedMs is when a call's position was true.
func (c Call) FixedMs() int64 { return c.TimeMs - c.PositionAgeMs }

// At returns where the caller is.
func (c Caller) At() plane.Point { return plane.Point{Lat: c.Lat, Lon: c.Lon} }

// Voice is a caller, wherever it is.
func (c Caller) Voice() Caller { return Caller{MMSI: c.MMSI, Site: c.Site, Label: c.Label} }

// NewestCalls returns the last of each label's calls with one status, which raises all that the rest would. It keeps all of scans' calls.
func NewestCalls(calls []Call) (newest []Call) {
	places := make(map[Call]int, len(calls))
	for _, call := range calls {
		alike := call
		if call.Kind == "" {
			alike = Call{Caller: call.Voice(), Status: call.Status}
		}
		if place, known := places[alike]; known {
			newest[place] = call
		} else {
			places[alike], newest = len(newest), append(newest, call)
		}
	}
	return newest
}

// ImpliedKind is as in api.Caller.
func (c Call) ImpliedKind() string {
	switch {
	case isBeacon(c.MMSI) && c.Kind != api.CancelCall:
		return api.BeaconCall
	case c.Kind != "":
		return c.Kind
	case c.Status == api.Some[uint8](plane.StatusAground):
		return api.AgroundCall
	case c.Status == api.Some[uint8](plane.StatusNotUnderCommand):
		return api.AdriftCall
	}
	return api.BeaconCall
}

// KindsOfCall are from the mildest. A status is set once and left, where a message is somebody's act.
var KindsOfCall = [...]string{api.CancelCall, api.AdriftCall, api.AgroundCall, api.BeaconCall, api.TextCall, api.DSCCall}

// Gravity orders the kinds of call that have one rank.
func Gravity(kind string) int { return slices.Index(KindsOfCall[:], kind) }

// Now stands for a time after every other, to ask how things stand.
const Now = math.MaxInt64

// IsSignal tells a message or a beacon from a ship's status, which only some sectors know, and which no message passes for a repeat of.
func (c Call) IsSignal() bool { return c.Kind != "" || isBeacon(c.MMSI) }

// FormatMMSI returns an MMSI with all nine digits.
func FormatMMSI(mmsi uint32) string { return fmt.Sprintf("%09d", mmsi) }
