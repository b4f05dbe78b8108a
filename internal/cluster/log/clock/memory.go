package clock

import (
	"encoding/json"
	"fmt"
	"os"
	"time"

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
	uptime
}

type uptime struct {
	Boot string
	Up   time.Duration
}

// readUptime returns zero if the system does not say.
func readUptime() uptime {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	text, _ := os.ReadFile("/proc/uptime")
	var seconds float64
	if _, err := fmt.Sscan(string(text), &seconds); err != nil {
		return uptime{}
	}
	return uptime{string(boot), time.Duration(seconds * float64(time.Second))}
}

// Save writes the time to a file for Recall, if the clock is set.
func (c *Clock) Save(path string) error {
	c.mu.Lock()
	set, offset := c.set, max(c.offset, c.reached)
	c.mu.Unlock()
	if !set {
		return nil
	}
	text, _ := json.Marshal(saved{c.Elapsed() + offset, readUptime()}) // it has only a string and numbers
	return wholefile.Write(path, text)
}

// Recall reads what an earlier process saved. Without that, the node goes by the others' memories.
func (c *Clock) Recall(path string) {
	var then saved
	if text, err := os.ReadFile(path); err != nil || json.Unmarshal(text, &then) != nil {
		return
	}
	now := readUptime()
	unbroken := now.Boot != "" && now.Boot == then.Boot && now.Up >= then.Up
	if unbroken {
		then.Time += now.Up - then.Up
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.recalled = Memory{then.Time - c.Elapsed(), unbroken}
}
