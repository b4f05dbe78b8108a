package ais

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"coastpic/api"
	"coastpic/internal/formats/fix"
	"coastpic/internal/formats/nmea"
)

// table reads the rows of an archive of decoded AIS, such as NOAA's.
type table struct {
	separator rune
	headings  []string
	columns   map[string]column // by our names
	unit      speedUnit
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
	placed      bool // or else it only describes its vessel
	ashore      bool // it is a base station's
	unreadable  int  // of the cells that are not needed
	particulars api.Particulars
}

func (r *row) hasPosition() bool { return r.placed }

func (r *row) position() (position, bool) { return r.at, r.placed && r.at.known() }

func (r *row) describe(known *api.Particulars) {
	own := &r.particulars
	known.Name, known.CallSign, known.IMO = cmp.Or(own.Name, known.Name), cmp.Or(own.CallSign, known.CallSign), cmp.Or(own.IMO, known.IMO)
	known.LengthM, known.BeamM = cmp.Or(own.LengthM, known.LengthM), cmp.Or(own.BeamM, known.BeamM)
	known.ShipType, known.DraughtM = cmp.Or(own.ShipType, known.ShipType), cmp.Or(own.DraughtM, known.DraughtM)
}

// asksForHelp is false for a row that only describes a beacon.
func (r *row) asksForHelp() bool { return r.placed && api.AsksForHelp(r.number, r.at.status) }

// read returns nil for a row that is blank or wrong. One that asks for help is returned even so, if only its position is wrong.
func (t *table) read(line string) (*row, error) {
	const baseStationsMessage = "4"
	values, err := t.split(line)
	if err != nil || strings.TrimSpace(strings.Join(values, "")) == "" {
		return nil, err
	}
	if extra := values[min(len(values), len(t.headings)):]; strings.TrimSpace(strings.Join(extra, "")) != "" {
		return nil, fmt.Errorf("the row has %d values, and the header %d", len(values), len(t.headings))
	}
	c := &cells{table: t, values: values}
	r := &row{number: uint32(c.required("mmsi", 1, 999_999_999)), timeMs: c.timeMs(), particulars: c.particulars()}
	r.ashore = c.text("message") == baseStationsMessage || lettersOf(c.text("sender")) == "basestation"
	r.at = position{
		second: uint32(r.timeMs / 1000 % 60), status: c.status(),
		speed: c.below("sog", 102.3) * nmea.MetresPerSecondPerKnot, course: c.course(), heading: c.below("heading", 360),
		classB: c.text("transceiver") == "B", beacon: isBeacon(r.number), aid: isAid(r.number), thinned: true,
	}
	identified := c.err == nil
	// A row with no position is of use only for its particulars. Any other, or one that calls for help, must not go unsaid.
	if r.placed = c.text("lat")+c.text("lon") != "" || r.particulars == (api.Particulars{}) || CallsForHelp(r.at.status); r.placed {
		r.at.lat, r.at.lon = c.degrees("lat", "ns", 90), c.degrees("lon", "ew", 180)
	}
	if strings.ContainsAny(c.text("sog"), ".,") && !math.IsNaN(r.at.speed) { // tenths are whole
		t.unit = inKnots
	}
	if r.at.unit, r.unreadable = t.unit, c.unreadable; c.err != nil && (!identified || !r.asksForHelp()) {
		return nil, c.err
	}
	return r, c.err
}

// cells reads a row's values, and keeps the first thing that was wrong with one that is needed.
type cells struct {
	*table
	values     []string
	err        error
	unreadable int
}

// blanks are what databases and spreadsheets write in a cell that has no value.
var blanks = []string{"None", "NULL", "null", "NaN", "nan", "NA", "N/A", "n/a", "#N/A", `\N`, "-"}

func (c *cells) text(name string) string {
	column, found := c.columns[name]
	if !found || column.place >= len(c.values) {
		return ""
	}
	text := strings.ToValidUTF8(strings.TrimSpace(c.values[column.place]), "?")
	if slices.Contains(blanks, text) {
		return ""
	}
	return text
}

// number is as written, and NaN for a cell that is empty or cannot be read.
func (c *cells) number(name string) float64 {
	value, err := strconv.ParseFloat(strings.Replace(cmp.Or(c.text(name), "NaN"), ",", ".", 1), 64)
	if err != nil {
		c.unreadable++
		return math.NaN()
	}
	return value
}

func (c *cells) refuse(format string, details ...any) {
	c.err = cmp.Or(c.err, fmt.Errorf(format, details...))
}

