package ais

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"coastpic/internal/formats/nmea"
)

// A heading may state a unit or a time zone, and to pass that over would put every vessel wrong without a word. So a column
// is used only if its whole heading is understood. A table is refused if that leaves it without one that it needs.

// spellings are the headings of each column by their letters alone, in lower case. Of two in one table, the earlier here is used.
var spellings = map[string][]string{
	"mmsi": {"mmsi"},
	"time": {"positiontime", "positiontimestamp", "fixtime", "basedatetime", "datetime", "timestamp", "time"},
	"date": {"positiondate", "date"},
	"zone": {"timezone", "tz", "offset"}, // "UTC offset" too, since a heading's zone is cut out first
	"lat":  {"lat", "latitude"}, "ns": {"ns", "nsindicator", "lathemisphere", "latitudehemisphere", "latdir", "latitudedirection"},
	"lon": {"lon", "longitude", "long"}, "ew": {"ew", "ewindicator", "lonhemisphere", "longitudehemisphere", "londir", "longitudedirection"},
	"sog": {"sog", "speedoverground", "speed"}, "cog": {"cog", "courseoverground", "course"}, "heading": {"trueheading", "heading"},
	"status": {"navigationalstatus", "navigationstatus", "navstatus", "status"},
	"name":   {"vesselname", "shipname", "name"}, "callsign": {"callsign"}, "imo": {"imo", "imonumber"}, "shiptype": {"shiptype", "vesseltype"},
	"length": {"length"}, "beam": {"beam", "width"}, "draught": {"draught", "draft"},
	"transceiver": {"transceiver", "transceiverclass"}, "sender": {"typeofmobile"}, "message": {"messageid", "messagetype", "msgtype"},
}

var neededColumns = []string{"mmsi", "time", "lat", "lon"}

const knotsPerMps = 1 / nmea.MetresPerSecondPerKnot

// units are the factors that take each column's numbers to degrees north and east, knots or metres, by the unit's letters and digits.
var units = []struct {
	columns []string
	written *regexp.Regexp
	factor  float64
}{
	{[]string{"time", "date"}, whole(`(y{2,4}[mdhstz]*|hh[ms]*|iso(8601)?|(unix|epoch)?(s|sec|seconds|ms|milliseconds)?)`), 1},
	{[]string{"lat"}, whole(degrees + `(n|north)?(wgs84)?`), 1},
	{[]string{"lat"}, whole(degrees + `(s|south)`), -1},
	{[]string{"lon"}, whole(degrees + `(e|east)?(wgs84)?`), 1},
	{[]string{"lon"}, whole(degrees + `(w|west)`), -1},
	{[]string{"cog", "heading"}, whole(degrees + `(t|true)?`), 1},
	{[]string{"sog"}, whole(knots), 1},
	{[]string{"sog"}, whole(knots + `x10|(01|110|tenthsof|tenthsofa)` + knots), 0.1},
	{[]string{"sog"}, whole(`ms|mps`), knotsPerMps},
	{[]string{"sog"}, whole(`kmh|kph|kmph`), knotsPerMps / 3.6},
	{[]string{"sog"}, whole(`mph`), knotsPerMps * 0.44704},
	{[]string{"length", "beam", "draught"}, whole(`m|metres|meters`), 1},
	{[]string{"length", "beam", "draught"}, whole(`ft|feet`), 0.3048},
}

const degrees, knots = `(dd|(dec|decimal)?(deg|degrees)?)`, `(kn|kt|kts|knot|knots)`

func whole(pattern string) *regexp.Regexp { return regexp.MustCompile(`^(` + pattern + `)$`) }

// zoneInHeading is a time zone, with its sign, hours and minutes if it is not UTC itself.
var zoneInHeading = regexp.MustCompile(`(?:(?:utc|gmt)\s*|[ (\[])([-+−])\s*(\d\d?)(?::?([0-5]\d))?\b|utc|gmt|zulu|\bz\b`)

// column is where a table has one of our values, and how to read it.
type column struct {
	place     int
	rank      int // of its heading among the spellings
	factor    float64
	zone      time.Duration // ahead of UTC
	namesZone bool
	namesUnit bool
}

