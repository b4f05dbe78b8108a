package desk

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/cluster/answer"
	"coastpic/internal/passage"
	"coastpic/internal/scope"
	"coastpic/internal/trail"
)

const (
	// One request searches hour by hour, until it has this many passages or has taken this long.
	mostPassages, passagesWithin = 100_000, 90 * time.Second
	furthestNearM                = 100_000
)

func (d *Desk) getPassages(w http.ResponseWriter, r *http.Request) {
	q, ok := parse(w, r, passages)
	if !ok {
		return
	}
	wanted := passage.Question{FromMs: q.FromMs, ToMs: q.ToMs, Box: q.Box, Sight: scope.Of(r.Context()).Told()}
	if err := readArea(r, &wanted); err != nil {
		answer.Errorf(w, http.StatusBadRequest, "%v", err)
		return
	}
	if r.Form.Has("zone") {
		s := d.survey(r, about(zones, ""))
		i := slices.IndexFunc(s.zones(), isCalled(r.FormValue("zone")))
		if i < 0 {
			s.notFound(w, "there is no zone %.40q", r.FormValue("zone"))
			return
		}
		wanted.Polygon = s.zones()[i].Polygon
	}
	found, err := d.findPassages(r, wanted)
	switch {
	case err != nil:
		answer.Errorf(w, http.StatusServiceUnavailable, "no replica answered: try again, or another node: %v", err)
	case r.FormValue("format") == "csv" || !r.Form.Has("format") && strings.Contains(r.Header.Get("Accept"), "text/csv"):
		w.Header().Set("Content-Type", "text/csv; charset=utf-8")
		_ = passage.WriteCSV(w, found) // it fails only if the client has gone
	default:
		answer.Long(w, r, func() any { return found })
	}
}

func readArea(r *http.Request, q *passage.Question) error {
	areas := slices.DeleteFunc([]string{"bbox", "zone", "near"}, func(name string) bool { return !r.Form.Has(name) })
	switch format := cmp.Or(r.FormValue("format"), "json"); {
	case len(areas) != 1 || r.Form.Has("near") != r.Form.Has("within_m"):
		return errors.New("give one area: bbox, or zone, or near with within_m")
	case q.ToMs < q.FromMs:
		return errors.New("to_ms is before from_ms")
	case format != "json" && format != "csv":
		return fmt.Errorf("format is %.40q: give json or csv", format)
	case !r.Form.Has("near"):
		return nil
	}
	mmsi, err := strconv.ParseUint(r.FormValue("near"), 10, 32)
	q.Near = uint32(mmsi)
	if err != nil || mmsi == 0 {
		return fmt.Errorf("near is %.40q: give an MMSI, such as 235000001", r.FormValue("near"))
	}
	q.WithinM, err = strconv.ParseFloat(r.FormValue("within_m"), 64)
	if err == nil && q.WithinM > 0 && q.WithinM <= furthestNearM {
		return nil
	}
	return fmt.Errorf("within_m is %.40q: give metres, up to %d", r.FormValue("within_m"), furthestNearM)
}

// findPassages ends a range that has no end at the newest final.
func (d *Desk) findPassages(r *http.Request, whole passage.Question) (api.Passages, error) {
	var all []api.Passage
	var unread trail.Found
	for fromMs, began := whole.FromMs, time.Now(); fromMs <= whole.ToMs; {
		if len(all) >= mostPassages || time.Since(began) > passagesWithin {
			unread.Lack(fromMs, whole.ToMs, api.NotSearched)
			break
		}
		hour := whole
		hour.FromMs, hour.ToMs = fromMs, fromMs+min(whole.ToMs-fromMs, trail.WholeMs)
		found, err := d.searchHour(r, hour)
		if err != nil {
			return api.Passages{}, err
		}
		all, unread.Unread = passage.Join(append(all, found.Passages...)), append(unread.Unread, found.Unread...)
		if whole.ToMs == alerts.Now {
			whole.ToMs = found.LastMs()
		}
		if hour.ToMs >= found.LastMs() {
			break
		}
		fromMs = max(hour.ToMs+1, found.FirstMs)
	}
	gaps := unread.Gaps(whole.FromMs, whole.ToMs)
	return api.Passages{Passages: all, Complete: len(gaps) == 0, Gaps: gaps}, nil
}

// searchHour puts together every sector's findings.
func (d *Desk) searchHour(r *http.Request, hour passage.Question) (passage.Found, error) {
	all := passage.Found{FirstMs: math.MaxInt64}
	ask := func(q question) survey {
		s := d.survey(r, q)
		if s.problem != nil {
			all.Unread = append(all.Unread, api.TrailGap{FromMs: hour.FromMs, ToMs: hour.ToMs, Why: api.SectorUnavailable})
		}
		return s
	}
	if hour.Near != 0 {
		ship := ask(question{Topic: sightings, AtMs: alerts.Now, Trail: trail.Question{MMSI: hour.Near, FromMs: hour.FromMs, ToMs: hour.ToMs}})
		all.Unread = append(all.Unread, joined(ship, func(f findings) []api.TrailGap { return f.Trail.Unread })...)
		for _, seen := range joined(ship, func(f findings) []trail.Sighting { return f.Trail.Sightings }) {
			if seen.Final {
				hour.Course = append(hour.Course, seen.TrailPoint)
			}
		}
	}
	s := ask(question{Topic: passages, AtMs: alerts.Now, Passages: hour})
	if !s.anyAnswered() {
		return all, s.problem
	}
	for _, index := range s.having(hasAnswered) {
		found := s.bySector[index].Passages
		all.Passages, all.Unread = append(all.Passages, found.Passages...), append(all.Unread, found.Unread...)
		all.FirstMs = min(all.FirstMs, found.FirstMs)
	}
	return all, nil
}
