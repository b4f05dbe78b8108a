package load

import (
	"context"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"time"

	"coastpic/internal/sleep"

	"github.com/shirou/gopsutil/v4/process"
)

// OwnName names the cost of the load itself.
const OwnName = "this load"

const bytesPerMiB = 1 << 20

// Cost is what one process used during the measured seconds.
type Cost struct {
	Name      string  `json:"name"`
	Cores     float64 `json:"cores"`      // processor time over elapsed time, for as long as it lived
	PeakBytes uint64  `json:"peak_bytes"` // resident, sampled each second
}

type meter struct {
	Cost
	process    *process.Process
	since      time.Time
	firstCoreS float64

	logDir  string // empty for the load itself
	period  Usage
	samples int // in the period
}

// measureCosts follows the nodes that run on this machine, and the load itself.
func (r *run) measureCosts(ctx context.Context) {
	var meters []*meter
	follow := func(name string, pid int, logDir string) {
		meters = append(meters, &meter{Cost: Cost{Name: name}, process: &process.Process{Pid: int32(pid)}, logDir: logDir})
	}
	for _, node := range r.Cluster.Nodes {
		if address, err := url.Parse(node.URL); err == nil && address.Hostname() == "127.0.0.1" && node.PID != 0 {
			follow(node.Name, node.PID, filepath.Join(node.DataDir, "log"))
		}
	}
	follow(OwnName, os.Getpid(), "")
	for timeMs := r.fromMs - 1000; timeMs <= r.untilMs && sleep.Until(ctx, timeMs); timeMs += 1000 {
		costs := make([]Cost, len(meters))
		for i, m := range meters {
			m.sample()
			costs[i] = m.Cost
		}
		r.record(func(result *Result) { result.Nodes = costs })
		r.followTrend(int(timeMs-r.fromMs+1000)/1000, meters[:len(meters)-1])
	}
}

// followTrend is called after each measured second.
func (r *run) followTrend(seconds int, nodes []*meter) {
	if r.Simulation.Endless || r.Scenario.DurationS < trendAfterS {
		return
	}
	for _, m := range nodes {
		m.period.PeakLogMiB = max(m.period.PeakLogMiB, folderMiB(m.logDir))
	}
	if periodS := max(1, r.secondsThrough(r.untilMs)/periodsInARun); seconds > 0 && seconds%periodS == 0 {
		usages := make([]Usage, len(nodes))
		for i, m := range nodes {
			usages[i], m.period, m.samples = m.period, Usage{}, 0
			usages[i].Name = m.Name
		}
		r.record(func(result *Result) { result.closePeriod(r.WarmUpS+seconds-periodS, usages) })
	}
}

func folderMiB(dir string) (size float64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil { // or it has just been trimmed away
			size += float64(info.Size()) / bytesPerMiB
		}
		return nil
	})
	return size
}

func (m *meter) sample() {
	times, timesErr := m.process.Times()
	memory, memoryErr := m.process.MemoryInfo()
	if timesErr != nil || memoryErr != nil {
		return // it has ended
	}
	m.PeakBytes = max(m.PeakBytes, memory.RSS)
	m.samples++
	residentMiB := float64(memory.RSS) / bytesPerMiB
	m.period.MeanMemoryMiB += (residentMiB - m.period.MeanMemoryMiB) / float64(m.samples)
	m.period.PeakMemoryMiB = max(m.period.PeakMemoryMiB, residentMiB)
	if coreS := times.User + times.System; m.since.IsZero() {
		m.since, m.firstCoreS = time.Now(), coreS
	} else {
		m.Cores = (coreS - m.firstCoreS) / time.Since(m.since).Seconds()
	}
}
