package watch

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"coastpic/api"
	"coastpic/internal/cluster/share"
	"coastpic/internal/coast"
)

const usualMatches, mostMatches = 50, 5000

// search travels to the replicas, since it is far smaller than their pictures.
type search struct {
	Text  string // in upper case
	ID    string // exactly, or as a track's former id
	View  coast.Bounds
	Limit int
}

func parseSearch(query url.Values, view coast.Bounds) (search, error) {
	text := cmp.Or(query.Get("limit"), strconv.Itoa(usualMatches))
	limit, err := strconv.Atoi(text)
	if err != nil || limit < 1 || limit > mostMatches {
		return search{}, badRequest{fmt.Errorf("limit is %q: give a number from 1 to %d", text, mostMatches)}
	}
	return search{Text: strings.ToUpper(strings.TrimSpace(query.Get("q"))), ID: query.Get("id"), View: view, Limit: limit}, nil
}

func (h *Hub) serveSearch(w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	selected, err := h.parseSelection(query)
	if err != nil {
		return err
	}
	wanted, err := parseSearch(query, selected.view)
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
		q.Kind, q.Search = matchingTracks, wanted
		return h.askAsCaller(ctx, q)
	})
	if len(failures) > 0 && !slices.Contains(failures, nil) {
		return failures[0]
	}
	var body []byte
	if !share.Compute(r.Context(), func() { body, err = json.Marshal(h.join(wanted, regions, answers, failures)) }) {
		return r.Context().Err()
	}
	if err == nil {
		send(w, jsonType, body)
	}
	return err
}

// join returns the best of some regions' answers.
func (h *Hub) join(wanted search, regions []int, answers [][]byte, failures []error) api.Matches {
	matches := api.Matches{Tracks: []api.Match{}, Unsearched: []string{}}
	for i, region := range regions {
		var found []api.Match
		if failures[i] != nil || json.Unmarshal(answers[i], &found) != nil {
			matches.Unsearched = append(matches.Unsearched, h.config.Layout().Regions[region].ID)
		}
		matches.Tracks = append(matches.Tracks, found...)
	}
	matches.More, matches.Tracks = len(matches.Tracks) > wanted.Limit, wanted.best(matches.Tracks, wanted.Limit)
	return matches
}

// in returns, as JSON, one more match than the limit if there is one.
func (s search) in(picture *api.Picture) ([]byte, error) {
	var found []api.Match
	for i := range picture.Tracks {
		t := &picture.Tracks[i]
		m := api.Match{ID: t.ID, Region: picture.Region, Lat: t.Lat, Lon: t.Lon, MMSI: t.MMSI, Flags: t.Flags, Particulars: t.Particulars}
		named := s.ID == "" || s.ID == t.ID || slices.Contains(t.Was, s.ID)
		if named && s.View.Contains(t.Lat, t.Lon) && (s.fit(m) != noFit || slices.Contains(t.Was, s.Text)) {
			found = append(found, m)
		}
	}
	return json.Marshal(s.best(found, s.Limit+1))
}

func (s search) best(found []api.Match, limit int) []api.Match {
	slices.SortFunc(found, func(a, b api.Match) int { return cmp.Or(cmp.Compare(s.fit(b), s.fit(a)), strings.Compare(a.ID, b.ID)) })
	return found[:min(len(found), limit)]
}

const (
	noFit = iota
	fitsWithin
	fitsStart
	fitsWholly
)

// fit says how well the text fits a track's id, MMSI, name or call sign.
func (s search) fit(m api.Match) int {
	if s.Text == "" {
		return fitsStart
	}
	names := [4]string{m.ID}
	if m.MMSI != 0 {
		names[1] = fmt.Sprintf("%09d", m.MMSI)
	}
	if m.Particulars != nil {
		names[2], names[3] = m.Particulars.Name, m.Particulars.CallSign
	}
	best := noFit
	for _, name := range names {
		switch name = strings.ToUpper(name); {
		case name == s.Text:
			return fitsWholly
		case strings.HasPrefix(name, s.Text):
			best = fitsStart
		case strings.Contains(name, s.Text):
			best = max(best, fitsWithin)
		}
	}
	return best
}
