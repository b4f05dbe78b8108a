package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"net/http"
)

// pool is a client's connections.
type pool struct {
	shared *http.Client // one to each node, if that speaks HTTP/2
	apart  *http.Client // one for each request under way, so that it waits behind no other
	calls  *http.Client // likewise, and no report takes them
	inUse  context.Context
	endUse context.CancelFunc
}

func newPool(model *http.Transport) *pool {
	apart := model.Clone()
	apart.Protocols, apart.TLSNextProto = new(http.Protocols), nil
	apart.Protocols.SetHTTP1(true)
	apart.TLSClientConfig = cmp.Or(apart.TLSClientConfig, &tls.Config{})
	// A new connection may send ten packets, so they had better be full.
	apart.TLSClientConfig.NextProtos, apart.TLSClientConfig.DynamicRecordSizingDisabled = nil, true
	p := &pool{shared: &http.Client{Transport: model.Clone()}, apart: &http.Client{Transport: apart}, calls: &http.Client{Transport: apart.Clone()}}
	p.inUse, p.endUse = context.WithCancel(context.Background())
	return p
}

func (p *pool) client(apart, reserved bool) *http.Client {
	switch {
	case reserved:
		return p.calls
	case apart:
		return p.apart
	}
	return p.shared
}

// retire ends the pool's probes. Other requests may finish.
func (p *pool) retire() {
	p.endUse()
	p.closeIdle()
}

func (p *pool) closeIdle() {
	p.shared.CloseIdleConnections()
	p.apart.CloseIdleConnections()
	p.calls.CloseIdleConnections()
}

// adopt reports whether it has put a pool in the place of another.
func (c *Client) adopt(p *pool) bool {
	c.adopting.Lock()
	defer c.adopting.Unlock()
	if p == c.pool.Load() || p.inUse.Err() != nil {
		return false
	}
	c.pool.Swap(p).retire()
	return true
}

// discard retires a pool, unless it has been adopted.
func (c *Client) discard(p *pool) {
	c.adopting.Lock()
	defer c.adopting.Unlock()
	if p != c.pool.Load() {
		p.retire()
	}
}
