package watch

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/deadline"
)

// form is a way of writing a picture down.
type form int

const (
	binaryForm form = iota
	jsonForm
	compactForm
)

const (
	// An encoding is dropped once nobody has asked for it for this long. JSON is large, and so are nine revisions a second.
	// Their readers all want them at once.
	encodingIdle, briefIdle = 1500 * time.Millisecond, 400 * time.Millisecond
	// A version that is still not to be had after this long is of no use to a stream.
	encodingTimeout, revisionTimeout = 5 * time.Second, 1200 * time.Millisecond
)

// encodings are the recent pictures that this node's readers want, each made once for them all.
type encodings struct {
	mu     sync.Mutex
	byName map[encodingName]*encoding
}

type encodingName struct {
	region int
	stamp
	form form
}

// encoding is a picture in one form. Its content may be read once done is closed.
type encoding struct {
	done   chan struct{}
	wanted time.Time // guarded by the encodings

	bytes    []byte
	clusters clusters // for the compact form
	err      error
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

// encode starts on an encoding, unless somebody already has. It does not wait.
func (h *Hub) encode(name encodingName) *encoding {
	h.encodings.mu.Lock()
	defer h.encodings.mu.Unlock()
	e := h.encodings.byName[name]
	if e == nil {
		e = &encoding{done: make(chan struct{})}
		h.encodings.byName[name] = e
		go h.fill(e, name)
	}
	e.wanted = time.Now()
	return e
}

// fill belongs to no one reader: the first may leave while others wait.
func (h *Hub) fill(e *encoding, name encodingName) {
	timeout := revisionTimeout
	if name.eager() {
		timeout = encodingTimeout
	}
	ctx, cancel := context.WithTimeout(h.running, timeout)
	defer cancel()
	if name.form == jsonForm {
		binary := h.encode(encodingName{name.region, name.stamp, binaryForm})
		if e.err = binary.wait(ctx); e.err == nil {
			// Before further revisions are drawn, or a node that is short of cores would draw them all and send none.
			e.bytes, e.err = h.toJSON(ctx, deadline.In(deadline.Picture), binary.bytes)
		}
	} else {
		q := about(name.region, name.stamp)
		q.RecentOnly = !name.eager()
		e.bytes, e.clusters, e.err = h.fetch(ctx, q, name.form)
	}
	close(e.done)
	h.audiences[name.region].wake(name.revision() == 0)
}

// toJSON turns a picture's binary form into JSON, in its turn.
func (h *Hub) toJSON(ctx context.Context, due time.Time, binary []byte) (text []byte, err error) {
	late := h.config.Queue.Do(ctx, due, func() { text, err = api.PictureJSON(binary) })
	return text, errors.Join(late, err)
}

// fetch gets the binary or the compact form from a replica.
func (h *Hub) fetch(ctx context.Context, q question, f form) ([]byte, clusters, error) {
	if q.Kind = wholePicture; f == compactForm {
		q.Kind = compactPicture
	}
	answer, err := h.ask(ctx, q)
	if err != nil || f != compactForm {
		return answer, clusters{}, err
	}
	indexed, err := indexClusters(answer)
	return answer, indexed, err
}

func (all *encodings) sweep() {
	all.mu.Lock()
	defer all.mu.Unlock()
	maps.DeleteFunc(all.byName, func(name encodingName, e *encoding) bool {
		switch {
		case !e.ready():
			return false
		case e.err != nil:
			return true
		case name.eager() && name.form != jsonForm:
			return time.Since(e.wanted) > encodingIdle
		}
		return time.Since(e.wanted) > briefIdle
	})
}
