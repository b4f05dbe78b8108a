package client

import (
	"context"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"coastpic/api"
)

// A node that cannot reach a sector lists the other sectors' alerts, and says which it lacks. Another node may reach that one.

// listers remembers which node last listed each sector that the node in use lacked.
type listers struct {
	bySector sync.Map
	turn     atomic.Int64 // of the next node to try
}

// OutstandingAlertsOf asks other nodes for some sectors that a list has lacked. The answer lacks those that none of them has, and may have other
// sectors' alerts too. It waits for nodes that may be dead, so do not hold the first list back for it. Each call tries a few nodes more.
func (c *Client) OutstandingAlertsOf(ctx context.Context, kind api.AlertKind, sectors []string) Alerts {
	page := alertsPage{Alerts: Alerts{MissingSectors: slices.Clone(sectors)}}
	c.completePage(ctx, outstanding(kind), &page)
	return page.Alerts
}

// completePage adds what other nodes say of a page's missing sectors.
func (c *Client) completePage(ctx context.Context, r request, page *alertsPage) {
	type answer struct {
		from *node
		page alertsPage
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	nodes := c.nodesFor(page.MissingSectors)
	answers := make(chan answer, len(nodes))
	for _, n := range nodes {
		go func() {
			a, r := answer{from: n}, r
			r.node = n
			a.err = c.send(ctx, r, func(body io.Reader) error { return decode(body, jsonType, &a.page) })
			answers <- a
		}()
	}
	for left := len(nodes); left > 0 && len(page.MissingSectors) > 0; left-- {
		a := <-answers
		page.MissingSectors = slices.DeleteFunc(page.MissingSectors, func(sector string) bool {
			if a.err != nil || slices.Contains(a.page.MissingSectors, sector) {
				c.listers.bySector.CompareAndDelete(sector, a.from)
				return false
			}
			c.listers.bySector.Store(sector, a.from)
			return true
		})
		if a.err == nil {
			page.join(a.page)
		}
	}
}

// nodesFor returns the nodes that last listed some sectors, and a few others if one of those has none.
func (c *Client) nodesFor(sectors []string) (nodes []*node) {
	const triedAtOnce = 5
	add := func(n *node) {
		if !slices.Contains(nodes, n) {
			nodes = append(nodes, n)
		}
	}
	seeks := false
	for _, sector := range sectors {
		known, _ := c.listers.bySector.Load(sector)
		if n, found := known.(*node); found {
			add(n)
		} else {
			seeks = true
		}
	}
	if !seeks {
		return nodes
	}
	count, inUse := min(triedAtOnce+1, int64(len(c.nodes))), c.node(c.current.Load())
	for first, k := c.listers.turn.Add(count), int64(0); k < count; k++ {
		if n := c.node(first + k); n != inUse {
			add(n)
		}
	}
	return nodes
}

// join adds the alerts that a page lacks. It is then complete only as far back as both were.
func (p *alertsPage) join(other alertsPage) {
	listed := make(map[string]bool, len(p.Alerts.Alerts))
	for i := range p.Alerts.Alerts {
		listed[p.Alerts.Alerts[i].ID] = true
	}
	p.Alerts.Alerts = append(p.Alerts.Alerts, slices.DeleteFunc(other.Alerts.Alerts, func(a api.Alert) bool { return listed[a.ID] })...)
	p.CompleteFromMs = max(p.CompleteFromMs, other.CompleteFromMs)
}
