package watch

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"time"

	"coastpic/api"
	"coastpic/internal/tracking/parallel"
)

// pieces lends the buffers in which JSON is written, before its length is known.
var pieces = sync.Pool{New: func() any { return new([]byte) }}

// toJSON turns a picture's binary form into JSON, in its turn and on as many cores as are free.
func (h *Hub) toJSON(ctx context.Context, due time.Time, binary []byte) (whole []byte, err error) {
	picture, err := api.NewJSONPieces(binary)
	if err != nil {
		return nil, err
	}
	texts, failures := make([][]byte, picture.Count()), make([]error, picture.Count())
	err = h.config.Queue.Do(ctx, due, func() {
		parallel.Each(len(texts), 1, func(i int) { texts[i], failures[i] = picture.Append((*pieces.Get().(*[]byte))[:0], i) })
		whole = bytes.Join(texts, nil)
		for i := range texts {
			pieces.Put(new(texts[i]))
		}
	})
	return whole, errors.Join(append(failures, err)...)
}
