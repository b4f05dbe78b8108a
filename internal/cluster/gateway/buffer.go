package gateway

import (
	"errors"
	"io"
	"math/bits"
	"sync"
	"sync/atomic"
)

const (
	// mostHeldBytes bounds the bodies of all sites together.
	mostHeldBytes = 512 << 20
	// Nobody is charged for a spare buffer, so a large one is not kept.
	mostSpareBytes = 1 << 20
)

var (
	errNoRoom   = errors.New("this node holds as many scans as it can: send it again, to another node if you can")
	errTooLarge = errors.New("the scan is too large")
)

// spareBuffers are used again, since under overload most scans are received several times, and read once.
// There is a pool for each power of two, so that a small request never holds more than it is charged for.
var spareBuffers [bits.UintSize]sync.Pool

func sizeClass(bytes int) int {
	const least = 4 << 10
	return bits.Len(uint(max(bytes, least) - 1))
}

// buffer is memory for a body, counted against its site and against the node.
type buffer struct {
	charge *charge
	node   *atomic.Int64
	data   []byte
}

// grow makes room for some bytes in all, and keeps those that it has.
func (b *buffer) grow(bytes int) error {
	class := sizeClass(bytes)
	more := 1<<class - cap(b.data)
	if b.node.Load()+int64(more) > mostHeldBytes {
		return errNoRoom
	}
	if err := b.charge.add(more); err != nil {
		return err
	}
	larger, _ := spareBuffers[class].Get().(*[]byte)
	if larger == nil {
		larger = new(make([]byte, 0, 1<<class))
	}
	kept := append(*larger, b.data...)
	b.release()
	b.data = kept
	b.node.Add(int64(cap(kept)))
	return nil
}

// release may be called again. The site stays charged, since the body's texts live on in its reports and its answer.
func (b *buffer) release() {
	b.node.Add(-int64(cap(b.data)))
	if size := cap(b.data); size > 0 && size <= mostSpareBytes {
		spareBuffers[sizeClass(size)].Put(new(b.data[:0]))
	}
	b.data = nil
}

// fill reads a source to its end.
func (b *buffer) fill(source io.Reader, likelyBytes, limitBytes int) error {
	err := b.grow(min(likelyBytes, limitBytes))
	for err == nil && len(b.data) <= limitBytes {
		if len(b.data) == cap(b.data) {
			err = b.growIfMore(source, limitBytes)
			continue
		}
		var n int
		n, err = source.Read(b.data[len(b.data):cap(b.data)])
		b.data = b.data[:len(b.data)+n]
	}
	switch {
	case len(b.data) > limitBytes:
		return errTooLarge
	case errors.Is(err, io.EOF):
		return nil
	}
	return err
}

// growIfMore doubles a full buffer, unless its source has ended.
func (b *buffer) growIfMore(source io.Reader, limitBytes int) error {
	var next [1]byte
	if _, err := io.ReadFull(source, next[:]); err != nil {
		return err
	}
	if len(b.data) >= limitBytes {
		return errTooLarge
	}
	if err := b.grow(len(b.data) + 1); err != nil {
		return err
	}
	b.data = append(b.data, next[0])
	return nil
}
