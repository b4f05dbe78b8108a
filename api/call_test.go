package api_test

import (
	"strings"
	"testing"

	"coastpic/api"
)

func TestAFlawedCallStillStands(t *testing.T) {
	for fields, want := range map[string]api.Call{
		`"mmsi":970990001,"lat":0,"lon":-1.5`:        {MMSI: 970990001, Lat: api.Some(0.0), Lon: api.Some(-1.5)},
		`"mmsi":970990001,"lat":91,"lon":181`:        {MMSI: 970990001},
		`"lat":"50.5","lon":-1.5,"text":"MAYDAY"`:    {Text: "MAYDAY"},
		`"mmsi":"none","heard_ms":7,"lat":NaN`:       {HeardMs: 7},
		`"text":"a` + strings.Repeat("é", 200) + `"`: {Text: "a" + strings.Repeat("é", 127)},
	} {
		want.Kind = api.DSCCall
		var scan api.Scan
		err := scan.UnmarshalJSON([]byte(`{"site":"a","time_ms":9,"calls":[{"kind":"dsc",` + fields + `}]}`))
		if err != nil || len(scan.Calls) != 1 || scan.Calls[0] != want {
			t.Errorf("%s is read as %+v: %v", fields, scan.Calls, err)
		}
	}
}

func TestAScanOfCountlessCallsIsRefused(t *testing.T) {
	scan := api.Scan{Calls: make([]api.Call, api.MaxCalls+1)}
	binary, _ := scan.AppendBinary(nil)
	for _, err := range []error{new(api.Scan).UnmarshalBinary(binary), new(api.Scan).UnmarshalJSON(scan.AppendJSON(nil))} {
		if err == nil || !strings.Contains(err.Error(), "over 1000 calls") {
			t.Errorf("got %v", err)
		}
	}
}

func TestANullOptionalFieldSpoilsNoScan(t *testing.T) {
	var scan api.Scan
	if err := scan.UnmarshalJSON([]byte(`{"site":"a","time_ms":1,"untimed":null,"calls":[{"kind":"dsc"}]}`)); err != nil || len(scan.Calls) != 1 {
		t.Errorf("got %+v, %v", scan, err)
	}
}

func TestACallsWordsOutlastAByteThatIsNotUTF8(t *testing.T) {
	var scan api.Scan
	err := scan.UnmarshalJSON([]byte(`{"site": "a", "time_ms": 1, "calls": [{"text": "sinking\noff Troms` + "\xf8" + `"}]}`))
	if err != nil || len(scan.Calls) != 1 || !strings.HasPrefix(scan.Calls[0].Text, "sinking\noff Troms") {
		t.Errorf("got %+v and %v", scan.Calls, err)
	}
}
