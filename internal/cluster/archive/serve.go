package archive

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/answer"
	"coastpic/internal/cluster/archive/shelf"
	"coastpic/internal/cluster/archive/table"
	"coastpic/internal/region"
)

// A reader that takes nothing for this long loses its turn.
const exportStallLimit = 20 * time.Second

// ServeReports answers GET /v1/regions/{region}/reports from this node's replica.
func (h *History) ServeReports(w http.ResponseWriter, r *http.Request) {
	index, _ := h.config.Layout.Slot(r.PathValue("region")) // the node has found its replica
	fromMs, fromErr := timeParameter(r, "from_ms", math.MinInt64)
	toMs, toErr := timeParameter(r, "to_ms", math.MaxInt64)
	if err := errors.Join(fromErr, toErr); err != nil {
		answer.Errorf(w, http.StatusBadRequest, "%v", err)
		return
	}
	w.Header().Set("Content-Type", "application/x-ndjson")
	client := &exportClient{ResponseWriter: w}
	lines := bufio.NewWriterSize(client, 256<<10)
	err := h.archives[index].writeLines(r.Context(), fromMs, toMs, r.URL.Query().Get("margins") == "true", lines)
	switch {
	case err == nil:
		_ = lines.Flush() // fails only if the client has gone
	case client.begun:
		// Only a broken connection can tell the client that what it has is not all.
		panic(http.ErrAbortHandler)
	default:
		answer.Errorf(w, http.StatusServiceUnavailable, "%v", err)
	}
}

// writeLines writes an export. With margins it holds all that the region's finals are a function of, so
// of the settlements only those that changed one. Any whose record a restore has lost come last.
func (a *Archive) writeLines(ctx context.Context, fromMs, toMs int64, margins bool, lines *bufio.Writer) error {
	writeReport := func(report *api.LoggedReport) error {
		_, err := lines.Write(append(report.AppendJSON(lines.AvailableBuffer()), '\n'))
		return err
	}
	if !margins {
		return a.Reports(ctx, fromMs, toMs, writeReport)
	}
	var settledMs int64
	listed := map[int64]bool{}
	err := a.export(ctx, fromMs, toMs, func(entry *table.Entry) error {
		if entry.Record.Scan != nil {
			return eachReport(entry, writeReport)
		}
		if s := entry.Record.Settlement; s != nil {
			stands := s.TimeMs > settledMs
			if settledMs = max(settledMs, s.TimeMs); !stands || !s.Amends() {
				return nil
			}
			listed[s.TimeMs] = true
		}
		return json.NewEncoder(lines).Encode(seamLine{entry.Record.Handover, entry.Record.Settlement, entry.StampMs})
	})
	if err != nil {
		return err
	}
	return a.settledAfterTheirStretch(ctx, shelf.Times{MinMs: fromMs, MaxMs: toMs}, func(s *region.Settlement, seal *shelf.Seal) error {
		if listed[s.TimeMs] {
			return nil
		}
		return json.NewEncoder(lines).Encode(seamLine{Settlement: s, LoggedMs: seal.StartMs + stretchMs})
	})
}

type seamLine struct {
	Handover   *region.Handover   `json:"handover,omitempty"`
	Settlement *region.Settlement `json:"settlement,omitempty"`
	LoggedMs   int64              `json:"logged_ms"`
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
