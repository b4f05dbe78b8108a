package clock

import (
	"encoding/json"
	"time"

	"coastpic/internal/cluster/disk"
	"coastpic/internal/cluster/host"
	"coastpic/internal/cluster/wholefile"
)

// Memory is the time that a node has kept, whatever its wall clock says.
type Memory struct {
	Offset time.Duration // that time minus Elapsed
	// Unbroken means that a monotonic clock has counted it all along. Otherwise the machine has been off for
	// some time, and it is only the least that the time can be.
	Unbroken bool
}

// Memory returns false if the node has never known the time.
func (c *Clock) Memory() (Memory, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.set {
		return Memory{c.offset, true}, true
	}
	return c.recalled, c.recalled.Offset != 0
}

// saved ties the time to the machine's uptime, which goes on when a process ends.
type saved struct {
	Time time.Duration // since the Unix epoch
	host.Uptime
}

// Save writes the time to a file for Recall, if the clock is set.
func (c *Clock) Save(path string, now host.Uptime) error {
	c.mu.Lock()
	set, offset := c.set, c.offset
	c.mu.Unlock()
	if !set {
		return nil
	}
	text, _ := json.Marshal(saved{c.Elapsed() + offset, now}) // it has only a string and numbers
	return wholefile.Write(path, text)
}

// Recall reads what an earlier process saved. Without that, the node goes by the others' memories.
func (c *Clock) Recall(path string, now host.Uptime) {
	then, found := readSaved(path)
	if !found {
		return
	}
	unbroken := now.Boot != "" && now.Boot == then.Boot && now.Up >= then.Up
	if unbroken {
		then.Time += now.Up - then.Up
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.recalled = Memory{then.Time - c.Elapsed(), unbroken}
}

func readSaved(path string) (then saved, found bool) {
	text, err := disk.ReadFile(path)
	found = err == nil && json.Unmarshal(text, &then) == nil
	return then, found
}

// WallAhead returns how far the machine's wall clock was ahead of the agreed time at the last Save. It is 0 if they agreed, or nothing says.
func WallAhead(path string) time.Duration {
	for {
		before, err := disk.Stat(path)
		then, found := readSaved(path)
		after, errAfter := disk.Stat(path)
		if err != nil || errAfter != nil || !found {
			return 0
		}
		if !after.ModTime().Equal(before.ModTime()) {
			continue // it has just been saved again
		}
		if ahead := after.ModTime().Sub(time.Unix(0, 0).Add(then.Time)); ahead.Abs() > Tolerance {
			return ahead
		}
		return 0
	}
}
