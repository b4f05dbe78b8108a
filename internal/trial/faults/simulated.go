package faults

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"coastpic/client"
	"coastpic/internal/cluster/disk"
	"coastpic/internal/cluster/settings"
	"coastpic/internal/cluster/wholefile"
	"coastpic/internal/trial/promises"
	"coastpic/internal/trial/virtual"
)

// Simulated is a running cluster on simulated machines. Package bubble makes one.
type Simulated struct {
	client.Cluster
	AdminToken string
	Members    []settings.Member
	Machines   []*virtual.Machine // in the same order
	Network    *virtual.Network
	Logger     *slog.Logger // of the trace, in which the nodes log too
}

// DataDir is where a node keeps its files, for package disk. It is another after each end of the node's process.
func (s *Simulated) DataDir(index int) string { return DataDirOn(s.Machines[index].Dir()) }

// DataDirOn is where a node keeps its files on a simulated disk.
func DataDirOn(diskDir string) string { return filepath.Join(diskDir, "data") }

// Strike is Run on a simulated cluster, which must have the scenario's coast. It ignores the options that describe real processes.
func (s *Simulated) Strike(ctx context.Context, o Options) (*promises.Result, error) {
	c := &cluster{access: s.Cluster, adminToken: s.AdminToken, replicas: o.replicas()}
	c.setLink = func(from, to int, link condition) { s.Network.SetLink(s.Machines[from], s.Machines[to], link) }
	for index, m := range s.Machines {
		c.machines = append(c.machines, simulatedMachine{m, s.Members[index], s.Logger})
	}
	o.Nodes, o.simulated = len(s.Machines), true
	return c.ordeal(ctx, o, slices.Concat(kinds, simulatedKinds), func() {})
}

type simulatedMachine struct {
	*virtual.Machine
	listed settings.Member
	logger *slog.Logger
}

func (m simulatedMachine) member() settings.Member { return m.listed }
func (m simulatedMachine) dataDir() string         { return DataDirOn(m.Dir()) }
func (m simulatedMachine) remark(text string)      { m.logger.Info("=== "+text, "node", m.listed.Name) }
func (m simulatedMachine) start() error            { m.Start(); return nil }
func (m simulatedMachine) stop()                   { m.Stop() }
func (m simulatedMachine) kill()                   { m.Kill() }
func (m simulatedMachine) losePower() error        { m.CutPower(); return nil }

func (m simulatedMachine) crashed() error {
	if err := m.Failure(); err != nil {
		return fmt.Errorf("%s ended by itself: %w", m.listed.Name, err)
	}
	return nil
}

func (m simulatedMachine) freeze() (mend, error) {
	m.Pause()
	return func() error { m.Resume(); return nil }, nil
}

func (m simulatedMachine) stepClock(step time.Duration) (mend, error) {
	m.StepClock(step)
	return func() error { m.StepClock(0); return nil }, nil
}

func (m simulatedMachine) slowDisk() (mend, error) {
	return m.failDisk(virtual.DiskFault{SlowerBy: 450 * time.Millisecond})
}

func (m simulatedMachine) fillDisk() (mend, error) { return m.failDisk(virtual.DiskFault{Full: true}) }

func (m simulatedMachine) failDisk(fault virtual.DiskFault) (mend, error) {
	m.SetDiskFault(fault)
	return func() error { m.SetDiskFault(virtual.DiskFault{}); return nil }, nil
}

func (m simulatedMachine) copyData() (putBack func() error, _ error) {
	image := m.DiskImage()
	return func() error {
		dir := m.Dir() + "-copy"
		defer image.Mount(dir)()
		return eachFile(dir, func(path string) error {
			content, err := disk.ReadFile(path)
			return errors.Join(err, wholefile.Write(m.Dir()+strings.TrimPrefix(path, dir), content))
		})
	}, nil
}
