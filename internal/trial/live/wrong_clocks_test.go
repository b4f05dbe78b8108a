package live_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"coastpic/internal/cluster/launch"
	"coastpic/internal/trial/rig"
)

// restartWithClockFile restarts a node so that its wall clock is ahead by what a file says, and returns what writes that.
func restartWithClockFile(t *testing.T, c *rig.Cluster, node int, program string) (setAhead func(time.Duration)) {
	path := filepath.Join(t.TempDir(), "ahead")
	c.Kill(node)
	c.Nodes[node].Command = append([]string{"env", "COASTPIC_CLOCK_STEP_FILE=" + path, program}, c.Nodes[node].Command[1:]...)
	c.Restart(node)
	c.AwaitReady(node)
	return func(ahead time.Duration) {
		if os.WriteFile(path+".new", []byte(ahead.String()), 0o600) != nil || os.Rename(path+".new", path) != nil {
			t.Error("the clock could not be set")
		}
	}
}

// buildWithOneOscillator builds a program whose monotonic clock gains as its wall clock does. On a real machine
// both count one oscillator, and both are slewed by its time service.
func buildWithOneOscillator(t *testing.T) string {
	path, _ := filepath.Abs("../../cluster/log/clock/clock.go")
	text, err := os.ReadFile(path)
	if err != nil || !bytes.Contains(text, []byte("return time.Since(c.start)")) {
		t.Fatal("Clock.Elapsed has changed, so make this patch follow it: ", err)
	}
	return rig.BuildWith(t, map[string][]byte{path: bytes.Replace(text, []byte("return time.Since(c.start)"), []byte("return c.wall().Sub(c.start)"), 1)})
}

// Promise 4: a report logged within 10 s of its time counts, whatever one node's clock says.
// n1's clock never steps. It gains a twelfth, which is as fast as chrony slews by default, and any lesser rate only takes longer.
func TestOneClockThatRunsFastMakesNoReportLate(t *testing.T) {
	takesLong(t)
	t.Parallel()
	program := buildWithOneOscillator(t)
	c := rig.Start(t, sound, 3)
	setAhead := restartWithClockFile(t, c, 0, program)
	gainFor := func(began time.Time, until time.Duration) {
		for ; time.Since(began) < until; time.Sleep(50 * time.Millisecond) {
			setAhead(time.Since(began) / 12)
		}
	}
	began := time.Now()
	gainFor(began, 10*time.Second)
	c.Signal(syscall.SIGSTOP, 2) // or it is restarted, or cut off
	gainFor(began, 20*time.Second)
	c.Signal(syscall.SIGCONT, 2)
	gainFor(began, 70*time.Second)
	if err := holdsWithin(5*time.Second, func() error { return acceptsScanAged(c, 7*time.Second, 1, 2) }); err != nil {
		t.Fatalf("two of three clocks are right and have long been heard, but to a scan that is 7 s old %v%s", err, readinessOf(t, c, 0, 1, 2))
	}
}

// n1's clock is wrong. The time service then corrects the other two by a second, as it does after their host has paused them.
func TestOneWrongClockTakesNoOtherNodeOutOfService(t *testing.T) {
	takesLong(t)
	t.Parallel()
	c := rig.Start(t, sound, 3)
	var clocks []func(time.Duration)
	for node := range c.Nodes {
		clocks = append(clocks, restartWithClockFile(t, c, node, rig.Program))
	}
	clocks[0](-time.Hour)
	time.Sleep(2 * time.Second)
	c.AwaitReady(1, 2)
	clocks[1](time.Second)
	clocks[2](time.Second)
	time.Sleep(2 * time.Second)
	shows := func() error {
		if status, answer := c.Request(1, "GET", "/v1/regions/r01/pictures/latest", c.ConsoleToken, nil); status != 200 {
			return fmt.Errorf("n2 answers %d: %s", status, answer)
		}
		return launch.Ready(t.Context(), c.Nodes[1].URL)
	}
	if err := holdsWithin(30*time.Second, shows); err != nil {
		t.Fatalf("two of three clocks agree, but %v%s", err, readinessOf(t, c, 0, 1, 2))
	}
}

// All the machines follow one time service, which is wrong for three seconds.
func TestReportsCountAgainOnceTheClocksAreRight(t *testing.T) {
	takesLong(t)
	t.Parallel()
	c := rig.Start(t, sound, 3)
	var clocks []func(time.Duration)
	for node := range c.Nodes {
		clocks = append(clocks, restartWithClockFile(t, c, node, rig.Program))
	}
	for _, ahead := range []time.Duration{365 * 24 * time.Hour, 0} {
		for _, setAhead := range clocks {
			setAhead(ahead)
		}
		time.Sleep(3 * time.Second)
	}
	if err := holdsWithin(30*time.Second, func() error { return acceptsScanAged(c, 0, 0, 1, 2) }); err != nil {
		_, latest := c.Request(0, "GET", "/v1/regions/r01/pictures/latest", c.ConsoleToken, nil)
		t.Fatalf("every clock has been right for 30 s, but %v%s\nThe latest picture is %.100s", err, readinessOf(t, c, 0, 1, 2), latest)
	}
}

// The nodes begin three days behind, so that the right time is to them the end of a long power cut.
func TestAfterAPowerCutTheSitesDecideWhetherTheClocksAreRight(t *testing.T) {
	t.Parallel()
	step := filepath.Join(t.TempDir(), "ahead")
	c := rig.Start(t, sound, 3)
	c.Kill(0, 1, 2)
	writeFile(t, step, []byte("-72h"))
	for node := range c.Nodes {
		removeData(t, c, node)
		c.Nodes[node].Command = append([]string{"env", "COASTPIC_CLOCK_STEP_FILE=" + step}, c.Nodes[node].Command...)
	}
	c.Restart(0, 1, 2)
	coastpic(t, "found", "--cluster", c.Dir)
	c.AwaitReady(0, 1, 2)
	for _, n := range c.Nodes {
		rig.Await(t, "the time to be saved", func() error { _, err := os.Stat(filepath.Join(n.DataDir, "log", "clock")); return err })
	}
	passForRebooted(t, c, 0, 1, 2)
	for _, n := range c.Nodes {
		path := filepath.Join(n.DataDir, "log", "clock")
		writeFile(t, path, bytes.Replace(must(os.ReadFile(path)), []byte(`"Boot":"`), []byte(`"Boot":"another`), 1))
	}

	writeFile(t, step, []byte("1h"))
	c.Restart(0, 1, 2)
	rig.Await(t, "the nodes to doubt their clocks", func() error {
		if err := acceptsScanAged(c, 0, 0); err == nil || !strings.Contains(err.Error(), "most of the nodes' clocks") {
			return fmt.Errorf("a scan gets %w", err)
		}
		return nil
	})
	must(0, os.Remove(step))
	rig.Await(t, "a scan to count", func() error { return acceptsScanAged(c, 0, 0, 1, 2) })
	c.AwaitReady(0, 1, 2)
}
