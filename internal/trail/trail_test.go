package trail

import (
	"slices"
	"strings"
	"testing"

	"coastpic/api"
)

// A track is drawn as a line of ten-second steps: a dot where it is not shown, a dash where it is, and
// another track's letter where it gives that as a former id.
func follow(tracks map[string]string, q Question) (drawn string) {
	q.ToMs = 1 << 40
	search := NewSearch(q)
	for step := 7; step >= 0; step-- {
		for range 2 {
			for id, line := range tracks {
				if was := strings.Trim(line[step:step+1], "-"); was != "." && search.Wants(id, was, 1) {
					search.Add(Sighting{TrailPoint: api.TrailPoint{TimeMs: int64(step) * 10_000, ID: id}, Was: strings.Fields(was)})
				}
			}
		}
	}
	all, _ := Found{Sightings: search.Sightings()}.Trail(q)
	for _, point := range all {
		drawn += point.ID
	}
	return drawn
}

func TestATrailFollowsItsVesselThroughChangesOfID(t *testing.T) {
	merged := map[string]string{"A": "----....", "B": "..--AAAA", "X": "--------"}
	split := map[string]string{"A": "-------.", "B": "..AAAAAA"}
	renamed := map[string]string{"A": "--......", "B": "..AA....", "C": "....BBBB"}
	shadowed := map[string]string{"A": "---.....", "B": ".....---"}
	for _, c := range []struct {
		why    string
		tracks map[string]string
		ids    []string
		want   string
	}{
		{"on into the track that it was merged with", merged, []string{"A"}, "AAAABBBB"},
		{"back from it", merged, []string{"B"}, "AABBBBBB"},
		{"not on into a track that split from it", split, []string{"A"}, "AAAAAAA"},
		{"back from such a track", split, []string{"B"}, "AABBBBBB"},
		{"back through several", renamed, []string{"C"}, "AABBCCCC"},
		{"on through several", renamed, []string{"A", "C", "B"}, "AABBCCCC"},
		{"on across a gap that the watch has bridged", shadowed, []string{"A", "B"}, "AAABBB"},
		{"back across it", shadowed, []string{"B", "A"}, "AAABBB"},
		{"by an id that it had only later", shadowed, []string{"Z", "A"}, "AAA"},
		{"nowhere by an unknown id", shadowed, []string{"Z"}, ""},
	} {
		if got := follow(c.tracks, Question{IDs: c.ids}); got != c.want {
			t.Errorf("%s: got %q, want %q", c.why, got, c.want)
		}
	}
	if got := follow(map[string]string{"A": "..--...-", "B": "------.."}, Question{MMSI: 1}); got != "BBBBBBA" {
		t.Errorf("an MMSI in two places gives %q", got)
	}
}

// The old half showed revision 0 of the seconds just before a division, and the new half made their finals.
func TestAFinalFromOneSectorReplacesRevision0FromAnother(t *testing.T) {
	first, final := Sighting{TrailPoint: api.TrailPoint{ID: "A", Lat: 50}}, Sighting{TrailPoint: api.TrailPoint{ID: "A", Lat: 51}, Final: true}
	for _, found := range [][]Sighting{{first, final}, {final, first}} {
		if got := join(Question{IDs: []string{"A"}}, found); len(got) != 1 || got[0].Lat != final.Lat {
			t.Errorf("from %+v the trail is %+v", found, got)
		}
	}
}

func TestOnlyWhatIsOverAnHourOldIsThinned(t *testing.T) {
	var points []api.TrailPoint
	for timeMs := int64(0); timeMs <= 5*WholeMs; timeMs += 1000 {
		points = append(points, api.TrailPoint{TimeMs: timeMs})
	}
	lastHour := slices.Clone(points[len(points)-3601:])
	got := thin(points)
	if len(got) != mostThinned+len(lastHour) || got[0].TimeMs != 0 || !slices.Equal(got[mostThinned:], lastHour) {
		t.Errorf("got %d points", len(got))
	}
}
