package gateway

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"strings"

	"coastpic/api"
	"coastpic/internal/cluster/throttle"
)

// peekTimeMs returns a scan's time, or 0 if the head of its body does not show it. The body can still be read from its start.
func peekTimeMs(r *http.Request) (int64, error) {
	head, err := io.ReadAll(io.LimitReader(r.Body, throttle.HeadBytes))
	if err != nil {
		return 0, fmt.Errorf("%w: %w", errNotReceived, err)
	}
	r.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(bytes.NewReader(head), r.Body), r.Body}
	switch strings.ToLower(r.Header.Get("Content-Encoding")) {
	case "", "identity":
	case "gzip":
		head = gunzipHead(head)
	default: // zstd unpacks nothing until it has a whole block
		return 0, nil
	}
	return api.Skim{Data: head, Binary: isProtobuf(r.Header.Get("Content-Type"))}.TimeMs(), nil
}

func gunzipHead(packed []byte) (head []byte) {
	reader := gunzippers.Get().(*gzip.Reader)
	defer gunzippers.Put(reader)
	if reader.Reset(bytes.NewReader(packed)) == nil {
		head, _ = io.ReadAll(io.LimitReader(reader, throttle.HeadBytes)) // it is cut short, and gives what it can
	}
	return head
}
