package ais

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"coastpic/api"
	"coastpic/internal/formats/fix"
	"coastpic/internal/formats/nmea"
)

// synonyms gives our name for each column that archives call otherwise. Headings are compared by their letters alone, in lower case.
var synonyms = map[string]string{
	"basedatetime": "time", "datetime": "time", "timestamp": "time", "timeutc": "time", "positiontime": "time", "imonumber": "imo",
	"latitude": "lat", "latitudedegrees": "lat", "longitude": "lon", "longitudedegrees": "lon", "long": "lon",
	"sogknots": "sog", "cogdegrees": "cog", "trueheading": "heading", "navstatus": "status",
	"navigationalstatus": "status", "navigationstatus": "status", "speed": "sog", "speedoverground": "sog", "course": "cog", "courseoverground": "cog",
	"vesselname": "name", "shipname": "name", "vesseltype": "shiptype", "width": "beam", "draft": "draught", "transceiverclass": "transceiver",
}

// table reads the rows of an archive of decoded AIS, such as NOAA's.
type table struct {
	separator rune
	columns   []string
	unit      speedUnit
}

// readHeader returns nil for a line that has no heading MMSI.
func readHeader(line string) (*table, error) {
	if line = strings.ToLower(line); !strings.Contains(line, "mmsi") {
		return nil, nil
	}
	t := &table{separator: slices.MaxFunc([]rune(",;\t|"), func(a, b rune) int {
		return strings.Count(line, string(a)) - strings.Count(line, string(b))
	})}
	headings, _ := t.split(line) // what cannot be split is no header
	for _, heading := range headings {
		name := lettersOf(heading)
		t.columns = append(t.columns, cmp.Or(synonyms[name], name))
	}
	if i := slices.Index(t.columns, "sog"); i >= 0 {
		t.unit = unitOf(headings[i])
	}
	if !slices.Contains(t.columns, "mmsi") || slices.ContainsFunc(headings, isMMSI) { // a vessel may have that name
		return nil, nil
	}
	for _, needed := range []string{"time", "lat", "lon"} {
		if !slices.Contains(t.columns, needed) {
			return nil, fmt.Errorf("the table has no column %q", needed)
		}
	}
	return t, nil
}

// unitOf goes by the heading of the column of speeds.
func unitOf(heading string) speedUnit {
	switch lettersOf(heading) {
	case "sogknots":
		return inKnots
	case "speed":
		return unstatedUnit
	}
	return likelyKnots
}

func isMMSI(text string) bool {
	_, err := strconv.ParseUint(text, 10, 30)
	return err == nil
}

func (t *table) split(line string) ([]string, error) {
	reader := csv.NewReader(strings.NewReader(line))
	reader.Comma, reader.LazyQuotes, reader.TrimLeadingSpace = t.separator, true, t.separator != '\t'
	return reader.Read()
}

// row is one vessel at one time.
type row struct {
	number      uint32
	timeMs      int64
	at          position
	particulars api.Particulars
}

func (r *row) hasPosition() bool { return true }

func (r *row) position() (position, bool) { return r.at, r.at.known() }

func (r *row) describe(known *api.Particulars) { *known = cmp.Or(r.particulars, *known) }

