package log

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"
)

// The full coast: 16 regions, and 500 records of 13 KB a second through each of three nodes.
const (
	loadRegions     = 16
	loadRecordBytes = 13_000
	loadInterval    = 2 * time.Millisecond
	loadKeptRecords = 3000 // about 30 s
)

// Load is what a node has seen of its own traffic since it was last asked.
type Load struct {
	Delays  []time.Duration // from each append until its record is read from the local replica
	Failed  int
	Failure string // the last
	CPU     time.Duration
}

type loader struct {
	mu   sync.Mutex
	load Load
	cpu  time.Duration
}

// StartLoad appends on schedule whatever the answers, follows every region, and trims.
func (n *Node) StartLoad(Order, *bool) error {
	record := Order{Bytes: loadRecordBytes}.record()
	regions := n.log.config.Regions
	for _, region := range regions {
		go every(context.Background(), time.Second, func() {
			if _, last, err := n.log.Span(region); err == nil {
				_ = n.log.Follow(context.Background(), region, last, func(Entry) error { return nil })
			}
		})
		go every(context.Background(), 10*time.Second, func() {
			if _, last, _ := n.log.Span(region); last > loadKeptRecords {
				_ = n.log.Trim(context.Background(), region, last-loadKeptRecords)
			}
		})
	}
	go func() {
		for range time.Tick(loadInterval) {
			go n.acknowledge(regions[rand.IntN(len(regions))], record)
		}
	}()
	return nil
}

// acknowledge does what a gateway does: it appends, and waits to read the record back.
func (n *Node) acknowledge(region string, record []byte) {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	began := time.Now()
	sequence, err := n.log.Append(ctx, region, record)
	if err == nil {
		err = ignoreEnough(n.log.Follow(ctx, region, sequence, func(Entry) error { return errEnough }))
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
	cpu := time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	n.loader.mu.Lock()
	defer n.loader.mu.Unlock()
	*load, n.loader.load = n.loader.load, Load{}
	load.CPU, n.loader.cpu = cpu-n.loader.cpu, cpu
	return err
}

func (c *cluster) startLoaded(b *testing.B) {
	b.Setenv("GOMAXPROCS", "4")
	start(c.nodes...)
	awaitReady(c.nodes...)
	for _, p := range c.nodes {
		must(b, p.call("StartLoad", Order{}, nil))
	}
	time.Sleep(5 * time.Second)
	takeLoad(c.nodes...)
}

func takeLoad(nodes ...*process) (total Load) {
	for _, p := range nodes {
		var load Load
		must(p.c.t, p.call("TakeLoad", Order{}, &load))
		total = Load{append(total.Delays, load.Delays...), total.Failed + load.Failed, cmp.Or(total.Failure, load.Failure), total.CPU + load.CPU}
	}
	slices.Sort(total.Delays)
	return total
}

func quantileMs(sorted []time.Duration, q float64) float64 {
	return sorted[int(q*float64(len(sorted)-1))].Seconds() * 1000
}

// BenchmarkFullLoad runs for a second in each iteration.
func BenchmarkFullLoad(b *testing.B) {
	c := newCluster(b, 3, loadRegions, 3)
	c.startLoaded(b)
	for b.Loop() {
		time.Sleep(time.Second)
	}
	load := takeLoad(c.nodes...)
	b.ReportMetric(float64(len(load.Delays)-load.Failed)/b.Elapsed().Seconds(), "records/s")
	b.ReportMetric(load.CPU.Seconds()/3/b.Elapsed().Seconds(), "cores/node")
	b.ReportMetric(quantileMs(load.Delays, 0.5), "p50-ms")
	b.ReportMetric(quantileMs(load.Delays, 0.99), "p99-ms")
	b.ReportMetric(quantileMs(load.Delays, 1), "worst-ms")
}
