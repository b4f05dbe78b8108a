// Package census gathers what each node alone knows, such as its sites' traffic and the state of its history.
package census

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/archive"
	"coastpic/internal/cluster/desk"
	"coastpic/internal/cluster/gateway"
	"coastpic/internal/cluster/planner"
	"coastpic/internal/cluster/transport"
	"coastpic/internal/sleep"
)

const (
	// A Census waits for the least, and for as many round trips as a new connection takes.
	leastCensusWait, censusRoundTrips = 400 * time.Millisecond, 3
	// LongestWait bounds that.
	LongestWait = 3 * time.Second
	// However many consoles ask, the nodes are asked no more often than this.
	censusFreshFor = 250 * time.Millisecond
)

var censusCall = transport.Call{Name: "node.census", Lane: transport.Questions}

// Return is what one node knows that the others do not.
type Return struct {
	Node      string                     `json:"node"`
	NotReady  string                     `json:"not_ready"`
	Traffic   map[string]gateway.Traffic `json:"traffic"`
	Audits    []api.SiteAudit            `json:"audits"`
	History   archive.Status             `json:"history"`
	Processor *planner.Node              `json:"processor,omitempty"`
	Warnings  []string                   `json:"warnings,omitempty"`
	Up        time.Duration              `json:"up,omitempty"`         // how long it has counted that traffic
	StartedMs int64                      `json:"started_ms,omitempty"` // tells one run of the node from the next

	Logged map[string]desk.Contact `json:"-"` // what the logs say, in a return that is no node's
}

// Census asks every node for its return, when somebody wants to know.
type Census struct {
	transport *transport.Transport
	own       func() Return
	others    func() []string      // the nodes to wait for
	roundTrip func() time.Duration // to the furthest of them
	traffic   trafficMemory

	mu      sleep.Mutex
	taken   time.Time
	returns []Return
}

// New answers other nodes' calls with own, and waits for the nodes that others names.
func New(t *transport.Transport, own func() Return, others func() []string, roundTrip func() time.Duration) *Census {
	c := &Census{transport: t, own: own, others: others, roundTrip: roundTrip}
	t.Answer(censusCall, c.answer)
	return c
}

func (c *Census) answer(_ context.Context, question []byte) ([]byte, error) {
	var asker Return
	if json.Unmarshal(question, &asker) == nil {
		c.traffic.note(asker)
	}
	return json.Marshal(c.own())
}

// Take returns the returns of the nodes that answer in time, in order of node. They must not be changed.
func (c *Census) Take(ctx context.Context) []Return {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.taken) > censusFreshFor {
		c.returns = c.gather(context.WithoutCancel(ctx)) // others wait for it too
		slices.SortFunc(c.returns, func(a, b Return) int { return strings.Compare(a.Node, b.Node) })
		for _, r := range c.returns {
			c.traffic.note(r)
		}
		c.taken = time.Now()
	}
	return c.returns
}

// Patience is how long a census waits for the other nodes.
func (c *Census) Patience() time.Duration {
	return min(leastCensusWait+censusRoundTrips*c.roundTrip(), LongestWait)
}

func (c *Census) gather(ctx context.Context) []Return {
	ctx, cancel := context.WithTimeout(ctx, c.Patience())
	defer cancel()
	returns := []Return{c.own()}
	own, _ := json.Marshal(returns[0].onlyTraffic()) // for the node that its consoles turn to, if this one dies
	others := c.others()
	answers := make(chan []byte, len(others))
	for _, node := range others {
		go func() {
			answer, _ := c.transport.Ask(ctx, node, censusCall, own) // the census goes on without it
			answers <- answer
		}()
	}
	for range others {
		var r Return
		if json.Unmarshal(<-answers, &r) == nil {
			returns = append(returns, r)
		}
	}
	return returns
}

// TrafficBesides returns the traffic that some returns do not count: that of dead nodes, and of earlier runs.
func (c *Census) TrafficBesides(returns []Return) map[string]gateway.Traffic {
	return c.traffic.besides(returns)
}
