package log

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestASlowDiskLosesItsLeadsAndGetsThemBack(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3, 3)
	slow := c.nodes[0]
	newOwnDisk(slow)
	start(c.nodes...)
	awaitLeading := func(wanted bool) {
		eventually(t, func() error {
			logs := c.nodes[1].status().Logs
			if slices.ContainsFunc(logs, func(r State) bool { return r.Leader == "" }) ||
				slices.ContainsFunc(logs, func(r State) bool { return r.Leader == slow.spec.Name }) != wanted {
				return fmt.Errorf("the logs are %+v", logs)
			}
			return nil
		})
	}
	awaitLeading(true)
	stop := writeMeanwhile(c.nodes...)
	mend := slowDisk(slow, 250*time.Millisecond, time.Millisecond) // too short for an election timer
	awaitLeading(false)
	mend()
	awaitLeading(true)
	stop()
	c.check(c.nodes...)
}

// BenchmarkFailover fails the first log's leader in each iteration. It reports the longest that any record sent
// through the other two waited, while the node failed and while it came back.
func BenchmarkFailover(b *testing.B) {
	var mend func()
	restart := func(p *process) {
		start(p)
		awaitReady(p)
		p.startLoad()
	}
	for name, fault := range map[string]struct{ strike, undo func(*process) }{
		"killed":       {func(p *process) { kill(p) }, restart},
		"emptied":      {func(p *process) { kill(p); must(p.c.t, os.RemoveAll(p.spec.Dir)) }, restart},
		"frozen":       {func(p *process) { p.signal(syscall.SIGSTOP) }, func(p *process) { p.signal(syscall.SIGCONT) }},
		"cut off":      {func(p *process) { p.cutOff(true) }, func(p *process) { p.cutOff(false) }},
		"slow disk":    {func(p *process) { mend = slowDisk(p, 150*time.Millisecond, time.Millisecond) }, func(*process) { mend() }},
		"halting disk": {func(p *process) { mend = slowDisk(p, 450*time.Millisecond, 50*time.Millisecond) }, func(*process) { mend() }},
	} {
		b.Run(name, func(b *testing.B) {
			c := newCluster(b, 3, *loadLogs, 3)
			for _, p := range c.nodes {
				if strings.HasSuffix(name, "disk") {
					newOwnDisk(p)
				}
			}
			c.startLoaded(b)
			stalls := map[string][]time.Duration{}
			for b.Loop() {
				i := c.leaderOfFirst()
				victim, others := c.nodes[i%3], []*process{c.nodes[(i+1)%3], c.nodes[(i+2)%3]}
				takeLoad(others...)
				fault.strike(victim)
				time.Sleep(4 * time.Second)
				failing, began := takeLoad(others...), time.Now()
				fault.undo(victim)
				others[0].awaitHearingCaughtUp(victim)
				stalls["caught-up"] = append(stalls["caught-up"], time.Since(began))
				time.Sleep(6 * time.Second) // leadership spreads again
				returning := takeLoad(others...)
				if failure := cmp.Or(failing.Failure, returning.Failure); failure != "" {
					b.Errorf("%d and then %d records were not acknowledged: %s", failing.Failed, returning.Failed, failure)
				}
				stalls["fail"] = append(stalls["fail"], slices.Max(failing.Delays))
				stalls["fail-p90"] = append(stalls["fail-p90"], failing.Delays[len(failing.Delays)*9/10])
				stalls["return"] = append(stalls["return"], slices.Max(returning.Delays))
			}
			for phase, delays := range stalls {
				slices.Sort(delays)
				b.ReportMetric(quantileMs(delays, 0.5), phase+"-median-ms")
				b.ReportMetric(quantileMs(delays, 1), phase+"-worst-ms")
			}
		})
	}
}

func (p *process) awaitHearingCaughtUp(other *process) {
	eventually(p.c.t, func() error {
		for _, log := range p.status().Logs {
			if lag, current := log.Lag[other.spec.Name]; !current || lag > 40 || log.Leader == "" {
				return fmt.Errorf("%s is behind in %s", other.spec.Name, log.ID)
			}
		}
		return nil
	})
}

// BenchmarkStalls stops a node for a moment in each iteration, as full cores do, and counts the elections.
func BenchmarkStalls(b *testing.B) {
	c := newCluster(b, 3, *loadLogs, 3)
	c.startLoaded(b)
	terms := func() (sum uint64) {
		must(b, c.nodes[0].call("Terms", Order{}, &sum))
		return sum
	}
	before := terms()
	for i := 0; b.Loop(); i++ {
		c.nodes[i%3].signal(syscall.SIGSTOP)
		time.Sleep(time.Duration(250+i*130%400) * time.Millisecond)
		c.nodes[i%3].signal(syscall.SIGCONT)
		time.Sleep(700 * time.Millisecond)
	}
	b.ReportMetric(float64(terms()-before), "elections")
	b.ReportMetric(quantileMs(takeLoad(c.nodes...).Delays, 1), "worst-ms")
}

func (n *Node) Terms(_ Order, sum *uint64) error {
	for _, log := range n.log.config.Logs {
		var term uint64
		for _, b := range n.log.peers.beats() {
			term = max(term, b.Logs[log].Term)
		}
		*sum += term
	}
	return nil
}
