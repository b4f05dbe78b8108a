// Package bubble runs a whole cluster of real nodes inside one test, on a simulated clock, network and disks.
//
//	bubble.Test(t, func(t *testing.T) {
//		c := bubble.Start(t, bubble.Plan{Coast: coast})
//		c.Machines[0].CutPower()
//		time.Sleep(time.Minute) // takes only the time that the nodes' work does
//		c.Machines[0].Start()
//		c.AwaitReady()
//	})
//
// The clock moves only when every goroutine waits, so work takes no time, and a busy machine changes no outcome.
// The order of goroutines within one instant is Go's, and is not the same twice.
//
// A paused node is silent, but its timers run on. TCP has no congestion control, so loss only delays. Clients use
// HTTP/1.1 without TLS. Inside Pebble, only writes to the write-ahead log fail.
//
// A node's code must reach files through package disk, and a lock that it holds across a wait must be a sleep.Mutex.
// A run that meets either mistake fails, and says where.
package bubble

import (
	"bytes"
	"context"
	"flag"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// inChild is set in the process that holds the bubble.
const inChild = "COASTPIC_IN_BUBBLE"

// epoch is when each bubble begins.
var epoch = time.Date(2027, time.January, 1, 12, 0, 0, 0, time.UTC)

// Test runs a test's body on a simulated clock. Call it first in the test, after t.Parallel.
//
// The body runs in a process of its own. Libraries keep channels in their globals, which no second bubble may use;
// killed nodes leave goroutines behind; and every client's connections go to the simulated network.
func Test(t *testing.T, body func(*testing.T)) {
	t.Helper()
	if os.Getenv(inChild) == "" {
		runChild(t)
		return
	}
	var ticks atomic.Int64
	go watchClock(&ticks)
	var over atomic.Bool
	defer func() {
		if over.Load() {
			_ = recover() // synctest complains of the goroutines that are left
		}
	}()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { over.Store(true) })
		time.Sleep(time.Until(epoch))
		go func() {
			for range time.Tick(time.Second) {
				ticks.Add(1)
			}
		}()
		body(t)
	})
}

func runChild(t *testing.T) {
	t.Helper()
	var own []string // the package's flags
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") {
			own = append(own, "-"+f.Name+"="+f.Value.String())
		}
	})
	only := "-test.run=^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	said, err := child(t.Context(), os.Args[0], append([]string{only, "-test.v", "-test.timeout=30m"}, own...)...).CombinedOutput()
	if t.Logf("in its own process:\n%s", said); err != nil {
		t.Fatal(err)
	} else if !bytes.Contains(said, []byte("--- PASS: "+t.Name()+" ")) {
		t.Fatal("the test did not run there")
	}
}

func child(ctx context.Context, program string, args ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, program, args...)
	// Little of the work can be done side by side, and with one thread no goroutine has to wake another's.
	command.Env = append(os.Environ(), inChild+"=1", "GOMAXPROCS=1", "GOGC=400")
	return command
}
