package watch

import (
	"io"
	"net"
	"net/http"
)

// serveEvents streams whole pictures as server-sent events. They are never cut down to the bbox,
// or their digests would not hold.
func (h *Hub) serveEvents(w http.ResponseWriter, r *http.Request) error {
	selected, err := h.parseSelection(r.URL.Query())
	if err != nil {
		return err
	}
	revisions, err := wantsAllRevisions(r.URL.Query())
	if err != nil {
		return err
	}
	held, err := parseCursor(r.Header.Get("Last-Event-ID"), len(h.audiences))
	if err != nil {
		return badRequest{err}
	}
	f := follower{hub: h, selected: selected, revisions: revisions, form: jsonForm, cursor: held}
	f.send = func(e *encoding) error { return writeEvent(w, held, e.bytes) }
	return f.follow(w, r, "text/event-stream")
}

func writeEvent(w io.Writer, held cursor, picture []byte) error {
	start := append(held.appendID([]byte("id: ")), "\ndata: "...)
	_, err := (&net.Buffers{start, picture, []byte("\n\n")}).WriteTo(w)
	return err
}
