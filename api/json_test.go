package api_test

import (
	"encoding/json"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"coastpic/api"
)

const (
	reportText = `{"label":"812","lat":50.7512,"lon":-1.2204,"ve":4.1,"vn":-0.7,` +
		`"cov":[400,35,40,3,900,4,85,9,0.2,16],"existence":0.98,"mmsi":235000001}`
	scanText    = `{"site":"radar-017","time_ms":1798761600420,"tracks":[` + reportText + `]}`
	pictureText = `{"region":"r07","time_ms":1798761601000,"version":5120,"revision":0,"final":false,"digest":"9f2c",` +
		`"tracks":[{"id":"7K2M9Q","lat":50.7512,"lon":-1.2203,"ve":0,"vn":-0.7,"cov":[210,20,25,2,380,3,41,6,0.1,9],` +
		`"existence":0.97,"heading_deg":0,"status":0,"seen_ms":1798761600420,"flags":["dark","mmsi_conflict","distress"],"was":["A"],"sources":[` +
		`{"site":"radar-017","label":"812","time_ms":1798761600420,"weight":1,"inflation":2,"shift_m":[0,-4]},` +
		`{"site":"radar-018","label":"77","time_ms":1798761598100,"weight":0}]}]}`
)

func TestJSONIsAsTheContractShowsIt(t *testing.T) {
	for text, message := range map[string]any{scanText: new(api.Scan), pictureText: new(api.Picture), reportText: new(api.Report)} {
		if err := json.Unmarshal([]byte(text), message); err != nil {
			t.Fatal(err)
		}
		if got, _ := json.Marshal(message); string(got) != text {
			t.Errorf("read\n%s\nwrote\n%s", text, got)
		}
	}
}

func TestEmptyFieldsAreStillWritten(t *testing.T) {
	for want, message := range map[string]any{
		`{"received_ms":0,"scan":{"site":"","time_ms":0,"tracks":[]}}`:                                     api.Arrival{},
		`{"region":"","time_ms":0,"version":0,"revision":0,"final":false,"digest":"","tracks":[]}`:         api.Picture{},
		`{"counts":{"accepted":0,"duplicate":0,"conflict":0,"late":0,"invalid":0,"retry":0},"refused":[]}`: api.Acknowledgement{},
		`"existence":0,"seen_ms":0,"flags":[],"sources":[]}]}`:                                             api.Picture{Tracks: []api.Track{{}}},
	} {
		if got, _ := json.Marshal(message); !strings.HasSuffix(string(got), want) {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func scanAround(report string) []byte {
	return []byte(strings.Replace(scanText, reportText, reportText+", "+report+",\n"+reportText, 1))
}

func TestABadJSONReportSpoilsOnlyItself(t *testing.T) {
	for _, c := range []struct{ old, new, reason string }{
		{`50.7512`, `"50.7512"`, `"lat" must be a number`},
		{`50.7512`, `null`, `"lat" must be a number`},
		{`50.7512`, `{"a":[1,"]}"]}`, `"lat" must be a number`},
		{`50.7512`, `1e999`, `"lat" is not finite`},
		{`4.1`, `NaN`, `"ve" is not finite`},
		{`900`, `-Infinity`, `"cov" is not finite`},
		{`"lon"`, `"Lon"`, `"lon" is missing`},
		{`"label"`, `"name"`, `"label" is missing`},
		{`"existence"`, `"p"`, `"existence" is missing`},
		{`"812"`, `812`, `"label" must be a string`},
		{`"812"`, "\"\xff\\n\"", `"label" must be UTF-8`},
		{`,16]`, `]`, `"cov" must have 10 numbers, not 9`},
		{`,16]`, `,16,1]`, `"cov" must have 10 numbers, not 11`},
		{`"812"`, `"\ud83d\ud83d\ude00"`, `"label" must be UTF-8`},
		{`235000001`, `"235000001"`, `"mmsi" must be a number`},
		{`235000001`, `NaN`, `"mmsi" is not finite`},
		{`235000001`, `1,"heading_deg":NaN`, `"heading_deg" is not finite`},
		{`235000001`, `1,"status":"moored"`, `"status" must be a number`},
		{`235000001`, `1,"particulars":{"destination":"` + strings.Repeat("é", 129) + `"}`, `over 256 bytes`},
		{reportText, `null`, `"report" must be an object`},
	} {
		var scan api.Scan
		err := scan.UnmarshalJSON(scanAround(strings.Replace(reportText, c.old, c.new, 1)))
		checkOnlySecondIsMalformed(t, &scan, err, c.reason)

		var again api.Scan
		binary, _ := scan.AppendBinary(nil)
		checkOnlySecondIsMalformed(t, &again, again.UnmarshalBinary(binary), "cov")
		checkOnlySecondIsMalformed(t, &again, again.UnmarshalJSON(scan.AppendJSON(nil)), "missing")
	}
}

func checkOnlySecondIsMalformed(t *testing.T, scan *api.Scan, err error, reason string) {
	t.Helper()
	if err != nil || len(scan.Tracks) != 3 {
		t.Fatalf("%s: read %d reports: %v", reason, len(scan.Tracks), err)
	}
	if first := scan.Tracks[0]; first.Malformed != "" || first != scan.Tracks[2] {
		t.Errorf("%s: the other reports are %+v and %+v", reason, first, scan.Tracks[2])
	}
	if got := scan.Tracks[1].Malformed; !strings.Contains(got, reason) {
		t.Errorf("the reason is %q, want %q", got, reason)
	}
}

func TestHarmlessOdditiesAreRead(t *testing.T) {
	for _, mmsi := range []string{`null`, `235000001.0`, `0, "colour": {"hull": [true, null, "\""]}`, `1, "particulars": null`} {
		var scan api.Scan
		err := scan.UnmarshalJSON(scanAround(strings.Replace(reportText, "235000001", mmsi, 1)))
		if err != nil || scan.Tracks[1].State != scan.Tracks[0].State {
			t.Errorf("mmsi %s: read %+v: %v", mmsi, scan.Tracks, err)
		}
	}
}

func TestAnUnusableScanIsAnError(t *testing.T) {
	for text, want := range map[string]string{
		``:                                     "not JSON",
		`[]`:                                   "must be an object",
		scanText + `}`:                         "expected the end",
		scanText[:90]:                          "not JSON",
		`{"time_ms":1,"tracks":[]}`:            `"site" is missing`,
		`{"site":"a","time_ms":1}`:             `"tracks" is missing`,
		`{"time_ms":1.5,"tracks":[{}]}`:        `"time_ms" must be a whole number`,
		`{"site":"a","time_ms":1,"tracks":{}}`: `"tracks" must be a list`,
		`{"tracks":[{}],"tracks":[{}]}`:        "given twice",
		strings.Repeat(`{"a":`, 100):           "less nesting",
	} {
		if err := new(api.Scan).UnmarshalJSON([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %s", text, err, want)
		}
	}
}

func TestLongDecimalsRoundAsInTheStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 50_000 {
		// With few bits beyond a float64's 53, many of these are ties or nearly so.
		digits := strconv.FormatUint(1<<53+random.Uint64()>>random.IntN(13), 10)
		point := 1 + random.IntN(len(digits))
		checkNumber(t, strings.TrimSuffix(digits[:point]+"."+digits[point:], "."))
		checkNumber(t, digits+[]string{".0", ".5", ".01"}[random.IntN(3)])
	}
}
