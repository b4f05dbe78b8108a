package gateway

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zstd"
)

const (
	// A scan that takes longer than this to arrive is late anyway.
	readWithin = 12 * time.Second
	// mostHeldBytes bounds the bodies of all sites together.
	mostHeldBytes = 512 << 20
	// A scan may wait only while its site holds less than this. A late one also needs the whole node to, and
	// so the longest backlog leaves room for scans that can still count. It is about a second's work.
	mostWaitingBytes = mostHeldBytes / 8
	// A client's word about its length is believed only this far, before the bytes have come.
	mostBytesAhead = 1 << 20
	zstdWindow     = 8 << 20 // the most that HTTP allows (RFC 9659)
)

var errNoRoom = errors.New("this node holds as many scans as it can: send it again, to another node if you can")

// texts are used again: under overload most scans are received several times, and read once.
var texts = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// meteredBody reads one request's body, and counts it against the node's memory and its site's until it is released.
type meteredBody struct {
	source     io.Reader
	node, site *atomic.Int64
	text       *bytes.Buffer
	bytes      int64
}

func (b *meteredBody) Read(p []byte) (int, error) {
	n, err := b.source.Read(p)
	b.bytes += int64(n)
	if b.site.Add(int64(n)); b.node.Add(int64(n)) > mostHeldBytes {
		return n, errNoRoom
	}
	return n, err
}

// release ends the use of what read returned. It may be called again.
func (b *meteredBody) release() {
	b.node.Add(-b.bytes)
	b.site.Add(-b.bytes)
	if b.text != nil && b.text.Cap() <= 2*mostBytesAhead {
		b.text.Reset()
		texts.Put(b.text)
	}
	b.text, b.bytes = nil, 0
}

// read returns the unpacked body. The limit holds for it both packed and unpacked.
func (b *meteredBody) read(w http.ResponseWriter, r *http.Request, limitBytes int64) ([]byte, *unusable) {
	control := http.NewResponseController(w)
	_ = control.SetReadDeadline(time.Now().Add(readWithin)) // every real connection can
	unpacked, refusal := unpack(http.MaxBytesReader(w, r.Body, limitBytes), r.Header.Get("Content-Encoding"))
	if refusal != nil {
		return nil, refusal
	}
	defer unpacked.Close()
	b.source = http.MaxBytesReader(w, unpacked, limitBytes)

	b.text = texts.Get().(*bytes.Buffer)
	b.text.Grow(int(min(max(r.ContentLength, 0), mostBytesAhead)) + bytes.MinRead)
	_, err := b.text.ReadFrom(b)
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return nil, &unusable{http.StatusRequestEntityTooLarge, fmt.Errorf("the scan is larger than %d bytes: send it in parts", limitBytes)}
	} else if errors.Is(err, errNoRoom) {
		return nil, &unusable{http.StatusServiceUnavailable, err}
	} else if err != nil {
		return nil, &unusable{http.StatusBadRequest, fmt.Errorf("reading the body: %w", err)}
	}
	_ = control.SetReadDeadline(time.Time{})
	return b.text.Bytes(), nil
}

func unpack(body io.ReadCloser, encoding string) (io.ReadCloser, *unusable) {
	switch strings.ToLower(encoding) {
	case "", "identity":
		return body, nil
	case "gzip":
		reader, err := gzip.NewReader(body)
		if err != nil {
			return nil, &unusable{http.StatusBadRequest, fmt.Errorf("the body is not gzip: %w", err)}
		}
		return reader, nil
	case "zstd":
		reader, err := zstd.NewReader(body, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(zstdWindow))
		if err != nil {
			return nil, &unusable{http.StatusBadRequest, fmt.Errorf("the body is not zstd: %w", err)}
		}
		return reader.IOReadCloser(), nil
	}
	return nil, &unusable{http.StatusUnsupportedMediaType, fmt.Errorf("the Content-Encoding is %.40q: use gzip, zstd or none", encoding)}
}
