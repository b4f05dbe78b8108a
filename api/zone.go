package api

// Zone is an area with its own rules for alerts. With only an id and a polygon, any vessel that
// enters it raises one.
type Zone struct {
	ID      string       `json:"id"`
	Name    string       `json:"name,omitempty"`
	Polygon [][2]float64 `json:"polygon"` // corners, as [lon, lat]

	Entry      Entry    `json:"entry,omitempty"`
	ExemptMMSI []uint32 `json:"exempt_mmsi,omitempty"` // vessels that may enter, and to which no rule applies

	// MostKnots and LongestStayS are limits inside, unless they are zero. To cross the Line, which is [lon, lat] too, raises an alert.
	MostKnots    float64      `json:"most_knots,omitempty"`
	LongestStayS int64        `json:"longest_stay_s,omitempty"`
	Line         [][2]float64 `json:"line,omitempty"`

	// Mute lists the kinds of alert that are not raised inside. Distress cannot be muted.
	Mute []AlertKind `json:"mute,omitempty"`
	// CollisionM is the gap between hulls that counts as a collision inside, and CollisionS is how far
	// to look ahead for one. Zero leaves the default.
	CollisionM float64 `json:"collision_m,omitempty"`
	CollisionS float64 `json:"collision_s,omitempty"`

	Drawn *Signature `json:"drawn,omitempty"` // set by the sector; none for a zone of the coast file
}

// Entry says which vessels raise an alert by entering a zone. Empty means EntryAny.
type Entry string

// The settings for entry.
const (
	EntryAny  Entry = "any"
	EntryDark Entry = "dark" // only those that do not broadcast
	EntryNone Entry = "none" // the zone only sets limits
)

// ZoneRule is what an alert about a zone was raised for. Empty means an entry.
type ZoneRule string

// The rules.
const (
	RuleSpeed ZoneRule = "speed"
	RuleStay  ZoneRule = "stay"
	RuleLine  ZoneRule = "line"
)
