package archive

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"net/http"

	"coastpic/internal/sector"
)

// ServeMail answers GET /v1/regions/{region}/mail with what the region's sector has logged besides its own sites' reports.
func (h *History) ServeMail(w http.ResponseWriter, r *http.Request) {
	h.serveLines(w, r, h.Layout(), OfReports, func(a *Archive, _ int, fromMs, toMs int64, lines *bufio.Writer) error {
		encoder := json.NewEncoder(lines)
		return a.mail(r.Context(), fromMs, toMs, func(logged sector.Logged) error { return encoder.Encode(logged) })
	})
}

// mail calls each for all the mail and the acts that were logged while the log's clock was between two times.
func (a *Archive) mail(ctx context.Context, fromMs, toMs int64, each func(sector.Logged) error) error {
	done, err := a.admit(ctx, a.exporting)
	if err != nil {
		return err
	}
	defer done()
	last := a.answeredThrough()
	if a.applied.Load() >= last && fromMs > a.clockMs.Load() {
		return nil
	}
	e, err := a.entriesFrom(ctx, max(fromMs, a.wantedFromMs()))
	if err != nil {
		return err
	}
	e.passesExpired = true
	pace := a.requestPace()
	for e.next <= last {
		pace.Yield(ctx)
		entry, err := e.read(ctx)
		if errors.Is(err, errEnd) {
			return errStartedAgain
		}
		if e.clockMs > toMs {
			break
		}
		if line, listed := sector.LoggedOf(e.clockMs, entry.Record); err == nil && listed {
			err = each(line)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
