package client

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"coastpic/api"
)

// Reports that go apart have dozens of connections, which overflow a thin link's queue whatever each one's TCP does. A call for help would
// lose its packets among theirs. So it has a connection of its own, and on a jammed link the reports give way until it is answered.

var errGaveWay = errors.New("the scan gave way to a call for help")

// callers remembers whose calls the cluster has lately acknowledged. Their repeats clear no link, or one beacon would keep a site dark.
type callers struct {
	mu sync.Mutex
	at map[api.Call]time.Time
}

func gistOf(call api.Call) api.Call {
	return api.Call{Kind: call.Kind, MMSI: call.MMSI, Text: call.Text, Lat: api.Optional[float64]{Given: call.Located()}}
}

const callerKeptFor = 3 * time.Minute

func (k *callers) hasNews(calls []api.Call) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.ContainsFunc(calls, func(call api.Call) bool { return time.Since(k.at[gistOf(call)]) > callerKeptFor })
}

func (k *callers) note(calls []api.Call) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.at == nil {
		k.at = map[api.Call]time.Time{}
	}
	maps.DeleteFunc(k.at, func(_ api.Call, at time.Time) bool { return time.Since(at) > callerKeptFor })
	for _, call := range calls {
		k.at[gistOf(call)] = time.Now()
	}
}

// isJammed reports whether reports that go apart are late for a queue. Slow start leaves small exchanges prompt, and random loss leaves some reports so.
func (c *Client) isJammed() bool {
	return c.link.goesApart() && c.link.hasQueue() && c.window.isBehind()
}

// keepWayClear clears the link for a call if it is jammed, now or before release is called. Reports then wait for that, or for a minute.
func (c *Client) keepWayClear(ctx context.Context, r request) (cleared bool, release func()) {
	const lookEvery = 250 * time.Millisecond
	ctx, release = context.WithTimeout(ctx, 2*longestSilence)
	defer c.copyToFormer(ctx, r)
	if c.isJammed() {
		c.clearWay(ctx)
		return true, release
	}
	go func() {
		for pause(ctx, lookEvery) {
			if c.isJammed() {
				c.clearWay(ctx)
				c.sendCopy(ctx, r, c.node(c.current.Load())) // since the call's own connection may have backed off
				return
			}
		}
	}()
	return false, release
}

// clearWay returns once even the thinnest link's queue has room for a packet.
func (c *Client) clearWay(ctx context.Context) {
	const reportsEndWithin, packetLeavesWithin = 50 * time.Millisecond, time.Second
	context.AfterFunc(ctx, c.window.evict())
	pause(ctx, reportsEndWithin)
	c.pool.Load().apart.CloseIdleConnections() // which ends their handshakes too
	pause(ctx, packetLeavesWithin)
}

func pause(ctx context.Context, length time.Duration) (whole bool) {
	select {
	case <-time.After(length):
		return true
	case <-ctx.Done():
		return false
	}
}

// copyToFormer is for a client that has just left a node, perhaps only for a jam's silence, and has no connection for calls to the next yet.
func (c *Client) copyToFormer(ctx context.Context, r request) {
	via := c.pool.Load()
	i := slices.IndexFunc(c.nodes, func(n *node) bool { return n.reserve.isIdle(via) })
	if i >= 0 && !c.node(c.current.Load()).reserve.isIdle(via) {
		go c.sendCopy(ctx, r, c.nodes[i])
	}
}

// sendCopy sends a call once more. Nobody waits for that answer.
func (c *Client) sendCopy(ctx context.Context, r request, to *node) {
	out, err := http.NewRequestWithContext(ctx, http.MethodPost, to.url+r.path, bytes.NewReader(r.body))
	if err != nil {
		return // the call itself fails so too
	}
	out.Header = c.header(r)
	if answer, err := c.pool.Load().calls.Do(out); err == nil {
		defer answer.Body.Close()
		drain(answer)
	}
}

// keepReserve opens the connection for calls, or keeps it open. A probe may be stuck in a queue when a call comes, so they are as rare as can be.
func (c *Client) keepReserve(ctx context.Context, n *node) {
	every := keepEvery
	if n.reserve.isIdle(c.pool.Load()) {
		every = idleKeptFor
	}
	if n.reserve.begin(every, 1) {
		go c.probe(context.WithoutCancel(ctx), n, &n.reserve, c.pool.Load(), 2*longestSilence)
	}
}
