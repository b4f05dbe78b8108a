package log

import (
	"cmp"
	"context"
	"flag"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"
)

// The benchmarks' load is by default the full coast in one log: 80 records of 80 KB a second through each of three nodes.
var (
	loadLogs      = flag.Int("logs", 1, "how many logs the benchmarks load")
	loadBytes     = flag.Int("bytes", 80_000, "of each of their records")
	loadPerSecond = flag.Int("rate", 80, "their records a second, through each node")
	loadRoundTrip = flag.Duration("round-trip", 0, "between their nodes")
)

const loadKeptS = 30

// Load is what a node has seen of its own traffic since it was last asked.
type Load struct {
	Delays  []time.Duration // from each append until its record is read from the local replica
	Failed  int
	Failure string // the last
	CPU     time.Duration
	PeakKiB int64
	Written int64 // bytes, to its disk
}

type loader struct {
	mu   sync.Mutex
	load Load
	used syscall.Rusage
}

// StartLoad appends on schedule whatever the answers, follows every log, and trims.
func (n *Node) StartLoad(o Order, _ *bool) error {
	record, logs := o.record(), n.log.config.Logs
	kept := uint64(3*loadKeptS*time.Second/o.Duration) / uint64(len(logs))
	for _, log := range logs {
		go every(context.Background(), time.Second, func() {
			if _, last, err := n.log.Span(log); err == nil {
				_ = n.log.Follow(context.Background(), log, last, func(Entry) error { return nil })
			}
		})
		go every(context.Background(), 10*time.Second, func() {
			if _, last, _ := n.log.Span(log); last > kept {
				_ = n.log.Trim(context.Background(), log, last-kept)
			}
		})
	}
	go func() {
		for range time.Tick(o.Duration) {
			go n.acknowledge(logs[rand.IntN(len(logs))], record)
		}
	}()
	return nil
}

// acknowledge does what a gateway does: it appends, and waits to read the record back.
func (n *Node) acknowledge(log string, record []byte) {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	began := time.Now()
	sequence, err := n.log.Append(ctx, log, record)
	if err == nil {
		err = ignoreEnough(n.log.Follow(ctx, log, sequence, func(Entry) error { return errEnough }))
	}
	n.loader.mu.Lock()
	defer n.loader.mu.Unlock()
	n.loader.load.Delays = append(n.loader.load.Delays, time.Since(began))
	if err != nil {
		n.loader.load.Failed++
		n.loader.load.Failure = err.Error()
	}
}

func (n *Node) TakeLoad(_ Order, load *Load) error {
	var usage syscall.Rusage
	err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	n.loader.mu.Lock()
	defer n.loader.mu.Unlock()
	before := n.loader.used
	*load, n.loader.load, n.loader.used = n.loader.load, Load{}, usage
	load.CPU = time.Duration(usage.Utime.Nano() + usage.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
	load.PeakKiB, load.Written = usage.Maxrss, 512*(usage.Oublock-before.Oublock)
	return err
}

func (c *cluster) startLoaded(b *testing.B) {
	b.Setenv("GOMAXPROCS", "4")
	start(c.nodes...)
	awaitReady(c.nodes...)
	for _, p := range c.nodes {
		for _, l := range slices.Concat(slices.Collect(maps.Values(p.links))...) {
			l.delay.Store(int64(*loadRoundTrip / 2))
		}
		p.startLoad()
	}
	time.Sleep(5 * time.Second)
	takeLoad(c.nodes...)
}

func (p *process) startLoad() {
	must(p.c.t, p.call("StartLoad", Order{Bytes: *loadBytes, Duration: time.Second / time.Duration(*loadPerSecond)}, nil))
}

func takeLoad(nodes ...*process) (total Load) {
	for _, p := range nodes {
		var load Load
		must(p.c.t, p.call("TakeLoad", Order{}, &load))
		total = Load{
			append(total.Delays, load.Delays...), total.Failed + load.Failed, cmp.Or(total.Failure, load.Failure),
			total.CPU + load.CPU, max(total.PeakKiB, load.PeakKiB), total.Written + load.Written,
		}
	}
	slices.Sort(total.Delays)
	return total
}

func quantileMs(sorted []time.Duration, q float64) float64 {
	return sorted[int(q*float64(len(sorted)-1))].Seconds() * 1000
}

// BenchmarkFullLoad runs for a second in each iteration.
func BenchmarkFullLoad(b *testing.B) {
	c := newCluster(b, 3, *loadLogs, 3)
	c.startLoaded(b)
	for b.Loop() {
		time.Sleep(time.Second)
	}
	load := takeLoad(c.nodes...)
	b.ReportMetric(float64(len(load.Delays)-load.Failed)/b.Elapsed().Seconds(), "records/s")
	b.ReportMetric(load.CPU.Seconds()/3/b.Elapsed().Seconds(), "cores/node")
	b.ReportMetric(float64(load.PeakKiB)/1024, "peak-MiB")
	b.ReportMetric(float64(load.Written)/3e6/b.Elapsed().Seconds(), "written-MB/s")
	b.ReportMetric(quantileMs(load.Delays, 0.5), "p50-ms")
	b.ReportMetric(quantileMs(load.Delays, 0.99), "p99-ms")
	b.ReportMetric(quantileMs(load.Delays, 1), "worst-ms")
}
