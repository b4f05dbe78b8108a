package log

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
)

// send has the node log one new record, and notes it if it is acknowledged.
func (p *process) send(method, region string, timeout time.Duration) error {
	c := p.c
	c.mu.Lock()
	c.sent++
	text := fmt.Sprintf("record %d", c.sent)
	c.mu.Unlock()
	var sequence uint64
	if err := p.call(method, Order{Region: region, Text: text, Bytes: c.recordBytes, Duration: timeout}, &sequence); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if earlier, taken := c.acknowledged[region][sequence]; taken {
		c.t.Errorf("%s acknowledged sequence %d twice: as %q and as %q", region, sequence, earlier, text)
		return nil
	}
	c.acknowledged[region][sequence] = text
	return nil
}

// write logs records in every region.
func (p *process) write(records int) {
	p.c.t.Helper()
	for range records {
		for _, region := range p.c.regions {
			eventually(p.c.t, func() error { return p.send("Append", region, 5*time.Second) })
		}
	}
}

// writeMeanwhile keeps logging through some nodes, whatever happens, until the returned function is called.
func writeMeanwhile(nodes ...*process) (stop func()) {
	var writers sync.WaitGroup
	done := make(chan struct{})
	for _, p := range nodes {
		for _, region := range p.c.regions {
			writers.Go(func() {
				for {
					select {
					case <-done:
						return
					case <-time.After(20 * time.Millisecond):
						_ = p.send("Append", region, time.Second)
					}
				}
			})
		}
	}
	finish := sync.OnceFunc(func() { close(done) })
	nodes[0].c.t.Cleanup(finish)
	return func() { finish(); writers.Wait() }
}

// check fails the test unless all replicas of each region are alike, and hold all that was acknowledged.
func (c *cluster) check(nodes ...*process) {
	c.t.Helper()
	awaitReady(nodes...)
	nodes[0].write(1)
	for i, region := range c.regions {
		var longest []Record
		for _, p := range nodes {
			if !*stock && !slices.Contains(p.status().Regions[i].Replicas, p.spec.Name) {
				continue
			}
			records := p.readAcknowledged(region)
			if shared := min(len(records), len(longest)); !slices.Equal(records[:shared], longest[:shared]) {
				c.t.Errorf("%s's log of %s differs from another replica's", p.spec.Name, region)
			}
			if len(records) > len(longest) {
				longest = records
			}
		}
		if len(longest) == 0 {
			c.t.Errorf("no node holds %s", region)
		}
	}
}

func (p *process) readAcknowledged(region string) (records []Record) {
	c := p.c
	c.t.Helper()
	var newest uint64
	for sequence := range c.acknowledged[region] {
		newest = max(newest, sequence)
	}
	timeout := patience
	if *stock {
		timeout = 5 * time.Second
	}
	_ = within(timeout, func() error {
		records = nil
		if err := p.call("Read", Order{Region: region}, &records); err != nil || len(records) == 0 || records[len(records)-1].Sequence < newest {
			return errors.New("behind")
		}
		return nil
	})
	lost := len(c.acknowledged[region])
	for _, r := range records {
		if text, ok := c.acknowledged[region][r.Sequence]; ok && text == r.Text {
			lost--
		}
	}
	if lost > 0 {
		c.t.Errorf("%s lacks %d of the %d records acknowledged in %s", p.spec.Name, lost, len(c.acknowledged[region]), region)
	}
	return records
}