// read returns nil for a row that is blank or wrong.
func (t *table) read(line string) (*row, error) {
	values, err := t.split(line)
	if err != nil || strings.TrimSpace(strings.Join(values, "")) == "" {
		return nil, err
	}
	if extra := values[min(len(values), len(t.columns)):]; strings.TrimSpace(strings.Join(extra, "")) != "" {
		return nil, fmt.Errorf("the row has %d values, and the header %d", len(values), len(t.columns))
	}
	c := &cells{table: t, values: values}
	r := &row{number: uint32(c.required("mmsi", 1, 999_999_999)), timeMs: fix.ParseTimeMs(c.text("time"))}
	if r.timeMs == 0 {
		return nil, fmt.Errorf("the time is %q: write it with the year first, as 2027-01-31 12:00:00", c.text("time"))
	}
	r.at = position{
		lat: c.required("lat", -90, 91), lon: c.required("lon", -180, 181), second: uint32(r.timeMs / 1000 % 60),
		speed: c.below("sog", 102.3) * nmea.MetresPerSecondPerKnot, course: c.course(), heading: c.below("heading", 360),
		classB: c.text("transceiver") == "B", beacon: isBeacon(r.number), aid: isAid(r.number), thinned: true,
	}
	if strings.ContainsAny(c.text("sog"), ".,") { // tenths are whole
		t.unit = inKnots
	}
	r.at.status, r.at.unit = c.status(), t.unit
	stated := func(column string, limit float64) float64 {
		if lettersOf(c.text(column)) != "" { // such as a ship's type in words, which is no reason to lose the ship
			return 0
		}
		if value := c.below(column, limit); !math.IsNaN(value) {
			return value
		}
		return 0
	}
	r.particulars = api.Particulars{
		Name: c.text("name"), CallSign: c.text("callsign"), ShipType: uint32(stated("shiptype", 256)),
		LengthM: uint32(stated("length", 1023)), BeamM: uint32(stated("beam", 127)), DraughtM: stated("draught", 25.6),
		IMO: uint32(stated("imo", 10_000_000)),
	}
	if c.err != nil {
		return nil, c.err
	}
	return r, nil
}

// cells reads a row's values, and keeps the first thing that was wrong with them.
type cells struct {
	*table
	values []string
	err    error
}

func (c *cells) text(column string) string {
	if i := slices.Index(c.columns, column); i >= 0 && i < len(c.values) {
		return strings.ToValidUTF8(strings.TrimSpace(c.values[i]), "?")
	}
	return ""
}

// number is NaN for an empty cell.
func (c *cells) number(column string) float64 {
	text := cmp.Or(c.text(column), "NaN")
	value, err := strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64)
	if err != nil {
		c.err = cmp.Or(c.err, fmt.Errorf("%s is %q, not a number", column, text))
	}
	return value
}

func (c *cells) required(column string, least, most float64) float64 {
	value := c.number(column)
	if !(value >= least && value <= most) {
		c.err = cmp.Or(c.err, fmt.Errorf("%s is %q, not a number from %.0f to %.0f", column, c.text(column), least, most))
		return 0
	}
	return value
}

// course allows for NOAA's older files, which read its twelve bits as a signed number.
func (c *cells) course() float64 {
	const wrap = 409.6
	if course := math.Round(10*(c.number("cog")+wrap)) / 10; course >= wrap/2 && course < 360 {
		return course
	}
	return c.below("cog", 360)
}

// statusWords are the navigational statuses as archives spell them, by their letters alone.
var statusWords = map[string]uint8{
	"underwayusingengine": 0, "atanchor": 1, "notundercommand": 2, "restrictedmaneuverability": 3, "restrictedmanoeuvrability": 3,
	"constrainedbyherdraught": 4, "moored": 5, "aground": agroundStatus, "engagedinfishing": 7, "underwaysailing": 8,
	"aissart": activeStatus, "aissartactive": activeStatus, "undefined": undefinedStatus, "notdefined": undefinedStatus, "unknownvalue": undefinedStatus,
}

// status is a number or words. Words that are not known leave the vessel without one.
func (c *cells) status() (status api.Optional[uint8]) {
	if words := lettersOf(c.text("status")); words != "" {
		status.Value, status.Given = statusWords[words]
	} else if number := c.below("status", 16); !math.IsNaN(number) {
		status = api.Some(uint8(number))
	}
	return status
}

func lettersOf(text string) string {
	return strings.Join(strings.FieldsFunc(strings.ToLower(text), func(r rune) bool { return !unicode.IsLetter(r) }), "")
}

// below reads a number for which limit and above mean "not available". NOAA's older files write those as negative.
func (c *cells) below(column string, limit float64) float64 {
	if value := c.number(column); value >= 0 && value < limit {
		return value
	}
	return math.NaN()
}
