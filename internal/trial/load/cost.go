package load

import (
	"context"
	"net/url"
	"os"
	"time"

	"coastpic/internal/sleep"

	"github.com/shirou/gopsutil/v4/process"
)

// OwnName names the cost of the load itself.
const OwnName = "this load"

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
}

// measureCosts follows the nodes that run on this machine, and the load itself.
func (r *run) measureCosts(ctx context.Context) {
	var meters []*meter
	follow := func(name string, pid int) {
		meters = append(meters, &meter{Cost: Cost{Name: name}, process: &process.Process{Pid: int32(pid)}})
	}
	for _, node := range r.Cluster.Nodes {
		if address, err := url.Parse(node.URL); err == nil && address.Hostname() == "127.0.0.1" && node.PID != 0 {
			follow(node.Name, node.PID)
		}
	}
	follow(OwnName, os.Getpid())
	for timeMs := r.fromMs - 1000; timeMs <= r.untilMs && sleep.Until(ctx, timeMs); timeMs += 1000 {
		costs := make([]Cost, len(meters))
		for i, m := range meters {
			m.sample()
			costs[i] = m.Cost
		}
		r.record(func(result *Result) { result.Nodes = costs })
	}
}

func (m *meter) sample() {
	times, timesErr := m.process.Times()
	memory, memoryErr := m.process.MemoryInfo()
	if timesErr != nil || memoryErr != nil {
		return // it has ended
	}
	m.PeakBytes = max(m.PeakBytes, memory.RSS)
	if coreS := times.User + times.System; m.since.IsZero() {
		m.since, m.firstCoreS = time.Now(), coreS
	} else {
		m.Cores = (coreS - m.firstCoreS) / time.Since(m.since).Seconds()
	}
}
