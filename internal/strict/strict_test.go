package strict

import (
	"reflect"
	"strings"
	"testing"
)

type zone struct {
	ID      string       `json:"id"`
	Corners [][2]float64 `json:"corners,omitempty"`
	MMSIs   []int        `json:"mmsis,omitempty"`
}

type settings struct {
	Days   float64 `json:"days" strict:"required"`
	Centre string  `json:"centre,omitempty"`
	Zones  []zone  `json:"zones,omitempty"`
}

func TestASlipIsRefusedWithItsPlace(t *testing.T) {
	for text, want := range map[string]string{
		`{"days": 1, "zones": [{"id": "cable", "corners": [[1, 2], [-1.3, 50,7]]}]}`: `"zones", item 1 ("cable"), "corners", item 2: it must have 2 numbers, and has 3`,
		`{"days": 1, "zones": [{"corners": [[1]]}]}`:                                 "and has 1",
		`{"days": 1, "zones": [{"corners": [[1, null]]}]}`:                           "item 2 is empty",
		`{"days": 1, "zones": [], "zones": []}`:                                      `"zones" is given twice`,
		`{"days": 1, "Days": 2}`:                                                     `"Days" is given twice`,
		`{"centre": "a"}`:                                                            `"days" is missing`,
		`{"days": 1, "dais": 2}`:                                                     "dais",
		"days:\n":                                                                    `"days" is missing`,
		"days: 1\ndays: 2\n":                                                         "days",
		"centre: a\ndays: 030\n":                                                     "line 2: YAML takes 030",
		"days: -010\n":                                                               "-010",
		"days: 1\nzones:\n- mmsis: [002320017]\n":                                    "line 3",
		"days: 1\nzones:\n- corners: [[-1.3, 50,7]]\n":                               "and has 3",
		"days: 1\n---\ncentre: a\n":                                                  "second YAML document",
	} {
		if err := File([]byte(text), new(settings)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, want %q", text, err, want)
		}
	}
	if err := JSON([]byte(`{"days": 1} {"days": 2}`), new(settings)); !IsSlip(err) {
		t.Errorf("a second value gives %v", err)
	}
}

func TestFilesAsPeopleSaveThemAreRead(t *testing.T) {
	want := settings{Days: 7, Centre: "010", Zones: []zone{{ID: "no"}}}
	for _, text := range []string{
		"\ufeff{\"days\": 7, \"centre\": \"010\", \"zones\": [{\"id\": \"no\"}]}\r\n",
		"---\r\n# a week\r\ndays: 007\r\ncentre: 010\r\nzones: [{id: no, mmsis: }]\r\n---\r\n# nothing more\r\n",
		"\ufeff<<: {days: 07.0, centre: 010}\nzones:\n  - id: no\n...\n",
	} {
		var got settings
		if err := File([]byte(text), &got); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%q gives %+v and %v", text, got, err)
		}
	}
	for _, text := range []string{"", "# no settings yet\n"} {
		if got := (zone{ID: "kept"}); File([]byte(text), &got) != nil || got.ID != "kept" {
			t.Errorf("%q gives %+v", text, got)
		}
	}
}
