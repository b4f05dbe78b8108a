package bubble

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"coastpic/client"
	"coastpic/internal/cluster/launch"
	"coastpic/internal/cluster/node"
	"coastpic/internal/cluster/settings"
	"coastpic/internal/cluster/setup"
	"coastpic/internal/coast"
	"coastpic/internal/trial/faults"
	"coastpic/internal/trial/rig"
	"coastpic/internal/trial/virtual"
)

// Plan describes a cluster.
type Plan struct {
	Coast     coast.Coast
	Nodes     int                  // three if zero
	Centres   []string             // of the first nodes
	Witnesses int                  // how many of the last nodes
	Edition   string               // of the first program
	Seed      uint64               // of what power cuts drop
	Configure func(*settings.Node) // optional: called before each start of a node
	TraceFile string               // where a failed test leaves its trace; without one it shows the trace's end
}

// Cluster is a running cluster. Its nodes are numbered from 0. Machines and Network make the faults.
type Cluster struct {
	faults.Simulated
	Dir string // as `coastpic init` wrote it, on the real disk

	t     *testing.T
	plan  Plan
	trace trace
}

// Start runs a cluster until the test ends, and returns once it is ready. Call it within Test, once.
func Start(t *testing.T, plan Plan) *Cluster {
	t.Helper()
	c := Install(t, plan)
	for i, m := range c.Machines {
		if err := node.PermitFounding(c.DataDir(i)); err != nil {
			t.Fatal(err)
		}
		m.Start()
	}
	c.AwaitReady()
	return c
}

// Install is Start, but leaves the machines off. From now on every client in the process reaches them, and nothing else.
func Install(t *testing.T, plan Plan) *Cluster {
	t.Helper()
	c := &Cluster{t: t, plan: plan, Dir: t.TempDir()}
	var err error
	c.trace, err = openTrace(t, plan.TraceFile)
	c.must(err)
	c.Network, c.Logger = virtual.NewNetwork(), c.trace.logger(func() bool { return false })
	http.DefaultTransport = &http.Transport{DialContext: c.Network.Dial}
	// The disks are mounted under a plain file, so a call that goes round package disk fails.
	mounts := filepath.Join(c.Dir, "use-package-disk")
	c.must(os.WriteFile(mounts, nil, 0o600))
	for i := range cmp.Or(plan.Nodes, 3) {
		name, ip := fmt.Sprint("n", i+1), net.IPv4(127, 0, 1, byte(i+1)) // clients may speak plain HTTP only on loopback
		c.Members = append(c.Members, settings.Member{Name: name, URL: fmt.Sprintf("http://%s:1", ip), Bus: fmt.Sprint(ip, ":2"), Log: fmt.Sprint(ip, ":3")})
		c.Members[i].Witness = i >= cmp.Or(plan.Nodes, 3)-plan.Witnesses
		if i < len(plan.Centres) {
			c.Members[i].Centre = plan.Centres[i]
		}
		c.Nodes = append(c.Nodes, client.Node{Name: name, URL: c.Members[i].URL})
		c.Machines = append(c.Machines, c.Network.NewMachine(ip, filepath.Join(mounts, name), plan.Seed<<8+uint64(i), c.program(name)))
		c.Machines[i].Install(plan.Edition)
	}
	coastFile := filepath.Join(c.Dir, "coast.json")
	rig.WriteCoast(t, coastFile, plan.Coast)
	tokens, err := setup.Write(setup.Plan{Dir: c.Dir, CoastFile: coastFile, Nodes: c.Members})
	c.must(err)
	c.SiteTokens, c.ConsoleToken, c.OperatorToken, c.AdminToken = tokens.SiteTokens, tokens.ConsoleToken, tokens.OperatorToken, tokens.AdminToken
	return c
}

func (c *Cluster) program(name string) virtual.Program {
	return func(ctx context.Context, p virtual.Process) error {
		config, err := settings.Read(setup.ConfigFile(c.Dir, name))
		if err != nil {
			return err
		}
		if config.Host, config.DataDir = p, faults.DataDirOn(p.Dir()); c.plan.Configure != nil {
			c.plan.Configure(&config)
		}
		return node.Run(ctx, config, c.trace.logger(p.Killed))
	}
}

// AwaitReady waits until the nodes named have said that they are ready, or all if none is.
func (c *Cluster) AwaitReady(nodes ...int) {
	c.t.Helper()
	for _, n := range c.chosen(nodes) {
		rig.Await(c.t, n.Name+" to be ready", func() error {
			return cmp.Or(c.Machines[slices.Index(c.Nodes, n)].Failure(), launch.Ready(c.t.Context(), n.URL))
		})
	}
}

// Client returns a client that fails over between the nodes named, or between all if none is.
func (c *Cluster) Client(token string, nodes ...int) *client.Client {
	c.t.Helper()
	made, err := client.New((&client.Cluster{Nodes: c.chosen(nodes)}).Config(token))
	c.must(err)
	return made
}

// Request makes one request of one node. The status is 0 if there was no answer.
func (c *Cluster) Request(node int, method, path, token string, body []byte) (status int, answer []byte) {
	return rig.Request(c.t.Context(), method, c.Nodes[node].URL+path, token, body)
}

// Trace is all that the nodes have logged, in order of time.
func (c *Cluster) Trace() string { return c.trace.String() }

// Note adds to the trace.
func (c *Cluster) Note(text string) { fmt.Fprintln(c.trace, text) }

func (c *Cluster) chosen(nodes []int) (chosen []client.Node) {
	if len(nodes) == 0 {
		return c.Nodes
	}
	for _, i := range nodes {
		chosen = append(chosen, c.Nodes[i])
	}
	return chosen
}

func (c *Cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}
