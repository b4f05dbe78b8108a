// Package launch runs a whole cluster on this machine, each node as a process of its own.
package launch

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"coastpic/internal/cluster/setup"
)

// Options describes the cluster.
type Options struct {
	Program      string // the coastpic executable; empty for this one
	Dir          string
	CoastFile    string
	LandFile     string        // optional
	SettingsFile string        // optional
	Nodes        int           // that hold logs
	GatewayNodes int           // that hold none
	Replicas     int           // 0 for the default
	Port         int           // the first node's, which the others follow; 0 for any free ones
	Retention    time.Duration // of history; 0 for the default
	Verbose      bool          // the nodes log details too
}

// Cluster is the running nodes.
type Cluster struct {
	Manifest
	dir       string
	processes []*process
}

// Start starts the nodes, waits until they all take reports, and writes cluster.json.
// On a folder that has held a cluster before, it starts that cluster again.
func Start(ctx context.Context, o Options) (*Cluster, error) {
	if o.Nodes < 1 || o.GatewayNodes < 0 {
		return nil, errors.New("a cluster needs at least one node: three survive the loss of one")
	}
	dir, err := filepath.Abs(o.Dir)
	if err == nil && o.Program == "" {
		o.Program, err = os.Executable()
	}
	if err != nil {
		return nil, err
	}
	members, err := address(dir, o)
	if err != nil {
		return nil, err
	}
	// Others wait for this file to appear, so one from an earlier run must not mislead them.
	if err := os.Remove(ManifestFile(dir)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	c := &Cluster{dir: dir}
	c.Tokens, err = setup.Write(setup.Plan{
		Dir: dir, CoastFile: o.CoastFile, LandFile: o.LandFile, SettingsFile: o.SettingsFile,
		Nodes: members, Replicas: o.Replicas, Retention: o.Retention, RenewExpired: true,
	})
	if err != nil {
		return nil, err
	}
	if err := permitIfNew(dir, members); err != nil {
		return nil, err
	}
	for _, m := range members {
		p, err := start(o, dir, m)
		if err != nil {
			c.Stop()
			return nil, err
		}
		c.processes, c.Nodes = append(c.processes, p), append(c.Nodes, p.Node)
	}
	if err := c.announce(ctx); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) announce(ctx context.Context) error {
	if err := awaitReady(ctx, c.processes); err != nil {
		return err
	}
	return setup.WriteJSON(ManifestFile(c.dir), c.Manifest)
}

// Stop ends the processes that Start began, and returns when they are gone.
func (c *Cluster) Stop() {
	_ = os.Remove(ManifestFile(c.dir)) // it may never have been written
	var tasks sync.WaitGroup
	for _, p := range c.processes {
		tasks.Go(p.stop)
	}
	tasks.Wait()
}
