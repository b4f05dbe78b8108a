package watch

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/deadline"
	"coastpic/internal/cluster/share"
	"coastpic/internal/scope"
	"coastpic/internal/sleep"
)

const jsonType, binaryType = "application/json", "application/x-protobuf"

// askForRoomEvery is twice for each new picture.
const askForRoomEvery = 500 * time.Millisecond

func (h *Hub) servePicture(w http.ResponseWriter, r *http.Request) error {
	f, contentType := jsonForm, jsonType
	if strings.Contains(r.Header.Get("Accept"), "protobuf") {
		f, contentType = binaryForm, binaryType
	}
	e, err := h.obtainRequested(r, f)
	for err == nil && !share.HasRoom(r.Context(), e.bytes, share.Untried) {
		e.holders.Add(-1)
		if !sleep.For(r.Context(), askForRoomEvery) {
			return r.Context().Err()
		}
		e, err = h.obtainRequested(r, f)
	}
	if err != nil {
		return err
	}
	w.Header().Add("Vary", "Accept")
	if send(w, contentType, e.bytes) { // or the connection may still be reading them
		e.holders.Add(-1)
	}
	return nil
}

func (h *Hub) obtainRequested(r *http.Request, f form) (*encoding, error) {
	ctx, cancel := context.WithTimeout(r.Context(), answerTimeout)
	defer cancel()
	q, err := h.locateRequest(ctx, r)
	if err != nil {
		return nil, err
	}
	q.MayBeStored, err = strconv.ParseBool(cmp.Or(r.URL.Query().Get("stored"), "false"))
	if err != nil {
		return nil, badRequest{errors.New("give stored=true, or leave it out")}
	}
	return h.obtain(ctx, q, f)
}

func (h *Hub) locateRequest(ctx context.Context, r *http.Request) (question, error) {
	region, err := h.regionIndex(r.PathValue("region"))
	if err != nil {
		return question{}, err
	}
	m, err := parseMoment(r.PathValue("time"), r.URL.Query().Get("revision"))
	if err != nil {
		return question{}, err
	}
	return h.locate(ctx, region, m)
}

// Latest returns a region's newest picture, from whichever replica has it, under whatever rules.
func (h *Hub) Latest(ctx context.Context, region int) (*api.Picture, error) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	q, err := h.locate(ctx, region, moment{latest: true})
	if err != nil {
		return nil, err
	}
	binary, _, err := h.fetch(ctx, q, binaryForm)
	if err != nil {
		return nil, err
	}
	picture := new(api.Picture)
	return picture, picture.UnmarshalBinary(binary)
}

// recent reports whether a question is about one of the feed's versions, whose encodings readers share.
func (h *Hub) recent(q question) bool {
	return q.Version.timeMs() == q.TimeMs && h.sectorOf(q.Region).feed.known().has(q.Version)
}

// obtain returns a picture in one form, or as much of it as the caller's scope shows.
func (h *Hub) obtain(ctx context.Context, q question, f form) (*encoding, error) {
	name := encodingName{q.Region, q.Version, f, 0, scope.Of(ctx)}
	if h.recent(q) {
		e := h.encode(name, true)
		if err := e.wait(ctx); err == nil || q.Version.eager() || ctx.Err() != nil { // a revision that streams have passed over can still be had
			return e, err
		}
	}
	if !f.isCompact() || name.sight != nil { // the place is not kept while the picture is sent, or readers that stall would have them all
		select {
		case h.unshared <- struct{}{}:
			defer func() { <-h.unshared }()
		case <-ctx.Done():
			return nil, errors.New("this node is making too many old pictures: try again, or another node")
		}
	}
	if name.sight != nil {
		return h.fetchNarrowed(ctx, q, name)
	}
	e := new(encoding)
	if e.bytes, e.clusters, e.err = h.fetch(ctx, q, f); e.err == nil && f == jsonForm {
		e.bytes, e.err = h.toJSON(ctx, deadline.In(deadline.Past), e.bytes)
	}
	return e, e.err
}

// send reports whether the body has gone out.
func send(w http.ResponseWriter, contentType string, body []byte) bool {
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	out := http.NewResponseController(w)
	// Errors mean that the reader has gone, and there is nobody to tell.
	_ = out.SetWriteDeadline(time.Now().Add(writeTimeout))
	_, err := w.Write(body)
	err = errors.Join(err, out.Flush())
	_ = out.SetWriteDeadline(time.Time{})
	return err == nil
}
