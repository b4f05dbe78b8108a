package coast

import "testing"

func TestACoastFileMayBeJSONOrYAML(t *testing.T) {
	for _, text := range []string{
		`{"name": "a\/b \ud83c\udf0a", "bounds": {"west": 179, "south": -17, "east": -179, "north": -16},
		  "sites": [{"id": "17", "kind": "radar", "lat": -16.5, "lon": 179.9, "range_m": 3e4}]}`,
		"name: a/b 🌊\nbounds: {west: 179, south: -17, east: -179, north: -16}\n" +
			"sites:\n  - {id: 17, kind: radar, lat: -16.5, lon: 179.9, range_m: 3e4}\n",
	} {
		c, err := Parse([]byte(text))
		if err != nil || c.Name != "a/b 🌊" || c.Sites[0] != (Site{ID: "17", Kind: Radar, Lat: -16.5, Lon: 179.9, RangeM: 30_000}) {
			t.Errorf("%s\nis read as %+v, %v", text, c, err)
		}
	}
}
