package node

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/nats-io/nats.go"

	"coastpic/api"
	"coastpic/internal/cluster/archive"
	"coastpic/internal/cluster/desk"
	"coastpic/internal/cluster/gateway"
	"coastpic/internal/sleep"
)

const (
	censusSubject = "node.census"
	// A census waits for the least, and for as many round trips as a new connection takes.
	leastCensusWait, mostCensusWait, censusRoundTrips = 400 * time.Millisecond, 3 * time.Second, 3
	// However many consoles ask, the nodes are asked no more often than this.
	censusFreshFor = 250 * time.Millisecond
)

// censusReturn is what one node knows that the others do not.
type censusReturn struct {
	Node      string                     `json:"node"`
	NotReady  string                     `json:"not_ready"`
	Traffic   map[string]gateway.Traffic `json:"traffic"`
	Audits    []api.SiteAudit            `json:"audits"`
	History   archive.Status             `json:"history"`
	Up        time.Duration              `json:"up,omitempty"`         // how long it has counted that traffic
	StartedMs int64                      `json:"started_ms,omitempty"` // tells one run of the node from the next

	logged map[string]desk.Contact // what the logs say, in a return that is no node's
}

// census asks every node for its return, when somebody wants to know.
type census struct {
	bus       *nats.Conn
	own       func() censusReturn
	reachable func() int           // how many nodes to wait for
	roundTrip func() time.Duration // to the furthest of them
	traffic   trafficMemory

	mu      sleep.Mutex
	taken   time.Time
	returns []censusReturn
}

func (c *census) answer(question *nats.Msg) {
	var asker censusReturn
	if json.Unmarshal(question.Data, &asker) == nil {
		c.traffic.note(asker)
	}
	if text, err := json.Marshal(c.own()); err == nil {
		_ = question.Respond(text) // the asker goes on without it
	}
}

// take returns the returns of the nodes that answer in time, in order of node. They must not be changed.
func (c *census) take(ctx context.Context) []censusReturn {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.taken) > censusFreshFor {
		c.returns = c.gather(context.WithoutCancel(ctx)) // others wait for it too
		slices.SortFunc(c.returns, func(a, b censusReturn) int { return strings.Compare(a.Node, b.Node) })
		for _, r := range c.returns {
			c.traffic.note(r)
		}
		c.taken = time.Now()
	}
	return c.returns
}

func (c *census) patience() time.Duration {
	return min(leastCensusWait+censusRoundTrips*c.roundTrip(), mostCensusWait)
}

func (c *census) gather(ctx context.Context) []censusReturn {
	ctx, cancel := context.WithTimeout(ctx, c.patience())
	defer cancel()
	returns := []censusReturn{c.own()}
	inbox, err := c.bus.SubscribeSync(c.bus.NewInbox())
	if err != nil {
		return returns
	}
	defer func() { _ = inbox.Unsubscribe() }()
	own, _ := json.Marshal(returns[0].onlyTraffic()) // for the node that its consoles turn to, if this one dies
	if c.bus.PublishRequest(censusSubject, inbox.Subject, own) != nil {
		return returns
	}
	for wanted := c.reachable(); len(returns) < wanted; {
		message, err := inbox.NextMsgWithContext(ctx)
		if err != nil {
			break
		}
		var r censusReturn
		if json.Unmarshal(message.Data, &r) == nil && r.Node != returns[0].Node {
			returns = append(returns, r)
		}
	}
	return returns
}
