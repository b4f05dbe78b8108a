package api_test

import (
	"bytes"
	"encoding/json"
	"math"
	"strings"
	"testing"

	"coastpic/api"
)

func FuzzArrival(f *testing.F) {
	fuzzBothForms[api.Arrival](f, `{"received_ms":1798761600500,"scan":`+scanText+`}`)
}

func FuzzOrigin(f *testing.F) {
	fuzzBothForms[api.Scan](f, `{"site":"a","time_ms":1,"tracks":[],"origin":{"lat":0,"lon":-1.5,"sigma_m":0,"heading_sigma_deg":0.4}}`)
}

func FuzzBearings(f *testing.F) {
	fuzzBothForms[api.Scan](f, `{"site":"a","time_ms":1,"bearings":[{"label":"3","bearing_deg":0,"sigma_deg":2},{"label":"4","bearing_deg":"x"}]}`)
}

func FuzzBearingLines(f *testing.F) {
	fuzzBothForms[api.Picture](f, `{"region":"r","time_ms":1,"tracks":[],"bearings":[{"site":"a","label":"3","time_ms":1,"lat":50,"lon":1,"bearing_deg":9,
"sigma_deg":2,"range_m":100,"tracks":["A"],"track":"A","crossings":[{"site":"b","label":"4","lat":50.1,"lon":1,"cov":[4,1,4],"tracks":[]}]}]}`)
}

func FuzzPicture(f *testing.F) { fuzzBothForms[api.Picture](f, pictureText) }

func FuzzAcknowledgement(f *testing.F) {
	fuzzBothForms[api.Acknowledgement](f, `{"counts":{"late":1},"refused":[{"label":"9","verdict":"late","reason":"old"}]}`)
}

// fuzzBothForms checks that whatever is read can be written and read again without change, and
// that our idea of JSON's syntax is the standard library's.
func fuzzBothForms[T any, M message[T]](f *testing.F, seed string) {
	sample := M(new(T))
	if err := json.Unmarshal([]byte(seed), sample); err != nil {
		f.Fatal(err)
	}
	binary, _ := sample.AppendBinary(nil)
	f.Add(binary)
	f.Add([]byte(seed))
	f.Fuzz(func(t *testing.T, data []byte) {
		read := M(new(T))
		if read.UnmarshalBinary(data) == nil {
			checkStable(t, read)
		}
		if decoder, ok := any(read).(json.Unmarshaler); ok {
			err := decoder.UnmarshalJSON(data)
			if checkSyntax(t, data, err); err == nil {
				checkStable(t, read)
			}
		}
	})
}

func checkStable[T any, M message[T]](t *testing.T, read M) {
	t.Helper()
	if text := read.AppendJSON(nil); !json.Valid(text) {
		t.Fatalf("wrote %s", text)
	}
	first, _ := read.AppendBinary(nil)
	again := M(new(T))
	if err := again.UnmarshalBinary(first); err != nil {
		t.Fatal(err)
	}
	if second, _ := again.AppendBinary(nil); !bytes.Equal(first, second) {
		t.Fatalf("wrote %x, then %x", first, second)
	}
}

func checkSyntax(t *testing.T, data []byte, err error) {
	t.Helper()
	broken := err != nil && strings.Contains(err.Error(), "not JSON")
	meant := bytes.Contains(data, []byte("NaN")) || bytes.Contains(data, []byte("Infinity")) ||
		broken && strings.Contains(err.Error(), "nesting")
	if broken == json.Valid(data) && !meant {
		t.Fatalf("%q: the standard library disagrees with %v", data, err)
	}
}

func FuzzNumbersRoundAsInTheStandardLibrary(f *testing.F) {
	for _, seed := range []string{"-0", "0.1", "9007199254740993", "900719925474099.3", "1.5E-7", "18446744073709551617", "1e-999"} {
		f.Add(seed)
	}
	f.Fuzz(checkNumber)
}

func checkNumber(t *testing.T, number string) {
	var want *float64
	if json.Unmarshal([]byte(number), &want) != nil || want == nil {
		return
	}
	var scan api.Scan
	if err := scan.UnmarshalJSON([]byte(strings.Replace(scanText, "4.1", number, 1))); err != nil {
		t.Fatal(err)
	}
	if got := scan.Tracks[0].Ve; math.Float64bits(got) != math.Float64bits(*want) {
		t.Fatalf("read %s as %v, want %v", number, got, *want)
	}
}
