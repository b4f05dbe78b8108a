package client

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"coastpic/api/compact"
)

// watchedReader gives its request up if the node leaves one read waiting for too long. Neither the caller's time nor the link's is held against it.
type watchedReader struct {
	io.Reader
	alarm    *time.Timer
	patience time.Duration
	pulse    *pulse
}

func (p *pulse) watch(body io.Reader, patience time.Duration) *watchedReader {
	w := &watchedReader{Reader: body, patience: patience, pulse: p}
	w.alarm = time.AfterFunc(patience, w.check)
	return w
}

func (w *watchedReader) Read(b []byte) (int, error) {
	w.pulse.signs.Add(1)
	defer w.pulse.signs.Add(1)
	w.alarm.Reset(w.patience * 4 / 5)
	defer w.alarm.Stop()
	return w.Reader.Read(b)
}

// check spends the last fifth of the patience. A probe's answer comes behind all that the node had written, so after it the silence is the node's.
func (w *watchedReader) check() {
	p, signs := w.pulse, w.pulse.signs.Load()
	for signs%2 == 0 {
		heard := p.heardAlone()
		p.await(w.patience * 3 / 5)
		select {
		case <-time.After(w.patience / 5):
		case <-p.ctx.Done():
			return
		}
		if p.signs.Load() != signs {
			return
		}
		if p.heardAlone() == heard {
			p.abandon()
			return
		}
	}
}

// heardAlone counts what has come over the request's line, if that carries nothing else, and so no probe.
func (p *pulse) heardAlone() int64 {
	if l := p.line.Load(); l != nil && !l.shared.Load() {
		return l.heard.Load() + l.transit().packetsIn
	}
	return 0
}

// overdue takes a stream's pulse when any of its regions is late with a picture. The stream as a whole
// may be far from silent: its node can die between one region's picture of a second and the next's.
type overdue struct {
	after   time.Duration
	pulse   atomic.Pointer[pulse] // of the present request
	regions map[string]*time.Timer
	missing sync.Map // the regions that its node could not reach, and has not sent since
}

func (c *Client) newOverdue() *overdue {
	return &overdue{after: c.config.Patience * 4 / 5, regions: map[string]*time.Timer{}}
}

func (o *overdue) hear(header compact.Header) {
	o.missing.Delete(header.Region)
	if timer := o.regions[header.Region]; timer == nil {
		o.regions[header.Region] = time.AfterFunc(o.after, func() { o.pulse.Load().take() })
	} else if header.Revision == 0 {
		timer.Reset(o.after)
	}
}

// takeWhileSilent takes a stream's pulse whenever it has been silent for a while, until ctx ends. A late
// report has spent half of its 2 s before its revision is even cut, so a reader of revisions cannot wait to miss a picture.
func (o *overdue) takeWhileSilent(ctx context.Context, every time.Duration) {
	for signs, ticks := int64(0), time.Tick(every); ctx.Err() == nil; <-ticks {
		if p := o.pulse.Load(); p != nil {
			if p.signs.Load() == signs {
				p.take()
			}
			signs = p.signs.Load()
		}
	}
}
