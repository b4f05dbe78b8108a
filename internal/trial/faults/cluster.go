// Package faults runs real nodes on this machine, under load and under the eye of package
// promises, and does to them what machines, disks, links and clocks do. It needs Linux.
package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"coastpic/internal/cluster/launch"
	"coastpic/internal/cluster/node"
	"coastpic/internal/cluster/ports"
	"coastpic/internal/cluster/setup"
	"coastpic/internal/coast"
	"coastpic/internal/trial/promises"
)

// cluster is the nodes and all that lies under them.
type cluster struct {
	machines []*machine
	network  *network
	replicas int // of each sector
}

// machine is one node's process, disk and clock.
type machine struct {
	node.Member
	program, dir string
	volume       *volume // nil without the right to mount one

	mutex sync.Mutex
	child *launch.Child // nil while it is meant to be down
}

// start leaves the cluster to be stopped, even if it fails.
func (c *cluster) start(ctx context.Context, o Options, described coast.Coast) error {
	c.network = &network{callers: callers{pids: c.pids}, links: map[[2]int]condition{}}
	plan := setup.Plan{Dir: o.Dir, CoastFile: filepath.Join(o.Dir, "coast.json"), Replicas: c.replicas}
	for i := range o.Nodes {
		m := &machine{Member: node.Member{Name: fmt.Sprintf("n%d", i+1), URL: "http://" + ports.ReserveAddress()}, program: o.Program}
		m.dir, c.machines = filepath.Join(o.Dir, m.Name), append(c.machines, m)
		if err := c.install(i, o); err != nil {
			return err
		}
		plan.Nodes = append(plan.Nodes, m.Member)
	}
	if err := errors.Join(setup.WriteJSON(plan.CoastFile, described), launch.Prepare(plan)); err != nil {
		return err
	}
	for _, m := range c.machines {
		if err := m.start(); err != nil {
			return err
		}
	}
	return c.awaitReady(ctx)
}

// install gives a node its disk, and the settings that put it behind the network's proxies.
func (c *cluster) install(index int, o Options) (err error) {
	m, listen := c.machines[index], node.Listen{Bus: ports.ReserveAddress(), Log: ports.ReserveAddress()}
	if m.Bus, err = c.network.proxy(index, listen.Bus); err != nil {
		return err
	}
	if m.Log, err = c.network.proxy(index, listen.Log); err != nil {
		return err
	}
	if err = os.MkdirAll(filepath.Dir(m.dataDir()), 0o700); err == nil && o.Volumes {
		m.volume, err = newVolume(filepath.Dir(m.dataDir()))
	}
	settings := map[string]any{"data_dir": m.dataDir(), "listen": listen}
	for name, value := range o.Settings {
		settings[name] = value
	}
	return errors.Join(err, setup.WriteJSON(m.configFile(), settings))
}

func (c *cluster) stop() (err error) {
	for _, m := range c.machines {
		if m.kill(); m.volume != nil {
			err = errors.Join(err, m.volume.unmount())
		}
	}
	c.network.close()
	return err
}

// dumpStacks ends the nodes in a way that leaves, in their logs, what each was waiting for.
func (c *cluster) dumpStacks() {
	for _, m := range c.machines {
		if child := m.running(); child != nil && child.Signal(syscall.SIGQUIT) == nil {
			<-child.Ended
		}
	}
}

func (c *cluster) pids() (pids []int) {
	for _, m := range c.machines {
		pid := 0
		if child := m.running(); child != nil {
			pid = child.Pid
		}
		pids = append(pids, pid)
	}
	return pids
}

// awaitReady returns once all the nodes are ready together. A node that has ended by itself is an error.
func (c *cluster) awaitReady(ctx context.Context) error {
	for deadline := time.Now().Add(promises.RecoverWithin); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		var notReady error
		for _, m := range c.machines {
			if err := m.crashed(); err != nil {
				return err
			}
			if err := launch.Ready(ctx, m.URL); err != nil {
				notReady = errors.Join(notReady, fmt.Errorf("%s is not ready after %v: %w", m.Name, promises.RecoverWithin, err))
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
	return slices.IndexFunc(c.machines, func(m *machine) bool { return m.Name == name })
}

// wide reports whether some nodes hold no replica of some regions.
func (c *cluster) wide() bool { return len(c.machines) > c.replicas }

func (m *machine) configFile() string { return setup.ConfigFile(filepath.Dir(m.dir), m.Name) }
func (m *machine) dataDir() string    { return filepath.Join(m.dir, "disk", "data") }
func (m *machine) clockFile() string  { return filepath.Join(m.dir, "clock-step") }
func (m *machine) logFile() string    { return filepath.Join(m.dir, "node.log") }

func (m *machine) running() *launch.Child {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.child
}

// crashed is an error if a node that should be running has ended.
func (m *machine) crashed() error {
	child := m.running()
	if child == nil {
		return nil
	}
	select {
	case <-child.Ended:
		return fmt.Errorf("%s ended by itself: see %s", m.Name, m.logFile())
	default:
		return nil
	}
}

func (m *machine) start() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	child, err := launch.StartChild([]string{"env", "COASTPIC_CLOCK_STEP_FILE=" + m.clockFile(), m.program, "node", "--config", m.configFile()}, m.logFile())
	if err == nil {
		m.child = &child
	}
	return err
}

// kill returns when the process is gone.
func (m *machine) kill() {
	if child := m.running(); child != nil {
		_ = child.Kill() // it may have ended already
		<-child.Ended
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.child = nil
}

// remark adds a line to the node's own log, so that it reads as one story.
func (m *machine) remark(text string) {
	if file, err := os.OpenFile(m.logFile(), os.O_WRONLY|os.O_APPEND, 0); err == nil {
		defer file.Close()
		fmt.Fprintf(file, "=== %s %s\n", time.Now().UTC().Format("15:04:05.000"), text)
	}
}
