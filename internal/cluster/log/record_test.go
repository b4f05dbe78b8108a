package log

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
)

// send has the node log one new record, and notes it if it is acknowledged.
func (p *process) send(method, log string, timeout time.Duration) error {
	c := p.c
	c.mu.Lock()
	c.sent++
	text := fmt.Sprintf("record %d", c.sent)
	c.mu.Unlock()
	var sequence uint64
	if err := p.call(method, Order{Log: log, Text: text, Bytes: c.recordBytes, Duration: timeout}, &sequence); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if earlier, taken := c.acknowledged[log][sequence]; taken {
		c.t.Errorf("%s acknowledged sequence %d twice: as %q and as %q", log, sequence, earlier, text)
		return nil
	}
	c.acknowledged[log][sequence] = text
	return nil
}

// write logs records in every log.
func (p *process) write(records int) {
	p.c.t.Helper()
	for range records {
		for _, log := range p.c.logs {
			eventually(p.c.t, func() error { return p.send("Append", log, 5*time.Second) })
		}
	}
}

// writeMeanwhile keeps logging through some nodes, whatever happens, until the returned function is called.
func writeMeanwhile(nodes ...*process) (stop func()) {
	var writers sync.WaitGroup
	done := make(chan struct{})
	for _, p := range nodes {
		for _, log := range p.c.logs {
			writers.Go(func() {
				for {
					select {
					case <-done:
						return
					case <-time.After(20 * time.Millisecond):
						_ = p.send("Append", log, time.Second)
					}
				}
			})
		}
	}
	finish := sync.OnceFunc(func() { close(done) })
	nodes[0].c.t.Cleanup(finish)
	return func() { finish(); writers.Wait() }
}

// check fails the test unless all replicas of each log are alike, and hold all that was acknowledged.
func (c *cluster) check(nodes ...*process) {
	c.t.Helper()
	awaitReady(nodes...)
	nodes[0].write(1)
	for i, log := range c.logs {
		var longest []Record
		for _, p := range nodes {
			if !slices.Contains(p.status().Logs[i].Replicas, p.spec.Name) {
				continue
			}
			records := p.readAcknowledged(log)
			if shared := min(len(records), len(longest)); !slices.Equal(records[:shared], longest[:shared]) {
				c.t.Errorf("%s's log of %s differs from another replica's", p.spec.Name, log)
			}
			if len(records) > len(longest) {
				longest = records
			}
		}
		if len(longest) == 0 {
			c.t.Errorf("no node holds %s", log)
		}
	}
}

func (p *process) readAcknowledged(log string) (records []Record) {
	c := p.c
	c.t.Helper()
	var newest uint64
	for sequence := range c.acknowledged[log] {
		newest = max(newest, sequence)
	}
	_ = within(patience, func() error {
		records = nil
		if err := p.call("Read", Order{Log: log}, &records); err != nil || len(records) == 0 || records[len(records)-1].Sequence < newest {
			return errors.New("behind")
		}
		return nil
	})
	lost := len(c.acknowledged[log])
	for _, r := range records {
		if text, ok := c.acknowledged[log][r.Sequence]; ok && text == r.Text {
			lost--
		}
	}
	if lost > 0 {
		c.t.Errorf("%s lacks %d of the %d records acknowledged in %s", p.spec.Name, lost, len(c.acknowledged[log]), log)
	}
	return records
}
