package watch

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/deadline"
	"coastpic/internal/scope"
)

// form is a way of writing a picture down.
type form int

const (
	binaryForm form = iota
	jsonForm
	compactForm
	doubtsForm // compact, with the doubts
)

func (f form) isCompact() bool { return f == compactForm || f == doubtsForm }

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
	spare  [][]byte // that JSON has been sent from. At 60 MB a second, it was a sixth of a node's garbage
}

type encodingName struct {
	region int
	stamp
	form form
	// streamed is, for a revision in between, the last of its second that the reader has had. Readers that keep up all have the same.
	streamed int
	sight    *scope.Sight // nil for the whole picture
}

// encoding is a picture in one form. Its content may be read once done is closed.
type encoding struct {
	done   chan struct{}
	wanted time.Time // guarded by the encodings
	// holders have yet to send it. If one never says that it has, the bytes are only left to the collector.
	holders atomic.Int32

	bytes    []byte
	clusters clusters // for the compact form
	err      error
	decoded  decoded // of the binary form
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

// encode starts on an encoding, unless somebody already has. It does not wait. Whoever will read the JSON must hold it.
func (h *Hub) encode(name encodingName, hold bool) *encoding {
	h.encodings.mu.Lock()
	defer h.encodings.mu.Unlock()
	e := h.encodings.byName[name]
	if e == nil {
		e = &encoding{done: make(chan struct{})}
		h.encodings.byName[name] = e
		go h.fill(e, name)
	}
	if e.wanted = time.Now(); hold {
		e.holders.Add(1)
	}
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
	if name.sight != nil {
		e.err = h.fillNarrowed(ctx, e, name)
	} else if name.form == jsonForm {
		binary := h.encode(encodingName{name.region, name.stamp, binaryForm, name.streamed, nil}, false)
		if e.err = binary.wait(ctx); e.err == nil {
			// Before further revisions are drawn, or a node that is short of cores would draw them all and send none.
			e.bytes, e.err = h.toJSON(ctx, deadline.In(deadline.Picture), binary.bytes)
		}
	} else {
		q := about(name.region, name.stamp)
		q.RecentOnly, q.Streamed = !name.eager(), name.streamed
		e.bytes, e.clusters, e.err = h.fetch(ctx, q, name.form)
	}
	close(e.done)
	h.audiences[name.region].wake(name.revision() == 0)
}

// toJSON turns a picture's binary form into JSON, in its turn.
func (h *Hub) toJSON(ctx context.Context, due time.Time, binary []byte) (text []byte, err error) {
	late := h.config.Queue.Do(ctx, due, func() { text, err = api.AppendPictureJSON(h.encodings.room(len(binary)*9/4), binary) })
	return text, errors.Join(late, err)
}

// fetch gets the binary or the compact form from a replica.
func (h *Hub) fetch(ctx context.Context, q question, f form) ([]byte, clusters, error) {
	if q.Kind = wholePicture; f.isCompact() {
		q.Kind = compactPicture
	}
	answer, err := h.ask(ctx, q)
	if err != nil || !f.isCompact() {
		return answer, clusters{}, err
	}
	indexed, err := indexClusters(answer, f)
	return answer, indexed, err
}

// room returns an empty buffer that holds some bytes, and not very many more.
func (all *encodings) room(bytes int) []byte {
	all.mu.Lock()
	at := slices.IndexFunc(all.spare, func(b []byte) bool { return bytes <= cap(b) && cap(b) <= 2*bytes })
	if at < 0 {
		all.mu.Unlock()
		return make([]byte, 0, bytes+bytes/8)
	}
	defer all.mu.Unlock()
	b := all.spare[at]
	all.spare = slices.Delete(all.spare, at, at+1)
	return b[:0]
}

// drop forgets those of some regions. Whoever waits for one still gets it.
func (all *encodings) drop(regions []int) {
	all.mu.Lock()
	defer all.mu.Unlock()
	maps.DeleteFunc(all.byName, func(name encodingName, _ *encoding) bool { return slices.Contains(regions, name.region) })
}

func (all *encodings) sweep() {
	const mostSpareBytes = 64 << 20
	all.mu.Lock()
	defer all.mu.Unlock()
	for name, e := range all.byName {
		idle := briefIdle
		if name.eager() && name.form != jsonForm {
			idle = encodingIdle
		}
		if !e.ready() || e.err == nil && time.Since(e.wanted) <= idle {
			continue
		}
		if delete(all.byName, name); name.form == jsonForm && e.err == nil && e.holders.Load() == 0 {
			all.spare = append(all.spare, e.bytes)
		}
	}
	bytes := 0
	for at, b := range slices.Backward(all.spare) {
		if bytes += cap(b); bytes > mostSpareBytes {
			all.spare = slices.Delete(all.spare, 0, at+1)
			break
		}
	}
}
