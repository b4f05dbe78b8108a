package watch

import (
	"context"
	"sync"
	"time"
)

// form is a way of writing a picture down.
type form int

const (
	binaryForm form = iota
	jsonForm
	compactForm
	formCount
)

const (
	// An encoding is dropped once nobody has asked for it for this long: JSON is large.
	// The readers of a revision all want it at once, and there can be nine a second.
	encodingIdle, revisionIdle = 1500 * time.Millisecond, 400 * time.Millisecond
	// A version that is still not to be had after this long is of no use to a stream.
	encodingTimeout = 5 * time.Second
	// By this long after it was cut, a revision is late and the next has been cut, so it is not worth beginning.
	// A reader that has only just resumed gives it a little time all the same.
	revisionWithin, resumedWithin = 1100 * time.Millisecond, 250 * time.Millisecond
)

// version is one entry of a feed, with the encodings that this node's readers share.
type version struct {
	stamp
	region int
	heard  time.Time

	mu        sync.Mutex
	encodings [formCount]*encoding
}

// encoding is a picture in one form. Its content may be read once done is closed.
type encoding struct {
	done   chan struct{}
	wanted time.Time // guarded by the version

	bytes []byte
	tiles tiles // for the compact form
	err   error
}

func (e *encoding) ready() bool {
	select {
	case <-e.done:
		return true
	default:
		return false
	}
}

func (e *encoding) wait(ctx context.Context) error {
	select {
	case <-e.done:
		return e.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// encode starts on a form of a version, unless somebody already has. It does not wait.
func (h *Hub) encode(v *version, f form) *encoding {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.encodings[f] == nil {
		e := &encoding{done: make(chan struct{})}
		v.encodings[f] = e
		go h.fill(e, v, f)
	}
	v.encodings[f].wanted = time.Now()
	return v.encodings[f]
}

// fill belongs to no one reader: the first may leave while others wait.
func (h *Hub) fill(e *encoding, v *version, f form) {
	ctx, cancel := context.WithTimeout(h.running, v.patience())
	defer cancel()
	if f == jsonForm {
		binary := h.encode(v, binaryForm)
		if e.err = binary.wait(ctx); e.err == nil {
			e.bytes, e.err = h.toJSON(binary.bytes)
		}
	} else {
		q := question{Region: v.region, TimeMs: v.timeMs, Revision: v.revision, Version: v.version, RecentOnly: !v.eager()}
		e.bytes, e.tiles, e.err = h.fetch(ctx, q, f)
	}
	close(e.done)
	h.feeds[v.region].wake(v.revision == 0)
}

func (v *version) patience() time.Duration {
	if v.eager() {
		return encodingTimeout
	}
	return max(revisionWithin-time.Since(v.heard), resumedWithin)
}

// fetch gets the binary or the compact form from a replica.
func (h *Hub) fetch(ctx context.Context, q question, f form) ([]byte, tiles, error) {
	if q.Kind = wholePicture; f == compactForm {
		q.Kind = compactPicture
	}
	answer, err := h.ask(ctx, q)
	if err != nil || f != compactForm {
		return answer, tiles{}, err
	}
	indexed, err := indexTiles(answer)
	return answer, indexed, err
}

func (v *version) sweep(now time.Time) {
	v.mu.Lock()
	defer v.mu.Unlock()
	idle := encodingIdle
	if !v.eager() {
		idle = revisionIdle
	}
	for f, e := range v.encodings {
		if e != nil && e.ready() && (e.err != nil || now.Sub(e.wanted) > idle) {
			v.encodings[f] = nil
		}
	}
}
