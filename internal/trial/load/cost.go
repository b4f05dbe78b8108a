package load

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"coastpic/internal/sleep"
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
	read func(context.Context) (reading, error)

	last          reading
	coreS, livedS float64

	logDir  string // empty unless it is a node on this machine
	period  Usage
	samples int // in the period
}

// reading is what a process says of itself in its metrics.
type reading struct {
	at                   time.Time
	coreS, residentBytes float64
}

// measureCosts follows the nodes, through their restarts, and the load itself.
func (r *run) measureCosts(ctx context.Context, web *http.Client) {
	defer web.CloseIdleConnections()
	var meters []*meter
	for _, node := range r.Cluster.Nodes {
		m := &meter{Cost: Cost{Name: node.Name}, read: func(ctx context.Context) (reading, error) { return r.readNode(ctx, web, node.URL) }}
		if node.PID != 0 {
			m.logDir = filepath.Join(node.DataDir, "log")
		}
		meters = append(meters, m)
	}
	if r.simulator.Share != 0 { // a thousand shares must not all ask
		meters = nil
	}
	meters = append(meters, &meter{Cost: Cost{Name: OwnName}, read: readOwn})
	for timeMs := r.fromMs - 1000; timeMs <= r.untilMs && sleep.Until(ctx, timeMs); timeMs += 1000 {
		costs := make([]Cost, len(meters))
		var all sync.WaitGroup
		for i, m := range meters {
			all.Go(func() { costs[i] = m.sample(ctx) })
		}
		all.Wait()
		r.record(func(result *Result) { result.Nodes = costs })
		r.followTrend(int(timeMs-r.fromMs+1000)/1000, meters[:len(meters)-1])
	}
}

func (r *run) readNode(ctx context.Context, web *http.Client, url string) (reading, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/metrics", nil)
	if err != nil {
		return reading{}, err
	}
	request.Header.Set("Authorization", "Bearer "+r.Cluster.ConsoleToken)
	answer, err := web.Do(request)
	if err != nil {
		return reading{}, err
	}
	defer answer.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(answer.Body)
	return readingOf(slices.Collect(maps.Values(families)), err)
}

func readOwn(context.Context) (reading, error) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return readingOf(registry.Gather())
}

func readingOf(families []*dto.MetricFamily, err error) (reading, error) {
	got := reading{at: time.Now()}
	for _, family := range families {
		switch family.GetName() {
		case "process_cpu_seconds_total":
			got.coreS = family.GetMetric()[0].GetCounter().GetValue()
		case "process_resident_memory_bytes":
			got.residentBytes = family.GetMetric()[0].GetGauge().GetValue()
		}
	}
	if got.residentBytes == 0 {
		return got, cmp.Or(err, errors.New("the metrics say nothing of the process"))
	}
	return got, err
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

func (m *meter) sample(ctx context.Context) Cost {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	now, err := m.read(ctx)
	if err != nil {
		return m.Cost // it is down
	}
	m.PeakBytes = max(m.PeakBytes, uint64(now.residentBytes))
	m.samples++
	residentMiB := now.residentBytes / bytesPerMiB
	m.period.MeanMemoryMiB += (residentMiB - m.period.MeanMemoryMiB) / float64(m.samples)
	m.period.PeakMemoryMiB = max(m.period.PeakMemoryMiB, residentMiB)
	if restarted := now.coreS < m.last.coreS; !restarted && !m.last.at.IsZero() {
		m.coreS, m.livedS = m.coreS+now.coreS-m.last.coreS, m.livedS+now.at.Sub(m.last.at).Seconds()
		m.Cores = m.coreS / m.livedS
	}
	m.last = now
	return m.Cost
}
