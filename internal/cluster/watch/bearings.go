package watch

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"slices"

	"coastpic/api"
	"coastpic/internal/bearing"
)

// serveBearings gives the pictures' bearings without their tracks, since the compact streams have none.
func (h *Hub) serveBearings(w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	selected, err := h.parseSelection(query)
	if err != nil {
		return err
	}
	m, err := parseMoment(cmp.Or(query.Get("time_ms"), "latest"), query.Get("revision"))
	if err != nil {
		return err
	}
	regions := selected.regions(h.config.Layout())
	answers, failures := eachRegion(r.Context(), regions, func(ctx context.Context, region int) ([]byte, error) {
		q, err := h.locate(ctx, region, m)
		if err != nil {
			return nil, err
		}
		q.Kind = bearingLines
		return h.ask(ctx, q)
	})
	if len(failures) > 0 && !slices.Contains(failures, nil) {
		return failures[0]
	}
	all := api.Bearings{Unsearched: []string{}}
	for i, region := range regions {
		var lines []api.BearingLine
		if failures[i] != nil || json.Unmarshal(answers[i], &lines) != nil {
			all.Unsearched = append(all.Unsearched, h.config.Layout().Regions[region].ID)
		}
		all.Bearings = append(all.Bearings, lines...)
	}
	all.Bearings = bearing.Join(all.Bearings)
	body, err := json.Marshal(all)
	if err == nil {
		send(w, jsonType, body)
	}
	return err
}

// bearings returns the tile's, as JSON.
func (t *tile) bearings() ([]byte, error) {
	binary, err := t.nearBinary()
	if err != nil {
		return nil, err
	}
	lines, err := api.BearingsOf(binary)
	if err != nil {
		return nil, err
	}
	return json.Marshal(lines)
}
