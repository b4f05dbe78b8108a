package promises

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate"
)

func TestHistoryMayLackAFirstRevisionButNotAFinal(t *testing.T) {
	empty := httptest.NewServer(http.NotFoundHandler())
	defer empty.Close()
	console, err := client.New(client.Config{URLs: []string{empty.URL}})
	if err != nil {
		t.Fatal(err)
	}
	defer console.Close()
	h := &history{console: console}
	if err := h.read(t.Context(), client.Region{ID: "r01"}, 1000, 1000); err == nil {
		t.Error("a missing final was let pass")
	}
	if got := len(h.firsts.seconds[sectorSecond{timeMs: 1000}].Regions); got != 1 {
		t.Errorf("%d first revisions were counted as missing, not 1", got)
	}
}

func TestHistoryThatLacksFirstRevisionsFailsUnlessAnOutageIsNamed(t *testing.T) {
	perfect := perfectStory(t)
	outage := []Fault{{Kind: "kill", FromMs: perfect.run.StartMs, UntilMs: perfect.run.StartMs + 5000, NoMajority: true}}
	gaps := func(p *api.Picture) bool { return p.TimeMs%5000 != 4000 }
	for name, c := range map[string]struct {
		lacks  func(*api.Picture) bool
		faults []Fault
		passes bool
	}{
		"none lacks":                   {func(*api.Picture) bool { return false }, nil, true},
		"all lack":                     {func(*api.Picture) bool { return true }, nil, false},
		"all lack, with an outage":     {func(*api.Picture) bool { return true }, outage, false},
		"one region's, with an outage": {func(p *api.Picture) bool { return p.Region == perfect.picture(0).Region }, outage, false},
		"gaps with no fault":           {gaps, nil, false},
		"gaps that follow an outage":   {gaps, outage, true},
	} {
		if result := perfect.scoreHistory(t, c.lacks, c.faults); result.Passed() != c.passes {
			t.Errorf("%s: passing should be %v:\n%s", name, c.passes, Text(result))
		}
	}
}

// scoreHistory serves a story's pictures, but for some first revisions, and scores them.
func (s *story) scoreHistory(t *testing.T, lacks func(*api.Picture) bool, faults []Fault) *Result {
	sample := Sample{FromMs: s.run.StartMs + 3000, UntilMs: s.run.StartMs + 12_000, Faults: faults}
	var regions []client.Region
	for _, tile := range s.layout.Regions {
		regions, sample.Regions = append(regions, client.Region{ID: tile.ID, Sector: "s1", Bounds: client.Box(tile.Bounds)}), append(sample.Regions, tile.ID)
	}
	routes := http.NewServeMux()
	routes.HandleFunc("/v1/regions", func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(map[string]any{"regions": regions})
	})
	routes.HandleFunc("/v1/regions/{region}/pictures/{time}", func(w http.ResponseWriter, r *http.Request) {
		timeMs, _ := strconv.ParseInt(r.PathValue("time"), 10, 64)
		revision, _ := strconv.Atoi(r.FormValue("revision"))
		if p := s.find(r.PathValue("region"), timeMs, revision); revision == 0 && lacks(p) {
			http.NotFound(w, r)
		} else {
			body, _ := p.AppendBinary(nil)
			_, _ = w.Write(body)
		}
	})
	server := httptest.NewServer(routes)
	defer server.Close()
	console, consoleErr := client.New(client.Config{URLs: []string{server.URL}})
	small, scenarioErr := scenario.Load("faults")
	small.DurationS = 24
	simulator, simulatorErr := simulate.New(small, simulate.Options{Seed: 1})
	if err := errors.Join(consoleErr, scenarioErr, simulatorErr); err != nil {
		t.Fatal(err)
	}
	defer console.Close()
	result, err := ScoreHistory(t.Context(), console, simulator, sample)
	if err != nil {
		t.Fatal(err)
	}
	return result
}
