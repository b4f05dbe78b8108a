package watch

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"coastpic/internal/coast"
)

// badRequest is a reader's own mistake.
type badRequest struct{ error }

var errNoSuchRegion = errors.New("GET /v1/regions lists the regions")

// respond turns a handler's error into an answer. Whatever is not the reader's fault, or known to be
// missing, may go better on another node.
func respond(handler func(http.ResponseWriter, *http.Request) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		err := handler(w, r)
		if err == nil {
			return
		}
		status := http.StatusServiceUnavailable
		if errors.As(err, new(badRequest)) {
			status = http.StatusBadRequest
		} else if errors.Is(err, ErrNotKept) || errors.Is(err, errNoSuchTrack) || errors.Is(err, errNoSuchRegion) {
			status = http.StatusNotFound
		}
		if status == http.StatusServiceUnavailable {
			w.Header().Set("Retry-After", "1")
		}
		w.Header().Set("Content-Type", jsonType)
		w.WriteHeader(status)
		_ = json.NewEncoder(w).Encode(map[string]string{"error": err.Error()})
	}
}

var wholeEarth = coast.Bounds{West: -180, South: -90, East: 180, North: 90}

// selection is the part of the coast that a reader asks for.
type selection struct {
	named []int // nil for all regions
	view  coast.Bounds
}

// parseSelection reads regions and bbox. Given both, a region must satisfy both.
func (h *Hub) parseSelection(query url.Values) (s selection, err error) {
	if s.view, err = parseBox(query.Get("bbox")); err != nil {
		return s, err
	}
	for id := range strings.FieldsFuncSeq(strings.Join(query["regions"], ","), isComma) {
		region, err := h.regionIndex(id)
		if err != nil {
			return s, err
		}
		s.named = append(s.named, region)
	}
	return s, nil
}

// regions returns those that show a part of the selection.
func (s selection) regions(layout *coast.Layout) (regions []int) {
	for i, region := range layout.Regions {
		named := s.named == nil || slices.Contains(s.named, i)
		if named && region.Bounds.MayShow(s.view) {
			regions = append(regions, i)
		}
	}
	return regions
}

func isComma(r rune) bool { return r == ',' }

func (h *Hub) regionIndex(id string) (int, error) {
	region, ok := h.config.Layout().RegionIndex(id)
	if !ok {
		return 0, fmt.Errorf("there is no region %q: %w", id, errNoSuchRegion)
	}
	return region, nil
}

func parseBox(text string) (coast.Bounds, error) {
	if text == "" {
		return wholeEarth, nil
	}
	box, err := coast.ParseBox(text)
	if err != nil {
		return box, badRequest{err}
	}
	return box, nil
}

// moment is a second and one of its revisions, as a reader names them.
type moment struct {
	latest   bool
	timeMs   int64
	revision int
}

func parseMoment(second, revision string) (m moment, err error) {
	m = moment{latest: second == "latest", revision: Newest}
	if !m.latest {
		if m.timeMs, err = strconv.ParseInt(second, 10, 64); err != nil {
			return m, badRequest{fmt.Errorf("the time is %q: give Unix milliseconds, or latest", second)}
		}
		if m.timeMs <= 0 || m.timeMs%1000 != 0 {
			return m, fmt.Errorf("%w: pictures are of whole seconds", ErrNotKept)
		}
	}
	if revision != "" {
		number, err := strconv.ParseUint(revision, 10, 31)
		if err != nil {
			return m, badRequest{fmt.Errorf("revision is %q: give a whole number from 0, or leave it out for the newest", revision)}
		}
		m.revision = int(number)
	}
	return m, nil
}

func wantsAllRevisions(query url.Values) (bool, error) {
	value := query.Get("revisions")
	if value != "" && value != "all" {
		return false, badRequest{fmt.Errorf("revisions is %q: give all, or leave it out", value)}
	}
	return value == "all", nil
}
