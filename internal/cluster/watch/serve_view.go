package watch

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"

	"coastpic/api/compact"
	"coastpic/internal/cluster/share"
	"coastpic/internal/coast"
)

// serveView streams each new second of a view, in the compact form.
func (h *Hub) serveView(w http.ResponseWriter, r *http.Request) error {
	selected, err := h.parseSelection(r.URL.Query())
	if err != nil {
		return err
	}
	held, err := h.parseAfter(r.URL.Query().Get("after"))
	if err != nil {
		return err
	}
	form, contentType, err := parseDoubts(r.URL.Query().Get("doubts"))
	if err != nil {
		return err
	}
	f := follower{hub: h, selected: selected, form: form, cursor: held}
	f.send = func(e *encoding) error { return e.clusters.writeFrame(w, selected.view) }
	if asked := r.URL.Query().Get("frames"); asked != "" {
		if asked != "differences" || form != doubtsForm {
			return badRequest{fmt.Errorf("frames is %q: give differences, with doubts=all, or leave it out", asked)}
		}
		defer h.differing.Add(-1)
		if h.differing.Add(1) <= mostDiffering {
			f.send, contentType = sendDifferences(r.Context(), w, selected.view), compact.DifferencesContentType
		}
	}
	return f.follow(w, r, contentType)
}

// mostDiffering bounds a node's streams of differences, since each keeps its last frames. Any more get whole ones.
const mostDiffering = 200

// sendDifferences takes each from what this reader was last sent. So one that skips seconds never needs a whole frame again.
func sendDifferences(ctx context.Context, w io.Writer, view coast.Bounds) func(*encoding) error {
	var differences compact.Differences
	return func(e *encoding) (err error) {
		var short []byte
		if !share.Compute(ctx, func() { short, err = differences.Shorten(e.clusters.header, e.clusters.body(view)) }) || err != nil {
			return errors.Join(ctx.Err(), err)
		}
		_, err = w.Write(append(compact.AppendHeader(nil, e.clusters.header, len(short)), short...))
		return err
	}
}

func parseDoubts(text string) (f form, contentType string, err error) {
	switch text {
	case "":
		return compactForm, compact.ContentType, nil
	case "all":
		return doubtsForm, compact.DoubtsContentType, nil
	}
	return 0, "", badRequest{fmt.Errorf("doubts is %q: give all, or leave it out", text)}
}

// parseAfter reads a list such as r01:5120,r02:5131.
func (h *Hub) parseAfter(text string) (cursor, error) {
	held := make(cursor, len(h.audiences))
	for pair := range strings.FieldsFuncSeq(text, isComma) {
		id, number, _ := strings.Cut(pair, ":")
		region, err := h.regionIndex(id)
		if err != nil {
			return nil, err
		}
		if held[region], err = strconv.ParseInt(number, 10, 63); err != nil {
			return nil, badRequest{fmt.Errorf("after holds %q: give each region as id:version", pair)}
		}
	}
	return held, nil
}

// servePastView answers with one second of a view: a frame for each region that has kept it.
func (h *Hub) servePastView(w http.ResponseWriter, r *http.Request) error {
	selected, err := h.parseSelection(r.URL.Query())
	if err != nil {
		return err
	}
	m, err := parseMoment(r.PathValue("time"), r.URL.Query().Get("revision"))
	if err != nil {
		return err
	}
	form, contentType, err := parseDoubts(r.URL.Query().Get("doubts"))
	if err != nil {
		return err
	}
	parts, failures := eachRegion(r.Context(), selected.regions(h.config.Layout()), func(ctx context.Context, region int) ([]byte, error) {
		q, err := h.locate(ctx, region, m)
		if err != nil {
			return nil, err
		}
		e, err := h.obtain(ctx, q, form)
		if err != nil {
			return nil, err
		}
		return e.clusters.appendFrame(nil, selected.view), nil
	})
	var body []byte
	for i, part := range parts {
		if failures[i] != nil && !errors.Is(failures[i], ErrNotKept) {
			return failures[i]
		}
		body = append(body, part...)
	}
	if len(parts) > 0 && len(body) == 0 {
		return failures[0]
	}
	send(w, contentType, body)
	return nil
}

// eachRegion does the same for several regions at once.
func eachRegion(ctx context.Context, regions []int, do func(context.Context, int) ([]byte, error)) ([][]byte, []error) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	answers, failures := make([][]byte, len(regions)), make([]error, len(regions))
	var all sync.WaitGroup
	for i, region := range regions {
		all.Go(func() { answers[i], failures[i] = do(ctx, region) })
	}
	all.Wait()
	return answers, failures
}
