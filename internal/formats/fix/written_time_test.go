package fix_test

import (
	"testing"
	"time"

	"coastpic/internal/formats/fix"
)

// E-1108.
func TestATimeWithTheYearFirstIsReadWhateverPartsIt(t *testing.T) {
	want := time.Date(2027, 1, 9, 6, 2, 0, 0, time.UTC).UnixMilli()
	for _, text := range []string{
		"1799474520", "1799474520000", "20270109_060200", "20270109060200", "202701090602", "20270109T060200Z", "2027-01-09 06:02", "2027/1/9 6:02",
		"2027-01-09 06:02:00 +00:00", "2027-01-09 06:02:00+00", "2027-01-09 06:02:00.000 UTC", "2027-01-09t06:02:00,0z", "2027-01-09_06-02-00",
		"2027.01.09 06.02.00", "2027-01-09 08:02:00 UTC+2", "2027-01-09T02:32:00-0330", "2027-01-09 01:02-05:00", "2027-01-09 06:02:00 +0000 UTC",
	} {
		if got := fix.ParseTimeMs(text); got != want {
			t.Errorf("%q is read as %v", text, time.UnixMilli(got).UTC())
		}
	}
	for _, text := range []string{"", "2027-01-09", "2027-02-30 06:02", "2027-01-09 06:02 PM", "2027-01-09 06:02 CET", "09/01/2027 06:02", "2027-01-09 25:02", "2027-01-09 06:02.5", "NaN"} {
		if got := fix.ParseTimeMs(text); got != 0 {
			t.Errorf("%q is read as %v", text, time.UnixMilli(got).UTC())
		}
	}
}

// A-2380
func TestADashIsOfTheSecondsOrOfTheZone(t *testing.T) {
	for text, want := range map[string]string{
		"2027-01-09_06-02-05": "06:02:05", "2027-01-09 06-02-45": "06:02:45", "2027-01-09T06:02-05": "11:02:00",
		"2027-01-09 06-02-05-01": "07:02:05", "2027-01-09 06-02-05:00": "11:02:00", "20270109T0602-05": "11:02:00",
	} {
		if got := time.UnixMilli(fix.ParseTimeMs(text)).UTC().Format(time.TimeOnly); got != want {
			t.Errorf("%q is read as %s, want %s", text, got, want)
		}
	}
}
