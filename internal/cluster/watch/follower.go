package watch

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"
)

const (
	// A reader that holds up one picture for this long is slow, and skips to the newest.
	slowWrite = 500 * time.Millisecond
	// A reader that holds one up for this long is gone.
	writeTimeout = 60 * time.Second
)

// follower is one console's stream. It has no queue, only a cursor into the feeds, so a slow reader
// holds on to nothing but the one picture that it is being sent.
type follower struct {
	hub       *Hub
	selected  selection
	revisions bool // of earlier seconds, as well as each new second
	form      form
	cursor    cursor
	// send writes one picture. The cursor already includes it.
	send func(*encoding) error

	began     time.Time
	thinUntil time.Time
	regions   []int
	woken     chan struct{}
	progress  []progress // by region
}

type progress struct {
	alive bool
	skip  bool
	// awaited is sent next even if newer versions come meanwhile. A node that is too busy to keep
	// up would otherwise chase the newest for ever, and send nothing.
	awaited  *version
	encoding *encoding
}

func (f *follower) wake() {
	select {
	case f.woken <- struct{}{}:
	default:
	}
}

// follow streams pictures until the reader leaves, or would be better served by another node.
func (f *follower) follow(w http.ResponseWriter, r *http.Request, contentType string) error {
	h := f.hub
	f.began, f.woken, f.progress = time.Now(), make(chan struct{}, 1), make([]progress, len(h.feeds))
	f.joinFeeds()
	defer f.leaveFeeds()
	h.awaitFirstPicture(r.Context(), f.regions)
	if len(f.regions) > 0 && !slices.ContainsFunc(f.regions, h.alive) {
		return errOutOfReach
	}
	h.metrics.streams.Inc()
	defer h.metrics.streams.Dec()

	w.Header().Set("Content-Type", contentType)
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("X-Accel-Buffering", "no") // or a proxy in front would hold pictures back
	w.WriteHeader(http.StatusOK)
	out := http.NewResponseController(w)
	if out.Flush() == nil {
		h.metrics.endings.WithLabelValues(f.run(r.Context(), out)).Inc()
	}
	return nil
}

func (f *follower) joinFeeds() {
	f.regions = f.selected.regions(f.hub.config.Layout)
	for _, region := range f.regions {
		f.hub.feeds[region].join(f)
	}
}

func (f *follower) leaveFeeds() {
	for _, region := range f.regions {
		f.hub.feeds[region].leave(f)
	}
}

// run returns why the stream ended.
func (f *follower) run(ctx context.Context, out *http.ResponseController) string {
	check := time.NewTicker(f.checkEvery())
	defer check.Stop()
	for {
		if f.lostRegion() {
			return "out_of_reach"
		}
		if err := f.sendWhatIsReady(out); errors.Is(err, errOutOfReach) {
			return "out_of_reach"
		} else if err != nil {
			return "reader_left"
		}
		select {
		case <-f.woken:
		case <-check.C:
		case <-ctx.Done():
			return "reader_left"
		case <-f.hub.running.Done():
			return "node_stopped"
		}
	}
}

// checkEvery is how often the stream looks for what no version would wake it for.
func (f *follower) checkEvery() time.Duration {
	if f.revisions {
		return holdUpFor / 8
	}
	return heartbeat
}

// lostRegion reports whether a region has died during this stream. One that was dead from the start
// does not count, or it would cost a console all the others.
func (f *follower) lostRegion() bool {
	for _, region := range f.regions {
		alive := f.hub.alive(region)
		if f.progress[region].alive && !alive {
			return true
		}
		f.progress[region].alive = alive
	}
	return false
}

// sendWhatIsReady sends one picture of each region that has one, so that no region waits for another.
func (f *follower) sendWhatIsReady(out *http.ResponseController) error {
	for _, region := range f.regions {
		p := &f.progress[region]
		if p.alive && (p.awaited == nil || f.revisions) {
			f.prepare(region, p)
		}
		if p.awaited == nil {
			continue
		}
		if !p.encoding.ready() {
			if f.overtaken(p.awaited) {
				f.noteDelay(p.awaited)
				f.cursor[region], p.awaited, p.encoding = p.awaited.version, nil, nil
				f.wake()
			}
			continue
		}
		v, e := p.awaited, p.encoding
		p.awaited, p.encoding = nil, nil
		if err := f.deliver(out, v, e); err != nil {
			return err
		}
		f.noteDelay(v)
		f.wake()
	}
	return nil
}

// prepare starts on all that is due, so that revisions are computed side by side, and awaits the first.
func (f *follower) prepare(region int, p *progress) {
	due := f.hub.feeds[region].after(f.cursor[region], f.revisions, p.skip)
	for _, v := range slices.DeleteFunc(due, f.thinsOut) {
		if e := f.hub.encode(v, f.form); p.awaited == nil {
			p.awaited, p.encoding, p.skip = v, e, false
		}
	}
}

func (f *follower) deliver(out *http.ResponseController, v *version, e *encoding) error {
	if e.err != nil && v.eager() {
		return fmt.Errorf("%w: %w", errOutOfReach, e.err)
	}
	f.cursor[v.region] = v.version
	if e.err != nil {
		return nil // a later revision will make up for it
	}
	start := time.Now()
	_ = out.SetWriteDeadline(start.Add(writeTimeout)) // if the connection is broken, the write says so
	if err := f.send(e); err != nil {
		return err
	}
	if err := out.Flush(); err != nil {
		return err
	}
	_ = out.SetWriteDeadline(time.Time{}) // over HTTP/2 it would end a stream that is merely idle
	if time.Since(start) > slowWrite {
		f.hub.metrics.slowWrites.Inc()
		for _, region := range f.regions {
			f.progress[region] = progress{alive: f.progress[region].alive, skip: true}
		}
	} else if v.revision == 0 {
		f.hub.metrics.delay.Observe(time.Since(time.UnixMilli(v.timeMs)).Seconds())
	}
	return nil
}
