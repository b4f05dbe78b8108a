package process

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// threadSlice is how long a thread may keep a core that another is waiting for. Linux allows about 3 ms.
const threadSlice = 300 * time.Microsecond

// shortenSlices needs no privilege, and takes no time from other programs. Kernels before 6.12 ignore it.
// New threads inherit it.
func shortenSlices() {
	threads, _ := os.ReadDir("/proc/self/task") // a node that cannot do this only acknowledges later
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if settings, err := unix.SchedGetAttr(id, 0); err == nil && settings.Policy == unix.SCHED_NORMAL {
			settings.Runtime = uint64(threadSlice)
			_ = unix.SchedSetAttr(id, settings, 0)
		}
	}
}
