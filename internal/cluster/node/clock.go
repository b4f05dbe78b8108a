package node

import (
	"os"
	"strings"
	"time"
)

// clockStepVariable lets a fault test step one node's clock on a machine that it shares with others.
// It names a file that holds a duration such as -1h, which may be changed while the node runs.
// It gains nothing else, and is off since it falsifies the clock: set it only in tests (journal/log-clock.md).
const clockStepVariable = "COASTPIC_CLOCK_STEP_FILE"

func wallClock() func() time.Time {
	path := os.Getenv(clockStepVariable)
	if path == "" {
		return time.Now
	}
	return func() time.Time {
		text, _ := os.ReadFile(path) // without the file, there is no step
		step, _ := time.ParseDuration(strings.TrimSpace(string(text)))
		return time.Now().Add(step)
	}
}