// columnOf returns the name of a heading's column, which is empty unless all of the heading is understood.
func columnOf(heading string) (string, column) {
	heading, c := strings.ToLower(heading), column{factor: 1}
	zone := zoneInHeading.FindStringSubmatch(heading)
	if zone != nil {
		hours, _ := strconv.Atoi(zone[2])
		minutes, _ := strconv.Atoi(zone[3])
		if c.zone = time.Duration(hours)*time.Hour + time.Duration(minutes)*time.Minute; zone[1] != "+" {
			c.zone = -c.zone
		}
		heading = strings.Replace(heading, zone[0], " ", 1)
	}
	text := alphanumericsOf(heading)
	for name, known := range spellings {
		for rank, spelling := range known {
			unit, begins := strings.CutPrefix(text, spelling)
			if !begins || zone != nil && !slices.Contains([]string{"time", "date", "zone"}, name) {
				continue
			}
			if factor, found := factorOf(name, unit); found {
				c.rank, c.factor, c.namesUnit, c.namesZone = rank, factor, unit != "", zone != nil
				return name, c
			}
		}
	}
	return "", c
}

func factorOf(name, unit string) (factor float64, found bool) {
	for _, u := range units {
		if slices.Contains(u.columns, name) && u.written.MatchString(unit) {
			return u.factor, true
		}
	}
	return 1, unit == ""
}

// readHeader returns nil for a line that is no header: one that names neither an MMSI, nor a latitude and a longitude.
func readHeader(line string) (*table, error) {
	if lower := strings.ToLower(line); !strings.Contains(lower, "mmsi") && (!strings.Contains(lower, "lat") || !strings.Contains(lower, "lon")) {
		return nil, nil
	}
	t := &table{columns: map[string]column{}, separator: slices.MaxFunc([]rune(",;\t|"), func(a, b rune) int {
		return strings.Count(line, string(a)) - strings.Count(line, string(b))
	})}
	// What cannot be split is no header, and nor is the row of a vessel with such a name.
	if t.headings, _ = t.split(line); slices.ContainsFunc(t.headings, isMMSI) {
		return nil, nil
	}
	for place, heading := range t.headings {
		name, c := columnOf(heading)
		if rival, taken := t.columns[name]; name != "" && (!taken || c.rank < rival.rank) {
			c.place = place
			t.columns[name] = c
		}
	}
	if !t.has("mmsi") && (!t.has("lat") || !t.has("lon")) {
		return nil, nil
	}
	if zone := t.columns["zone"]; t.columns["time"].namesZone || t.columns["date"].namesZone || spellings["zone"][zone.rank] == "offset" && !zone.namesZone {
		delete(t.columns, "zone")
	}
	if !t.has("time") && t.has("date") { // which then has the time of day too
		t.columns["time"] = t.columns["date"]
		delete(t.columns, "date")
	}
	t.unit = t.unitOfSpeed()
	return t, t.lack()
}

func (t *table) has(name string) bool {
	_, found := t.columns[name]
	return found
}

func (t *table) unitOfSpeed() speedUnit {
	switch c := t.columns["sog"]; {
	case c.namesUnit:
		return inKnots
	case spellings["sog"][c.rank] == "speed":
		return unstatedUnit
	}
	return likelyKnots
}

// lack says which of the needed columns a table is without, if any.
func (t *table) lack() error {
	for _, name := range neededColumns {
		if t.has(name) {
			continue
		}
		complaint := fmt.Sprintf("the table has no column %q", name)
		if _, unused := t.usage(); len(unused) > 0 {
			complaint += fmt.Sprintf(", and these headings are not understood: %.300q", strings.Join(unused, ", "))
		}
		return errors.New(complaint + headingAdvice[name])
	}
	return nil
}

var headingAdvice = map[string]string{
	"time": `. Write it as "Time", or with its zone as "Time (UTC+1)"`,
	"lat":  `. Write it as "Latitude", in decimal degrees`,
	"lon":  `. Write it as "Longitude", in decimal degrees`,
}

// reads reports whether the column at a place is one of ours.
func (t *table) reads(place int) bool {
	for _, c := range t.columns {
		if c.place == place {
			return true
		}
	}
	return false
}

// usage returns the headings of the columns that are read, and of those that are not.
func (t *table) usage() (used, unused []string) {
	for place, heading := range t.headings {
		if t.reads(place) {
			used = append(used, heading)
		} else if heading != "" {
			unused = append(unused, heading)
		}
	}
	return used, unused
}

func isMMSI(text string) bool {
	_, err := strconv.ParseUint(text, 10, 30)
	return err == nil
}
