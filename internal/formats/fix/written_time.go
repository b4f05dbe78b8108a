package fix

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"time"
)

// yearFirst is a date, a time of day and perhaps a zone, whatever parts them. A month, a day or an hour has one digit only between two marks.
// A dash comes before the seconds only if one came before the minutes. Otherwise it begins the zone.
var yearFirst = regexp.MustCompile(`(?i)^(\d{4})(?:[-/._](\d\d?)[-/._](\d\d?)[-T_, ]+|-?(\d\d)-?(\d\d)[-T_ ]*)` +
	`(?:(\d\d?)[:.](\d\d)(?:[:.](\d\d))?|(\d\d)-(\d\d)-(\d\d)|(\d\d)[-_]?(\d\d)(?:_?(\d\d))?)(?:[.,](\d+))?` +
	` ?(Z|UTC|GMT)?(?:([-+])(\d\d?)(?::?(\d\d))?(?: UTC)?)?$`)

// ParseTimeMs reads a Unix time in seconds or milliseconds, or a date with the year first and a time, in UTC unless it gives an offset.
// It returns 0 for anything else, and for a time outside the years 2001 to 2286.
func ParseTimeMs(text string) int64 { return ParseLocalTimeMs(text, 0) }

// ParseLocalTimeMs is ParseTimeMs for a clock that is some way ahead of UTC, unless the text has a zone of its own.
func ParseLocalTimeMs(text string, ahead time.Duration) int64 {
	isInRange := func(ms float64) bool { return ms >= 1e12 && ms < 1e13 }
	if len(text) < len("1000000000") {
		return 0
	}
	ms, _ := strconv.ParseFloat(text, 64) // what is no number gives one that is out of range
	if ms < 1e10 {
		ms *= 1000
	}
	if !isInRange(ms) {
		ms = float64(dateMs(text, ahead))
	}
	if !isInRange(ms) {
		return 0
	}
	return int64(ms)
}

func dateMs(text string, ahead time.Duration) int64 {
	m := yearFirst.FindStringSubmatch(text)
	if m == nil {
		return 0
	}
	second, fraction, utc, sign := m[8]+m[11]+m[14], m[15], m[16], m[17]
	if second == "" && fraction != "" { // which may be of a minute
		return 0
	}
	offset := "Z"
	if sign != "" {
		offset = fmt.Sprintf("%s%02s:%02s", sign, m[18], m[19])
	}
	plain := fmt.Sprintf("%s-%02s-%02sT%02s:%s:%02s.%s%s", m[1], m[2]+m[4], m[3]+m[5], m[6]+m[9]+m[12], m[7]+m[10]+m[13], second, cmp.Or(fraction, "0"), offset)
	at, err := time.Parse(time.RFC3339, plain)
	if err != nil {
		return 0
	}
	if utc+sign == "" {
		at = at.Add(-ahead)
	}
	return at.UnixMilli()
}
