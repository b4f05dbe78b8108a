package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"coastpic/api/compact"
)

// A node skips for a slow reader, but cannot see one behind the megabytes that a connection buffers. So the client reads on, and skips as a node would.
const skipAfter = 3 * time.Second

type receiver = func(compact.Header, []byte)

type frame struct {
	compact.Header
	data   []byte
	cameAt time.Time
}

// inbox holds the frames that have been read, and that the caller has yet to take.
type inbox struct {
	mu      sync.Mutex
	waiting []*frame
	spare   []*frame
}

// skipping runs read on another goroutine, and hands its frames to receive on this one.
func skipping(ctx context.Context, read func(context.Context, receiver) error, receive receiver) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var in inbox
	came, ended := make(chan struct{}, 1), make(chan error, 1)
	go func() {
		defer close(came)
		ended <- read(ctx, func(header compact.Header, data []byte) {
			in.put(header, data)
			select {
			case came <- struct{}{}:
			default:
			}
		})
	}()
	for range came {
		for f := in.next(nil); f != nil && ctx.Err() == nil; f = in.next(f) {
			receive(f.Header, f.data)
		}
	}
	return <-ended
}

// put queues a frame. If its region's oldest has waited too long, it replaces them all, and takes that one's turn, so that no region is starved.
func (in *inbox) put(header compact.Header, data []byte) {
	in.mu.Lock()
	defer in.mu.Unlock()
	f := new(frame)
	if last := len(in.spare) - 1; last >= 0 {
		f, in.spare = in.spare[last], in.spare[:last]
	}
	*f = frame{header, append(f.data[:0], data...), time.Now()}
	sameRegion := func(other *frame) bool { return other.Region == f.Region }
	at := slices.IndexFunc(in.waiting, sameRegion)
	if at >= 0 && time.Since(in.waiting[at].cameAt) >= skipAfter {
		f.cameAt = in.waiting[at].cameAt
		in.waiting = slices.Insert(slices.DeleteFunc(in.waiting, sameRegion), at, f)
	} else {
		in.waiting = append(in.waiting, f)
	}
}

// next takes back a frame that has been used, if any, and returns the first that waits, or nil.
func (in *inbox) next(used *frame) *frame {
	in.mu.Lock()
	defer in.mu.Unlock()
	if used != nil {
		in.spare = append(in.spare, used)
	}
	if len(in.waiting) == 0 {
		return nil
	}
	f := in.waiting[0]
	in.waiting = slices.Delete(in.waiting, 0, 1)
	return f
}
