package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"coastpic/api"
	"coastpic/api/compact"
)

// attempt sends a scan to one node once the window has room, and again if it had to give way or its differences were not understood.
func (c *Client) attempt(
	ctx context.Context, r request, scan *api.Scan, whole func() []byte, until time.Time, read func(io.Reader) error,
) error {
	for {
		differences := c.encode(&r, scan, whole)
		if differences == nil {
			c.link.noteSize(len(r.body))
		} else { // a lost packet holds up as many reports, however few bytes they take
			c.link.noteSize(typicalPackedReportBytes * len(scan.Tracks))
		}
		place, err := c.window.enter(ctx, until, c.turns.rankOf(scan), len(r.body))
		if err != nil {
			return err
		}
		if differences != nil && time.Since(place.joinedAt) > slowFrom { // there may be nearer bases now
			differences = c.encode(&r, scan, whole)
			c.window.resize(place, len(r.body))
		}
		if differences != nil {
			c.turns.noteSettingOut(scan)
			r.node.bases.noteSettingOut(differences)
		}
		sending, end := context.WithCancelCause(ctx)
		stop := context.AfterFunc(place.held, func() { end(errGaveWay) })
		err = c.sendScan(sending, r, place, until, read)
		stop()
		end(nil)
		if differences != nil && r.node.bases.noteAnswer(differences, err) {
			continue
		}
		if err == nil || !errors.Is(context.Cause(sending), errGaveWay) {
			return err
		}
		c.tellFailure(scan, nil)
	}
}

// encode gives a request its body, as differences if it can.
func (c *Client) encode(r *request, scan *api.Scan, whole func() []byte) *difference {
	if c.window.isFitted() && !c.config.JSON {
		if d := r.node.bases.encode(scan); d != nil {
			r.body, r.encoding = d.body, compact.PartEncoding
			return d
		}
	}
	r.body, r.encoding = whole(), c.encoding()
	return nil
}

// sendScan chooses a scan's connection, sends it, and gives up its place in the window.
func (c *Client) sendScan(ctx context.Context, r request, place *place, until time.Time, read func(io.Reader) error) error {
	if place.measures {
		c.measure(ctx, r.node)
	}
	roundTrip, apart := c.link.roundTrip(), c.link.goesApart()
	congested, _ := c.window.state()
	behindOthers := place.underWayBytes > place.bytes && (congested || place.underWayBytes-place.bytes > leastWindowBytes/4)
	// Reports that go apart leave a connection free each second, unless they are held up.
	r.reserved = r.reserved || r.urgent && behindOthers && (!apart || congested && r.node.reserve.isIdle(c.pool.Load()))
	r.apart = apart || r.reserved
	if apart && r.node.isWarming(roundTrip) && !r.reserved && (!r.urgent || !behindOthers) {
		r.apart = false
		c.openSpare(place.held, r.node)
	}
	if !r.reserved && (roundTrip >= farFrom || congested) { // a new connection would cross a full link's queue three times
		c.keepReserve(ctx, r.node)
	}
	r.connected = func() { c.window.setOut(place) }
	r.begun = func(_ http.Header, l *line) {
		if took := time.Since(place.setOutAt); l != nil && took > roundTrip+queuedAfter {
			c.link.noteLine(took, l.transit())
		}
	}
	err := c.sendUnlessStale(ctx, r, place, until, read)
	_, refused := errors.AsType[*StatusError](err)
	c.window.leave(place, err == nil || refused, err == nil)
	return err
}

// sendUnlessStale leaves the next connection to a newer scan, if this one has waited for it until it could no longer count.
func (c *Client) sendUnlessStale(ctx context.Context, r request, place *place, until time.Time, read func(io.Reader) error) error {
	roundTrip := c.link.roundTrip()
	if until.IsZero() || r.urgent || !r.apart {
		return c.send(ctx, r, read)
	}
	attempt, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer time.AfterFunc(time.Until(until)-roundTrip/2-time.Second, func() {
		if c.window.waitsBeforeNewer(place) {
			cancel(errNoRoom)
		}
	}).Stop()
	err := c.send(attempt, r, read)
	if err != nil && errors.Is(context.Cause(attempt), errNoRoom) {
		return errNoRoom
	}
	return err
}

// measure times a probe, which must have the link to itself. If it fails, so will the scan that follows.
func (c *Client) measure(ctx context.Context, n *node) {
	took, err := c.timeProbe(ctx, n)
	if err == nil && c.window.patience() > 0 && took > c.link.roundTrip()+allowedQueue { // one lost packet must not end the pacing
		took, err = c.timeProbe(ctx, n)
	}
	if err != nil {
		return
	}
	if took >= 2*max(queuedAfter, c.link.roundTrip()) {
		defer c.window.open() // the link was not full
	}
	c.link.measured(took)
}

func (c *Client) timeProbe(ctx context.Context, n *node) (took time.Duration, _ error) {
	var asked time.Time
	err := c.send(ctx, request{node: n, path: "/healthz", connected: func() { asked = time.Now() }}, func(io.Reader) error {
		took = time.Since(asked)
		return nil
	})
	return took, err
}
