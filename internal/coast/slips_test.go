package coast

import (
	"strings"
	"testing"
)

func TestASlipInACoastFileIsRefusedButARunningClusterReadsItAsBefore(t *testing.T) {
	const sound = "bounds: {west: 10, south: 54, east: 13, north: 56}\nsites:\n- {id: 0017, kind: ais, lat: 55, lon: 11, range_m: 50000}\n" +
		"zones:\n- {id: cable, polygon: [[11, 55], [11.1, 55.1], [11.2, 55.7]]}\n"
	if _, err := Parse([]byte(sound)); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct{ meant, typed, named string }{
		{"55.7", "55,7", "cable"},
		{"south: 54, ", "", "south"},
		{"west: 10", "west: 010", "line 1"},
		{", range_m: 50000", "", "range_m"},
		{"zones:", "---\nzones:", "---"},
	} {
		text := []byte(strings.Replace(sound, c.meant, c.typed, 1))
		if _, err := Parse(text); err == nil || !strings.Contains(err.Error(), c.named) {
			t.Errorf("%q for %q gives %v", c.typed, c.meant, err)
		}
		if stored, flaw, err := ParseStored(text); err != nil || flaw == nil || stored.Sites[0].ID != "0017" {
			t.Errorf("stored with %q for %q, it is %+v, with the flaw %v and the error %v", c.typed, c.meant, stored, flaw, err)
		}
	}
}
