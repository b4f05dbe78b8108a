package ivef

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"
)

type object struct {
	TrackData  *trackData
	VesselData []vesselData
	TaggedItem []taggedItem
}

// The values of TrackStatus, and those of a vessel's SourceType that we tell apart.
const (
	updated, coasted, dropped = 1, 2, 3
	unknownType, transponder  = 0, 1
	fused                     = 4
)

// The highest values of NavStatus. The lower ones are those of AIS. A beacon under test gives the last.
const inDistress, activeBeacon, undefined = 13, 14, 15

type trackData struct {
	COG         *decimal `xml:",attr,omitempty"`
	EstAccSOG   decimal  `xml:",attr,omitempty"`
	EstAccCOG   decimal  `xml:",attr,omitempty"`
	ID          string   `xml:"Id,attr"`
	Length      decimal  `xml:",attr,omitempty"`
	Heading     *decimal `xml:",attr,omitempty"`
	SOG         *decimal `xml:",attr,omitempty"` // m/s
	SourceName  string   `xml:",attr"`
	UpdateTime  string   `xml:",attr"`
	TrackStatus int      `xml:",attr"`
	Width       decimal  `xml:",attr,omitempty"`
	Pos         []position
	NavStatus   []navStatus
}

type position struct {
	EstAccLat  decimal  `xml:",attr,omitempty"` // one sigma, in metres
	EstAccLong decimal  `xml:",attr,omitempty"`
	Lat        *decimal `xml:",attr,omitempty"`
	Long       *decimal `xml:",attr,omitempty"`
}

type navStatus struct {
	Value uint8 `xml:",attr"`
}

type vesselData struct {
	ID           string `xml:"Id,attr"`
	SourceName   string `xml:",attr"`
	SourceType   int    `xml:",attr"`
	UpdateTime   string `xml:",attr"`
	Construction *construction
	Identifier   *identifier
}

type construction struct {
	Length decimal `xml:",attr"`
	Width  decimal `xml:",attr"`
}

type identifier struct {
	Callsign string `xml:",attr,omitempty"`
	IMO      serial `xml:",attr,omitempty"`
	Name     string `xml:",attr,omitempty"`
	MMSI     serial `xml:",attr,omitempty"`
}

type taggedItem struct {
	Key   string `xml:",attr"`
	Value string `xml:",attr"`
}

// Our tagged items hold what the format has no field for.
const (
	idKey    = "coastpic.id"
	stateKey = "coastpic.state" // lat, lon, ve, vn and the ten of cov, unrounded
	seenKey  = "coastpic.seen"
	flagsKey = "coastpic.flags"
	// returnedFlag is among the flags of a track that may hold its reader's own reports.
	returnedFlag = "returned"
	// ownCallFlag says that such a track's call for help did not come from its reader.
	ownCallFlag = "own-call"
	// onlyCallFlag says that all else about it did.
	onlyCallFlag = "only-call"
)

func (o *object) tagged(key string) string {
	if i := slices.IndexFunc(o.TaggedItem, func(item taggedItem) bool { return item.Key == key }); i >= 0 {
		return o.TaggedItem[i].Value
	}
	return ""
}

// decimal is a number without an exponent, which the schema does not allow.
type decimal float64

func (d decimal) MarshalText() ([]byte, error) {
	return strconv.AppendFloat(nil, float64(d), 'f', -1, 64), nil
}

// UnmarshalText takes an empty value for unknown, which is not zero.
func (d *decimal) UnmarshalText(text []byte) error {
	x, err := strconv.ParseFloat(cmp.Or(strings.TrimSpace(string(text)), "NaN"), 64)
	*d = decimal(x)
	return err
}

// serial is a number that a crew has typed in. A bad one is left out, and its vessel is not.
type serial uint32

func (s *serial) UnmarshalText(text []byte) error {
	if n, err := strconv.ParseUint(strings.TrimSpace(strings.TrimPrefix(string(text), "IMO")), 10, 32); err == nil {
		*s = serial(n)
	}
	return nil
}

func (d *decimal) orNaN() float64 {
	if d == nil {
		return math.NaN()
	}
	return float64(*d)
}
