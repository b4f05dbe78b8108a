package api_test

import (
	"math"
	"strings"
	"testing"

	"coastpic/api"
)

func TestAnOptionalFieldThatCannotBeTrueIsDropped(t *testing.T) {
	for sent, kept := range map[string]string{
		`,"heading_deg":0,"status":0`:                      `,"heading_deg":0,"status":0`,
		`,"heading_deg":360`:                               `,"heading_deg":0`,
		`,"heading_deg":511,"status":16`:                   ``,
		`,"heading_deg":-1,"status":-1`:                    ``,
		`,"status":2.5`:                                    ``,
		`,"status":270`:                                    ``,
		`,"heading_deg":null,"status":null,"seen_ms":null`: ``,
		`,"seen_ms":1798761599000.7`:                       `,"seen_ms":1798761599000`,
		`,"seen_ms":1798761600421`:                         ``,
		`,"seen_ms":1798761599`:                            ``,
		`,"seen_ms":1e300`:                                 ``,
		`,"particulars":{"length_m":12.6,"beam_m":-1}`:     `,"particulars":{"length_m":13}`,
		`,"particulars":{"length_m":65535,"imo":1e12}`:     `,"particulars":{}`,
		`,"particulars":{"to_bow_m":-3,"draught_m":4.2}`:   `,"particulars":{"draught_m":4.2}`,
	} {
		with := func(fields string) string { return strings.Replace(scanText, "235000001", "235000001"+fields, 1) }
		var scan api.Scan
		err := scan.UnmarshalJSON([]byte(with(sent)))
		if got := string(scan.AppendJSON(nil)); err != nil || got != with(kept) {
			t.Errorf("%s was read as %s: %v", sent, got, err)
		}
	}
}

func TestTheBinaryFormIsTidiedToo(t *testing.T) {
	for reason, bad := range map[string]api.Report{
		"over 256 bytes":              {Particulars: &api.Particulars{Name: strings.Repeat("a", 257)}},
		`"particulars" is not finite`: {Particulars: &api.Particulars{ToBowM: math.NaN()}},
		`"heading_deg" is not finite`: {HeadingDeg: api.Some(math.Inf(1))},
	} {
		odd := api.Report{HeadingDeg: api.Some(511.0), Status: api.Some[uint8](200), SeenMs: 2}
		data, _ := (&api.Scan{TimeMs: 1, Tracks: []api.Report{odd, bad, {}}}).AppendBinary(nil)
		var scan api.Scan
		checkOnlySecondIsMalformed(t, &scan, scan.UnmarshalBinary(data), reason)
	}
}
