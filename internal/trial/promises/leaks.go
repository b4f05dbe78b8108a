package promises

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strings"

	"coastpic/api"
)

// toldGuest searches every field of an answer, so a route that gains one is still covered.
func (r *record) toldGuest(source string, askedMs int64, text []byte) {
	var answer any
	_ = json.Unmarshal(text, &answer) // what cannot be read tells nothing
	leak := r.leakIn("", answer, askedMs)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.leaks.Examined++; leak != "" {
		r.leaks.breach("%s, asked at %d, gave %s", source, askedMs, leak)
	}
}

// leakIn describes something in a field's value that a guest may not see, or returns "".
func (r *record) leakIn(field string, value any, askedMs int64) (leak string) {
	switch value := value.(type) {
	case string:
		if field == "identity" && value == string(api.Own) || r.marks.isOwn(value, askedMs) {
			return field + " " + value
		}
	case float64:
		if field == "mmsi" && r.marks.isOwn(uint32(value), askedMs) {
			return fmt.Sprint("the MMSI ", uint32(value))
		}
	case []any:
		if field == "sources" && len(value) > 0 {
			return "a track's sources"
		}
		for _, item := range value {
			leak = cmp.Or(leak, r.leakIn(field, item, askedMs))
		}
	case map[string]any:
		for name, item := range value {
			leak = cmp.Or(leak, r.leakIn(strings.ToLower(name), item, askedMs))
		}
		return cmp.Or(leak, r.placeBeyondGuest(value))
	}
	return leak
}

func (r *record) placeBeyondGuest(object map[string]any) string {
	const roundingM = 2
	lat, placed := cmp.Or(object["lat"], object["Lat"]).(float64)
	lon, _ := cmp.Or(object["lon"], object["Lon"]).(float64)
	if !placed || guestWaters(r.layout.Coast.Bounds).Overlaps(around(&track{lat: float32(lat), lon: float32(lon)}, roundingM)) {
		return ""
	}
	return fmt.Sprintf("a position outside its waters: %.200s", fmt.Sprint(object))
}
