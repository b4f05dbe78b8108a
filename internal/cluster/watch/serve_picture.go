package watch

import (
	"context"
	"errors"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"
)

const jsonType, binaryType = "application/json", "application/x-protobuf"

func (h *Hub) servePicture(w http.ResponseWriter, r *http.Request) error {
	ctx, cancel := context.WithTimeout(r.Context(), answerTimeout)
	defer cancel()
	q, v, err := h.locateRequest(ctx, r)
	if err != nil {
		return err
	}
	if v == nil {
		select {
		case h.unshared <- struct{}{}:
			defer func() { <-h.unshared }()
		case <-ctx.Done():
			return errors.New("this node is sending too many old pictures: try again, or another node")
		}
	}
	f, contentType := jsonForm, jsonType
	if strings.Contains(r.Header.Get("Accept"), "protobuf") {
		f, contentType = binaryForm, binaryType
	}
	e, err := h.obtain(ctx, q, v, f)
	if err != nil {
		return err
	}
	w.Header().Add("Vary", "Accept")
	send(w, contentType, e.bytes)
	return nil
}

func (h *Hub) locateRequest(ctx context.Context, r *http.Request) (question, *version, error) {
	region, err := h.regionIndex(r.PathValue("region"))
	if err != nil {
		return question{}, nil, err
	}
	m, err := parseMoment(r.PathValue("time"), r.URL.Query().Get("revision"))
	if err != nil {
		return question{}, nil, err
	}
	return h.locate(ctx, region, m)
}

// locate works out which picture a moment means. It returns the feed's version too, if there is one.
func (h *Hub) locate(ctx context.Context, region int, m moment) (question, *version, error) {
	h.awaitFirstPicture(ctx, []int{region})
	feed, alive := h.feeds[region], h.alive(region)
	latest := feed.latest()
	switch {
	case (latest == nil || !alive) && m.latest:
		return question{}, nil, errOutOfReach
	case m.latest:
		m.timeMs = latest.timeMs
	case alive && latest != nil && m.timeMs > latest.timeMs+1000:
		return question{}, nil, ErrNotKept
	}
	v, known := feed.find(m.timeMs, m.revision)
	if known && (alive || v.final || m.revision != Newest) {
		return question{Region: region, TimeMs: v.timeMs, Revision: v.revision, Version: v.version}, v, nil
	}
	q := question{Region: region, TimeMs: m.timeMs, Revision: m.revision, Version: feed.newest().version}
	if !alive {
		q.Version = math.MaxInt64 // nobody in reach can vouch for what is newest, or absent
	}
	return q, nil, nil
}

// obtain returns a picture in one form. Recent ones are shared between readers.
func (h *Hub) obtain(ctx context.Context, q question, v *version, f form) (*encoding, error) {
	if v != nil {
		e := h.encode(v, f)
		if err := e.wait(ctx); err == nil || v.eager() || ctx.Err() != nil { // a revision that streams have passed over can still be had
			return e, err
		}
	}
	e := new(encoding)
	if e.bytes, e.tiles, e.err = h.fetch(ctx, q, f); e.err == nil && f == jsonForm {
		if e.err = h.awaitSpare(ctx); e.err == nil {
			e.bytes, e.err = h.toJSON(e.bytes)
		}
	}
	return e, e.err
}

func send(w http.ResponseWriter, contentType string, body []byte) {
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	out := http.NewResponseController(w)
	// Errors mean that the reader has gone, and there is nobody to tell.
	_ = out.SetWriteDeadline(time.Now().Add(writeTimeout))
	_, _ = w.Write(body)
	_ = out.Flush()
	_ = out.SetWriteDeadline(time.Time{})
}
