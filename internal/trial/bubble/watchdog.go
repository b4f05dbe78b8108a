package bubble

import (
	"fmt"
	"os"
	"regexp"
	"runtime"
	"strings"
	"sync/atomic"
	"time"
)

// mayGoOn matches the head of a goroutine in the bubble that waits for neither the clock nor a mutex.
var mayGoOn = regexp.MustCompile(`(?m)^goroutine \d+ \[(runn|syscall|GC |preempted)[^\]]*synctest bubble`)

// watchClock ends the process if the simulated clock can never move again. That happens when one goroutine waits for the clock
// while it holds a sync.Mutex that another wants. It goes by what the goroutines do, since real time says nothing on a busy machine.
func watchClock(ticks *atomic.Int64) {
	const looksNeeded = 3
	var before, stuck int64
	for range time.Tick(2 * time.Second) {
		if now := ticks.Load(); now != before || mayGoOn.Match(stacks()) {
			before, stuck = now, 0
		} else if stuck++; stuck == looksNeeded {
			break
		}
	}
	fmt.Println("The simulated clock has stopped. Use sleep.Mutex for a lock that is held across a wait. These goroutines hold the clock up:")
	for stack := range strings.SplitSeq(string(stacks()), "\n\n") {
		if head, _, _ := strings.Cut(stack, "\n"); strings.Contains(head, "synctest bubble") && !strings.Contains(head, "durable") && !strings.Contains(head, "no cases") {
			fmt.Print(stack, "\n\n")
		}
	}
	os.Exit(1)
}

func stacks() []byte {
	all := make([]byte, 64<<20)
	return all[:runtime.Stack(all, true)]
}
