package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"coastpic/client"
	"coastpic/internal/cluster/admin"
	"coastpic/internal/trial/load"
	"coastpic/internal/trial/promises"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate"
)

const (
	// warmUp lets the load start, and tracks form.
	warmUp = 7 * time.Second
	// coolDown lets the seconds of the last fault become final.
	coolDown = 13 * time.Second
)

// Options describes one cluster's ordeal.
type Options struct {
	Program  string // the coastpic executable
	Dir      string // for the nodes' files, which are left there
	Scenario scenario.Scenario
	Seed     uint64
	Nodes    int            // three or more
	Replicas int            // three if zero, or five
	Settings map[string]int // for every node's configuration
	Faults   int            // at least this many of the long set; 0 for the short set
	Volumes  bool           // give each node a file system of its own, without which some kinds are left out
	Outages  bool           // strike only with long losses of the majority
	Leaders  bool           // strike only leaders, as they cut a final
	Sectors  bool           // strike only all the nodes of one sector
	Divide   bool           // divide a sector, and then others as nodes fail
	Centres  bool           // strike only whole data centres
	Roles    bool           // strike only while some replica records
	Calm     bool           // strike nothing, for 30 s in place of each fault
	// CentreOf names the data centres of real nodes, in order, and Witnesses says how many of the last are witnesses.
	CentreOf  []string
	Witnesses int
	// RoundTrip is added between any two nodes, unless they name the same centre.
	RoundTrip time.Duration
	// PlainTimeout, if set, has sites and consoles use only the contract's JSON, and sites wait this long for an answer.
	PlainTimeout time.Duration
	// Progress, if set, is told how many more faults are over.
	Progress func(faults int)

	simulated bool
}

// CanMount says why nodes cannot have file systems of their own under a folder, if they cannot.
func CanMount(dir string) error {
	probe, err := os.MkdirTemp(dir, "probe")
	if err != nil {
		return err
	}
	defer os.Remove(probe)
	defer os.Remove((&volume{probe}).image())
	v, err := newVolume(probe)
	if err != nil {
		return err
	}
	return v.unmount()
}

// Run returns an error only if it could not do its part. What the cluster did wrong is in the result.
func Run(ctx context.Context, o Options) (result *promises.Result, err error) {
	described, err := simulate.New(o.Scenario, simulate.Options{})
	if err != nil {
		return nil, err
	}
	if o.Dir, err = filepath.Abs(o.Dir); err != nil {
		return nil, err
	}
	local := &processes{}
	defer func() { err = errors.Join(err, local.stop()) }()
	if err := local.start(o, described.Coast()); err != nil {
		return nil, fmt.Errorf("starting the cluster: %w", err)
	}
	c, err := local.cluster(o)
	if err != nil {
		return nil, err
	}
	return c.ordeal(ctx, o, slices.DeleteFunc(slices.Clone(kinds), func(k kind) bool { return k.needsVolume && !o.Volumes }), local.dumpStacks)
}

func (o Options) replicas() int { return cmp.Or(o.Replicas, 3) }

// ordeal strikes a cluster whose nodes have been started.
func (c *cluster) ordeal(ctx context.Context, o Options, kinds []kind, whenStuck func()) (result *promises.Result, err error) {
	c.spreadOut(o.RoundTrip)
	if err := c.awaitReady(ctx); err != nil {
		return nil, fmt.Errorf("starting the cluster: %w", err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	d := &director{cluster: c, kinds: kinds, began: time.Now(), brisk: o.simulated, ctx: ctx, chance: rand.New(rand.NewPCG(o.Seed, 0))}
	if d.console, err = client.New(c.access.Config(c.access.ConsoleToken)); err != nil {
		return nil, err
	}
	defer d.console.Close()
	if d.admin, err = c.newAdmin(); err != nil {
		return nil, err
	}
	revoker, err := c.newAdmin() // a client is for one goroutine
	if err != nil {
		return nil, err
	}
	enough := make(chan struct{})
	go func() {
		defer close(enough)
		d.direct(o)
	}()
	consoles := load.Mix{Coast: o.Nodes, Revisions: o.Nodes}
	if o.simulated {
		consoles = load.Mix{Coast: o.Nodes - 1, Revisions: 1}
	}
	result, err = promises.Check(ctx, promises.Options{Enough: enough, Admin: revoker, FewReplays: o.simulated, Load: load.Options{
		Cluster: &c.access, Scenario: o.Scenario, Simulation: simulate.Options{Seed: o.Seed, Endless: true, Workers: 1},
		Consoles: consoles, PlainTimeout: o.PlainTimeout, JSONViews: o.PlainTimeout > 0, NoCosts: o.simulated,
	}})
	cancel()
	if <-enough; err != nil || d.err != nil {
		return nil, cmp.Or(d.err, err)
	}
	if result.AddFaults(d.faults); d.stuck != nil {
		result.Break(promises.Recovers, d.stuck.Error())
		whenStuck()
	}
	if c.wide() {
		result.Notes = append(result.Notes, fmt.Sprintf("%d replicas moved", d.moves))
	}
	return result, nil
}

func (d *director) direct(o Options) {
	d.sleep(warmUp)
	d.countMoves()
	var episodes []episode
	if o.Faults == 0 {
		episodes = shortSet()
	}
	for !d.over() && (len(d.faults) < o.Faults || o.Faults == 0 && len(episodes) > 0) {
		if len(episodes) == 0 {
			episodes = d.nextSet(o)
		}
		before := len(d.faults)
		episodes[0](d)
		episodes = episodes[1:]
		d.recover()
		d.countMoves()
		d.wait(0.5, 2)
		if o.Progress != nil {
			o.Progress(len(d.faults) - before)
		}
	}
	d.sleep(coolDown)
}

func (d *director) nextSet(o Options) []episode {
	switch {
	case o.Centres && o.Divide:
		return []episode{dividing(d.centreSet()[0])}
	case o.simulated && o.Divide:
		return []episode{dividingAmidFaults}
	case o.Centres:
		return d.centreSet()
	case o.Roles:
		return d.roleSet()
	case o.simulated:
		return []episode{d.draw()}
	case o.Calm:
		return []episode{calm}
	case o.Sectors:
		return []episode{loseSector(killed), loseSector(frozen), loseSector(cutOff)}
	case o.Divide:
		return []episode{dividing(nil), dividing(alone(killed)), dividing(everyNode(killed)), dividing(alone(cutOff)), dividing(alone(emptyDisk))}
	case o.Outages && d.wide():
		return []episode{loseMajorityOfOne(killed), loseMajorityOfOne(cutOff), longOutage(killed), loseMajorityOfOne(frozen), alone(cutInTwo), loseMostNodes(killed)}
	case o.Outages:
		return []episode{longOutage(killed), longOutage(frozen), longOutage(cutOff)}
	case o.Leaders:
		return []episode{whileCutting(killed), whileCutting(frozen), whileCutting(killed), whileCutting(cutOff)}
	}
	return d.longSet()
}

func (c *cluster) newAdmin() (*admin.Client, error) {
	return admin.NewClient(c.access.Config("").URLs, c.adminToken, c.access.CAFile)
}
