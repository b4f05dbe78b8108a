package process

import (
	"os"
	"strconv"
	"strings"

	"github.com/shirou/gopsutil/v4/mem"

	"coastpic/internal/tracking/parallel"
)

// A node's cores bound the sectors that it can compute, and so the memory that it has a use for. A backlog does not raise that.
const ceilingBytesPerCore, leastCeilingBytes = 900 << 20, 3600 << 20

func machineCeiling() int64 { return ceilingFor(int64(parallel.Cores), memoryBytes()) }

// ceilingFor leaves half of the memory to the system's cache, which holds the log and whatever is parked.
func ceilingFor(cores, memoryBytes int64) int64 {
	return max(leastCeilingBytes, min(cores*ceilingBytesPerCore, memoryBytes/2))
}

// memoryBytes is the machine's or its container's, or 0 if that is not known.
func memoryBytes() int64 {
	machine, err := mem.VirtualMemory()
	if err != nil {
		return 0
	}
	text, _ := os.ReadFile("/sys/fs/cgroup/memory.max") // outside a container there is none
	limit, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
	if err != nil {
		return int64(machine.Total)
	}
	return min(int64(machine.Total), limit)
}
