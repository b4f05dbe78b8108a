package coast_test

import (
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"coastpic/internal/coast"
)

const typed = `name: sound
bounds: {west: -1.7, south: 50.2, east: -0.8, north: 51}
sites:
- {id: north-head, kind: radar, lat: 50.5, lon: -1.2, range_m: 30000}
zones:
- {id: cable, polygon: [[-1.3, 50.6], [-1.2, 50.6], [-1.2, 50.7]]}
`

func TestASlipInACoastFileIsRefusedByNameButAStoredOneOpens(t *testing.T) {
	for _, c := range []struct{ right, slip, named string }{
		{"lon: -1.2", "long: -1.2", `north-head "long" "lon"`},
		{"lon: -1.2,", "", `north-head "lon"`},
		{"range_m: 30000", "minimum_sigma: 5", "minimum_sigma"},
		{"lat: 50.5, lon: -1.2", "lat: -1.2, lon: 50.5", "north-head exchanged"},
		{"[[-1.3, 50.6], [-1.2, 50.6], [-1.2, 50.7]]", "[[50.6, -1.3], [50.6, -1.2], [50.7, -1.2]]", "cable longitude"},
		{"id: cable", "id: cable, entri: dark", "entri"},
		{"zones:", "zone:", `"zone"`},
		{"name: sound", "name: sound\nname: bay", `"name"`},
	} {
		text := []byte(strings.Replace(typed, c.right, c.slip, 1))
		_, err := coast.Parse(text)
		for word := range strings.FieldsSeq(c.named) {
			if err == nil || !strings.Contains(err.Error(), word) {
				t.Errorf("%s gives %v, which does not name %s", c.slip, err, word)
			}
		}
		if stored, flaw, err := coast.ParseStored(text); err != nil || flaw == nil || len(stored.Sites) != 1 {
			t.Errorf("stored with %s, it has the flaw %v and the error %v", c.slip, flaw, err)
		}
	}
}

func TestAnIDStaysAsItWasTyped(t *testing.T) {
	for _, id := range []string{"002320017", "1e3", "no", "17.50"} {
		if c, err := coast.Parse([]byte(strings.Replace(typed, "north-head", id, 1))); err != nil || c.Sites[0].ID != id {
			t.Errorf("%s is read as %+v: %v", id, c.Sites, err)
		}
	}
}

func TestACoastFileIsTheSameAsWindowsSavesIt(t *testing.T) {
	want, err := coast.Parse([]byte(typed))
	if err != nil {
		t.Fatal(err)
	}
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(typed)
	for _, text := range []string{"\ufeff" + typed, strings.ReplaceAll(typed, "\n", "\r\n"), wide} {
		if got, err := coast.Parse([]byte(text)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%.20q is read as %+v: %v", text, got, err)
		}
	}
}
