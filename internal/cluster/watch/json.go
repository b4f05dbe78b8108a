package watch

import (
	"bytes"
	"sync"

	"golang.org/x/sync/errgroup"

	"coastpic/api"
)

// pieces lends the buffers in which JSON is written, before its length is known.
var pieces = sync.Pool{New: func() any { return new([]byte) }}

// toJSON turns a picture's binary form into JSON, on as many cores as are free.
func (h *Hub) toJSON(binary []byte) ([]byte, error) {
	picture, err := api.NewJSONPieces(binary)
	if err != nil {
		return nil, err
	}
	texts := make([][]byte, picture.Count())
	var writers errgroup.Group
	for i := range texts {
		buffer := pieces.Get().(*[]byte)
		defer pieces.Put(buffer)
		h.writing <- struct{}{}
		writers.Go(func() (err error) {
			defer func() { <-h.writing }()
			*buffer, err = picture.Append((*buffer)[:0], i)
			texts[i] = *buffer
			return err
		})
	}
	if err := writers.Wait(); err != nil {
		return nil, err
	}
	return bytes.Join(texts, nil), nil
}