func (c *cells) required(name string, least, most float64) float64 {
	value := c.number(name)
	if !(value >= least && value <= most) {
		c.refuse("%s is %q, not a number from %.0f to %.0f", name, c.text(name), least, most)
		return 0
	}
	return value
}

func (c *cells) timeMs() int64 {
	text, zone := c.text("time"), cmp.Or(c.columns["time"].zone, c.columns["date"].zone)
	ms := fix.ParseLocalTimeMs(text, zone)
	if date := c.text("date"); ms == 0 && date != "" {
		text = date + " " + text
		ms = fix.ParseLocalTimeMs(text, zone)
	}
	if ms == 0 {
		c.refuse("the time is %q: write it with the year first, as 2027-01-31 12:00:00", text)
	} else if stated := c.text("zone"); stated != "" && ms != fix.ParseLocalTimeMs(text, zone+time.Hour) { // the text has none of its own
		if unicode.IsDigit(rune(stated[0])) {
			stated = "+" + stated
		}
		if ms = fix.ParseTimeMs(text + " " + stated); ms == 0 {
			c.refuse("the time zone is %q: write it as UTC, or as an offset such as +01:00", c.text("zone"))
		}
	}
	return ms
}

// checkBeside refuses a number that has the negative hemisphere beside it, under a heading which is not understood.
func (c *cells) checkBeside(name, hemispheres string) {
	negative := map[string][]string{"ns": {"s", "south"}, "ew": {"w", "west"}}[hemispheres]
	for _, place := range []int{c.columns[name].place - 1, c.columns[name].place + 1} {
		if place >= 0 && place < len(c.values) && slices.Contains(negative, strings.ToLower(strings.TrimSpace(c.values[place]))) && !c.reads(place) {
			c.refuse("%s has %q beside it: if that is its hemisphere, head the column %q", name, c.values[place], strings.ToUpper(hemispheres[:1]+"/"+hemispheres[1:]))
		}
	}
}

// degrees reads a latitude or a longitude. Its hemisphere may be in its sign, in its heading, or in a column of its own, which is named
// by the positive one's letter and then the negative one's. One more than the most means "not available".
func (c *cells) degrees(name, hemispheres string, most float64) float64 {
	value, sign, side := c.required(name, -most, most+1), c.columns[name].factor, lettersOf(c.text(hemispheres))
	switch {
	case value > most:
	case !c.has(hemispheres):
		if sign*value > 0 {
			c.checkBeside(name, hemispheres)
		}
	case side != "" && side[0] == hemispheres[1]:
		sign = -1
	case side != "" && side[0] == hemispheres[0] && sign > 0 && value >= 0:
	default:
		c.refuse("%s is %q, which its hemisphere %q does not fit", name, c.text(name), c.text(hemispheres))
	}
	if value < 0 && c.columns[name].factor < 0 {
		c.refuse("%s is %q, but its heading gives the hemisphere: leave out the sign", name, c.text(name))
	}
	if sign < 0 && value <= most {
		return -math.Abs(value)
	}
	return value
}

func (c *cells) particulars() api.Particulars {
	stated := func(name string, limit float64) float64 {
		if lettersOf(c.text(name)) != "" { // such as a ship's type in words
			return 0
		}
		if value := c.below(name, limit); !math.IsNaN(value) {
			return value
		}
		return 0
	}
	return api.Particulars{
		Name: c.text("name"), CallSign: c.text("callsign"), ShipType: uint32(stated("shiptype", 256)),
		LengthM: uint32(stated("length", 1023)), BeamM: uint32(stated("beam", 127)), DraughtM: stated("draught", 25.6),
		IMO: uint32(stated("imo", 10_000_000)),
	}
}

// course allows for NOAA's older files, which read its twelve bits as a signed number.
func (c *cells) course() float64 {
	const wrap = 409.6
	course := c.number("cog")
	if course < 0 && course >= -wrap/2 {
		course = math.Round(10*(course+wrap)) / 10
	}
	if course >= 0 && course < 360 {
		return course
	}
	return math.NaN()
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

func alphanumericsOf(text string) string {
	return strings.Join(strings.FieldsFunc(text, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) }), "")
}

// below reads a number for which limit and above mean "not available". NOAA's older files write those as negative.
func (c *cells) below(name string, limit float64) float64 {
	if value := c.number(name) * c.columns[name].factor; value >= 0 && value < limit {
		return value
	}
	return math.NaN()
}
