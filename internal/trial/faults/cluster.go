// Package faults runs real nodes, on this machine or on simulated ones, under load and under the eye of package
// promises, and does to them what machines, disks, links and clocks do. It needs Linux.
package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"coastpic/client"
	"coastpic/internal/cluster/launch"
	"coastpic/internal/cluster/settings"
	"coastpic/internal/trial/promises"
)

// cluster is the nodes and all that lies under them.
type cluster struct {
	machines   []machine
	setLink    func(from, to int, c condition)
	access     client.Cluster
	adminToken string
	replicas   int             // of each sector
	clockSteps []time.Duration // of the clocks that are wrong
}

// machine is one node's process, disk and clock, real or simulated.
type machine interface {
	member() settings.Member
	dataDir() string
	// remark adds a line to the node's own log, so that it reads as one story.
	remark(text string)
	// crashed is an error if a node that should be running has ended.
	crashed() error

	start() error
	// These three return when the process is gone.
	stop()
	kill()
	losePower() error

	freeze() (mend, error)
	stepClock(time.Duration) (mend, error)
	slowDisk() (mend, error)
	fillDisk() (mend, error)
	// copyData copies the files of a running node. They can be put back once it is down and has none.
	copyData() (putBack func() error, _ error)
}

// awaitReady returns once all the nodes are ready together. A node that has ended by itself is an error.
func (c *cluster) awaitReady(ctx context.Context) error {
	for deadline := time.Now().Add(promises.RecoverWithin); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		var notReady error
		for _, m := range c.machines {
			if err := m.crashed(); err != nil {
				return err
			}
			if err := launch.Ready(ctx, m.member().URL); err != nil {
				notReady = errors.Join(notReady, fmt.Errorf("%s is not ready after %v: %w", m.member().Name, promises.RecoverWithin, err))
			}
		}
		if notReady == nil || time.Now().After(deadline) {
			return notReady
		}
	}
	return ctx.Err()
}

func (c *cluster) others(nodes ...int) (rest []int) {
	for index := range c.machines {
		if !slices.Contains(nodes, index) {
			rest = append(rest, index)
		}
	}
	return rest
}

// named returns -1 for a name that no node has.
func (c *cluster) named(name string) int {
	return slices.IndexFunc(c.machines, func(m machine) bool { return m.member().Name == name })
}

// wide reports whether some nodes hold no replica of some regions.
func (c *cluster) wide() bool { return len(c.machines) > c.replicas }
