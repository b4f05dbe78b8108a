package faults

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"coastpic/client"
	"coastpic/internal/cluster/launch"
	"coastpic/internal/cluster/node"
	"coastpic/internal/cluster/ports"
	"coastpic/internal/cluster/settings"
	"coastpic/internal/cluster/setup"
	"coastpic/internal/coast"
)

// processes is a cluster on this machine, with a proxy before each node.
type processes struct {
	machines []*process
	network  *network
}

// process is one real node, with its disk and clock.
type process struct {
	settings.Member
	program, dir string
	volume       *volume // nil without the right to mount one

	mutex sync.Mutex
	child *launch.Child // nil while it is meant to be down
}

// start leaves the cluster to be stopped, even if it fails.
func (c *processes) start(o Options, described coast.Coast) error {
	c.network = &network{callers: callers{pids: c.pids}, links: map[[2]int]condition{}}
	plan := setup.Plan{Dir: o.Dir, CoastFile: filepath.Join(o.Dir, "coast.json"), Replicas: o.replicas()}
	for i := range o.Nodes {
		m := &process{Member: settings.Member{Name: fmt.Sprintf("n%d", i+1), URL: "http://" + ports.ReserveAddress()}, program: o.Program}
		m.Witness = i >= o.Nodes-o.Witnesses
		if i < len(o.CentreOf) {
			m.Centre = o.CentreOf[i]
		}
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
		if err := errors.Join(node.PermitFounding(m.dataDir()), m.start()); err != nil {
			return err
		}
	}
	return nil
}

// install gives a node its disk, and the settings that put it behind the network's proxies.
func (c *processes) install(index int, o Options) (err error) {
	m, listen := c.machines[index], settings.Listen{Bus: ports.ReserveAddress(), Log: ports.ReserveAddress()}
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

func (c *processes) cluster(o Options) (*cluster, error) {
	access, err := client.ReadCluster(launch.ManifestFile(o.Dir))
	if err != nil {
		return nil, err
	}
	manifest, err := launch.ReadManifest(o.Dir)
	made := &cluster{setLink: c.network.set, access: *access, adminToken: manifest.AdminToken, replicas: o.replicas()}
	for _, m := range c.machines {
		made.machines = append(made.machines, m)
	}
	return made, err
}

func (c *processes) stop() (err error) {
	for _, m := range c.machines {
		if m.kill(); m.volume != nil {
			err = errors.Join(err, m.volume.unmount())
		}
	}
	c.network.close()
	return err
}

// dumpStacks ends the nodes in a way that leaves, in their logs, what each was waiting for.
func (c *processes) dumpStacks() {
	for _, m := range c.machines {
		if child := m.running(); child != nil && child.Signal(syscall.SIGQUIT) == nil {
			<-child.Ended
		}
	}
}

func (c *processes) pids() (pids []int) {
	for _, m := range c.machines {
		pid := 0
		if child := m.running(); child != nil {
			pid = child.Pid
		}
		pids = append(pids, pid)
	}
	return pids
}

func (m *process) configFile() string { return setup.ConfigFile(filepath.Dir(m.dir), m.Name) }
func (m *process) dataDir() string    { return filepath.Join(m.dir, "disk", "data") }
func (m *process) clockFile() string  { return filepath.Join(m.dir, "clock-step") }
func (m *process) logFile() string    { return filepath.Join(m.dir, "node.log") }

func (m *process) running() *launch.Child {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.child
}

func (m *process) crashed() error {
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

func (m *process) start() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	child, err := launch.StartChild([]string{"env", "COASTPIC_CLOCK_STEP_FILE=" + m.clockFile(), m.program, "node", "--config", m.configFile()}, m.logFile())
	if err == nil {
		m.child = &child
	}
	return err
}

func (m *process) kill() {
	if child := m.running(); child != nil {
		_ = child.Kill() // it may have ended already
		<-child.Ended
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.child = nil
}

func (m *process) remark(text string) {
	if file, err := os.OpenFile(m.logFile(), os.O_WRONLY|os.O_APPEND, 0); err == nil {
		defer file.Close()
		fmt.Fprintf(file, "=== %s %s\n", time.Now().UTC().Format("15:04:05.000"), text)
	}
}

func (m *process) member() settings.Member { return m.Member }
func (m *process) stop()                   { m.running().Stop() }

func (m *process) freeze() (mend, error) {
	child := m.running()
	return func() error { return child.Signal(syscall.SIGCONT) }, child.Signal(syscall.SIGSTOP)
}

func (m *process) losePower() error {
	m.kill()
	return m.volume.losePower()
}

func (m *process) stepClock(step time.Duration) (mend, error) {
	return func() error { return os.Remove(m.clockFile()) }, os.WriteFile(m.clockFile(), []byte(step.String()), 0o600)
}

func (m *process) copyData() (putBack func() error, _ error) {
	snapshot := filepath.Join(m.dir, "snapshot")
	thaw, err := m.freeze()
	time.Sleep(100 * time.Millisecond) // for calls under way to end
	putBack = func() error {
		err := errors.Join(os.CopyFS(m.dataDir(), os.DirFS(snapshot)), os.RemoveAll(snapshot))
		if m.volume == nil {
			return err
		}
		return errors.Join(err, m.volume.sync()) // or a later loss of power would empty files that the node had synced
	}
	return putBack, errors.Join(err, os.CopyFS(snapshot, os.DirFS(m.dataDir())), thaw())
}

// slowDisk lets writes through for a tenth of the time.
func (m *process) slowDisk() (mend, error) {
	return repeat(func() error {
		err := m.volume.request(freezeRequest, 0)
		time.Sleep(450 * time.Millisecond)
		defer time.Sleep(50 * time.Millisecond)
		return errors.Join(err, m.volume.request(thawRequest, 0))
	}), nil
}

// fillDisk also takes whatever room the node makes.
func (m *process) fillDisk() (mend, error) {
	stop := repeat(func() error {
		defer time.Sleep(100 * time.Millisecond)
		return m.volume.fill()
	})
	return func() error { return errors.Join(stop(), os.Remove(m.volume.filler())) }, nil
}
