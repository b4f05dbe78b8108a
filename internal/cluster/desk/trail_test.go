package desk

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"coastpic/api"
	"coastpic/internal/trail"
)

// forgotten has shown a vessel as FIRST, then as SECOND, then as THIRD, for 100 s each. Each named the one before for only 20 s.
type forgotten struct{ peerOf }

func (forgotten) Sightings(_ context.Context, _ int, q trail.Question) (trail.Found, error) {
	search, ids := trail.NewSearch(q), []string{"FIRST", "SECOND", "THIRD"}
	for second := int64(299); second >= 0; second-- {
		seen, was := trail.Sighting{TrailPoint: api.TrailPoint{TimeMs: 1000 + second*1000, ID: ids[second/100]}, Final: true}, ""
		if second >= 100 && second%100 < 20 {
			was = ids[second/100-1]
			seen.Was = []string{was}
		}
		if search.Wants(seen.ID, was, 0) {
			search.Add(seen)
		}
	}
	return trail.Found{Sightings: search.Sightings()}, nil
}

// S-1004
func TestATrailByAFormerIDFollowsHeirsThatTheWatchHasForgotten(t *testing.T) {
	t.Parallel()
	n, answer := newTwoSectors(t), httptest.NewRecorder()
	n.serve(forgotten{peerOf{n}}).ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/trail?id=FIRST&from_ms=1000&to_ms=300000", nil))
	var got struct{ Points []api.TrailPoint }
	if err := json.Unmarshal(answer.Body.Bytes(), &got); err != nil || len(got.Points) != 300 {
		t.Errorf("it gets %d, with %d of 300 points: %v", answer.Code, len(got.Points), err)
	}
}
