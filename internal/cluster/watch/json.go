package watch

import (
	"bytes"
	"errors"
	"sync"

	"coastpic/api"
	"coastpic/internal/tracking/parallel"
)

// pieces lends the buffers in which JSON is written, before its length is known.
var pieces = sync.Pool{New: func() any { return new([]byte) }}

// toJSON turns a picture's binary form into JSON, on as many cores as are free.
func (h *Hub) toJSON(binary []byte) ([]byte, error) {
	picture, err := api.NewJSONPieces(binary)
	if err != nil {
		return nil, err
	}
	h.writing <- struct{}{}
	defer func() { <-h.writing }()
	texts, failures := make([][]byte, picture.Count()), make([]error, picture.Count())
	parallel.Each(len(texts), 1, func(i int) { texts[i], failures[i] = picture.Append((*pieces.Get().(*[]byte))[:0], i) })
	whole := bytes.Join(texts, nil)
	for i := range texts {
		pieces.Put(new(texts[i]))
	}
	return whole, errors.Join(failures...)
}
