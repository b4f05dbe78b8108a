package bucket

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
)

const (
	// A request takes about as long as so many bytes do.
	leastRangeBytes = 128 << 10
	mostRangeBytes  = 16 << 20
)

// ErrShort says that an object has fewer bytes than it should.
var ErrShort = errors.New("the object is cut short")

// reader keeps the ranges that it has fetched. One that follows another is twice as long, so that reading through takes few requests.
type reader struct {
	get   func(offset, length int64, to io.Writer) error
	bytes int64

	mutex  sync.Mutex
	ranges []fetched
}

type fetched struct {
	offset  int64
	content []byte
}

func (f fetched) end() int64 { return f.offset + int64(len(f.content)) }

// NewReader reads parts of an object of a known size.
func NewReader(ctx context.Context, b Bucket, name string, size int64) io.ReaderAt {
	return &reader{bytes: size, get: func(offset, length int64, to io.Writer) error { return b.Get(ctx, name, offset, length, to) }}
}

func (r *reader) ReadAt(into []byte, offset int64) (n int, _ error) {
	for n < len(into) {
		at := offset + int64(n)
		if at >= r.bytes {
			return n, io.EOF
		}
		f, err := r.rangeAt(at)
		if err != nil {
			return n, err
		}
		n += copy(into[n:], f.content[at-f.offset:])
	}
	return n, nil
}

func (r *reader) rangeAt(at int64) (fetched, error) {
	r.mutex.Lock()
	ranges := r.ranges
	r.mutex.Unlock()
	offset, length := at-at%leastRangeBytes, int64(leastRangeBytes)
	for _, f := range slices.Backward(ranges) {
		if f.offset <= at && at < f.end() {
			return f, nil
		} else if f.end() == offset {
			length = min(2*int64(len(f.content)), mostRangeBytes)
		}
	}
	length = min(length, r.bytes-offset)
	content := bytes.NewBuffer(make([]byte, 0, length))
	if err := r.get(offset, length, content); err != nil {
		return fetched{}, err
	}
	if int64(content.Len()) != length {
		return fetched{}, ErrShort
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.ranges = append(r.ranges, fetched{offset, content.Bytes()})
	return r.ranges[len(r.ranges)-1], nil
}
