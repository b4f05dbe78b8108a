package archive

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/answer"
	"coastpic/internal/cluster/archive/table"
	"coastpic/internal/coast"
)

// A reader that takes nothing for this long loses its turn.
const exportStallLimit = 20 * time.Second

// ServeReports answers GET /v1/regions/{region}/reports from this node's replica of the region's sector.
// A report is listed by the region in which it lies, or by the nearest one of its site's sector.
func (h *History) ServeReports(w http.ResponseWriter, r *http.Request) {
	box, err := boxParameter(r)
	if err != nil {
		answer.Errorf(w, http.StatusBadRequest, "%v", err)
		return
	}
	layout := h.Layout()
	h.serveLines(w, r, layout, OfReports, func(a *Archive, region int, fromMs, toMs int64, lines *bufio.Writer) error {
		if keptMs, _ := a.unexpiredFromMs(); a.lastRead().OldestMs() <= toMs && toMs < keptMs {
			return errReportsExpired
		}
		known, eras := layout, layout.Eras(region)
		count := len(eras)
		inAnyEra := func(lat, lon float64) bool {
			return slices.ContainsFunc(eras[:count], func(era coast.Era) bool { return era.Lists(lat, lon) })
		}
		wanted := table.Selection{FromMs: fromMs, ToMs: toMs, Within: inAnyEra, Box: box}
		return a.Reports(r.Context(), wanted, func(report *api.LoggedReport) error {
			if now := h.Layout(); now != known { // the sector may divide while the export waits, and that ends the last era
				known, eras = now, now.Eras(region)
			}
			at := slices.IndexFunc(eras[:count], func(era coast.Era) bool { return report.LoggedMs < era.UntilMs })
			// One that was sent to its site's former sector was not judged there.
			if report.Verdict == api.Retry || at < 0 || count > 1 && !eras[at].Lists(report.Lat, report.Lon) {
				return nil
			}
			_, err := lines.Write(append(report.AppendJSON(lines.AvailableBuffer()), '\n'))
			return err
		})
	})
}

// serveLines answers with JSON Lines from the archive of the request's region, and says what the range lacks.
func (h *History) serveLines(w http.ResponseWriter, r *http.Request, layout *coast.Layout, of Contents, write func(a *Archive, region int, fromMs, toMs int64, lines *bufio.Writer) error) {
	region, _ := layout.RegionIndex(r.PathValue("region")) // the node has found its replica
	fromMs, fromErr := timeParameter(r, "from_ms", math.MinInt64)
	toMs, toErr := timeParameter(r, "to_ms", math.MaxInt64)
	if err := errors.Join(fromErr, toErr); err != nil {
		answer.Errorf(w, http.StatusBadRequest, "%v", err)
		return
	}
	w.Header().Set("Content-Type", "application/x-ndjson")
	client := &exportClient{ResponseWriter: w}
	lines := bufio.NewWriterSize(client, 256<<10)
	a := h.Sector(layout.Regions[region].Sector)
	gaps := a.Gaps(r.Context(), of, fromMs, toMs)
	if len(gaps) > 0 {
		list, _ := json.Marshal(gaps) // it has only strings and numbers
		w.Header().Set(api.GapsHeader, string(list))
	}
	allGone := slices.Contains(gaps, api.TrailGap{FromMs: max(fromMs, 0), ToMs: toMs, Why: api.NotKept})
	switch err := write(a, region, fromMs, toMs, lines); {
	case err == nil && of == OfReports && allGone && !client.begun && lines.Buffered() == 0:
		answer.Errorf(w, http.StatusNotFound, "the reports of that time are not kept: see GET /v1/history")
	case err == nil:
		_ = lines.Flush() // fails only if the client has gone
	case client.begun:
		// Only a broken connection can tell the client that what it has is not all.
		panic(http.ErrAbortHandler)
	case errors.Is(err, errReportsExpired):
		answer.Errorf(w, http.StatusNotFound, "the reports of that time have expired, and only its tracks are kept: see GET /v1/history")
	default:
		answer.Errorf(w, http.StatusServiceUnavailable, "%v", err)
	}
}

type exportClient struct {
	http.ResponseWriter
	begun bool
}

func (c *exportClient) Write(b []byte) (int, error) {
	c.begun = true
	_ = http.NewResponseController(c.ResponseWriter).SetWriteDeadline(time.Now().Add(exportStallLimit))
	return c.ResponseWriter.Write(b)
}

// boxParameter returns nil if the request has none.
func boxParameter(r *http.Request) (*coast.Bounds, error) {
	text := r.URL.Query().Get("bbox")
	if text == "" {
		return nil, nil
	}
	box, err := coast.ParseBox(text)
	return &box, err
}

func timeParameter(r *http.Request, name string, absent int64) (int64, error) {
	text := r.URL.Query().Get(name)
	if text == "" {
		return absent, nil
	}
	ms, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%s is %.40q: give Unix milliseconds", name, text)
	}
	return ms, nil
}
