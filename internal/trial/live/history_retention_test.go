package live_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"coastpic/internal/cluster/launch"
	"coastpic/internal/trial/rig"
)

// An administrator who must keep everything, as for an inquiry, writes a very large number. The node may refuse it, but must not delete.
func TestAVeryLongRetentionDeletesNothing(t *testing.T) {
	takesLong(t)
	t.Parallel()
	c := rig.Start(t, sound, 3)
	traffic := startTraffic(t, c)
	traffic.awaitMore(t, 8)
	early := traffic.scans()
	awaitTrimmedLog(t, c, 0)
	before := sealsOnDisk(c, 0)

	for node := range c.Nodes {
		path := filepath.Join(c.Dir, c.Nodes[node].Name, "node.yaml")
		must(0, os.WriteFile(path, append(must(os.ReadFile(path)), "\nretention_days: 999999\n"...), 0o600))
		c.Signal(syscall.SIGTERM, node)
		c.AwaitGone(node)
		child := rig.StartProcess(t, c.Nodes[node].Command, filepath.Join(c.Dir, c.Nodes[node].Name, "node.log"))
		refused := false
		rig.Await(t, "the node to be ready, or to refuse the setting", func() error {
			select {
			case <-child.Ended:
				refused = true
				return nil
			default:
				return launch.Ready(t.Context(), c.Nodes[node].URL)
			}
		})
		if c.Nodes[node].PID = child.Pid; refused {
			return
		}
	}
	time.Sleep(12 * time.Second) // history expires every 10 s

	for node := range c.Nodes {
		if after := sealsOnDisk(c, node); len(after) < len(before) {
			t.Errorf("%s had %d stretches, and has %d", c.Nodes[node].Name, len(before), len(after))
		}
	}
	if lacking, of, err := missingFromExports(t, c, 0, 0, early); err != nil {
		t.Errorf("the export fails: %v", err)
	} else if lacking > 0 {
		t.Errorf("the export lacks %d of %d acknowledged reports", lacking, of)
	}
}

// docs/history.md: "Nothing is deleted early, nor because a clock leaps." The nodes have one time server, so they leap together.
//
// The archive reads the machine's own clock, which a test cannot step. So the nodes begin 40 days behind it, and leap to it.
func TestNothingIsDeletedWhenEveryClockLeaps(t *testing.T) {
	takesLong(t)
	t.Parallel()
	const leap = 40 * 24 * time.Hour
	step := filepath.Join(t.TempDir(), "step")
	must(0, os.WriteFile(step, []byte((-leap).String()), 0o600))
	c := rig.Start(t, sound, 3)
	c.Kill(0, 1, 2)
	for node := range c.Nodes {
		removeData(t, c, node)
		c.Nodes[node].Command = slices.Concat([]string{"env", "COASTPIC_CLOCK_STEP_FILE=" + step}, c.Nodes[node].Command)
	}
	c.Restart(0, 1, 2)
	coastpic(t, "found", "--cluster", c.Dir)
	c.AwaitReady(0, 1, 2)

	scan := scanAt("west", time.Now().UnixMilli())
	scan.TimeMs -= leap.Milliseconds()
	if counts := post(t, c.Client(c.SiteTokens["west"]), scan); counts.Accepted+counts.Duplicate != vessels {
		t.Fatalf("the scan got %+v", counts)
	}
	awaitTrimmedLog(t, c, 0)
	before := sealsOnDisk(c, 0)

	must(0, os.Remove(step))
	coastpic(t, "confirm-time", "--config", filepath.Join(c.Dir, "n1", "node.yaml")) // or the log would not leap with them
	leapt := time.Now()
	for time.Since(leapt) < time.Minute {
		time.Sleep(time.Second)
		gone := 0
		for node := range c.Nodes {
			if _, err := os.Stat(filepath.Join(c.Nodes[node].DataDir, must(filepath.Rel(c.Nodes[0].DataDir, before[0])))); err != nil {
				gone++
			}
		}
		if gone == len(c.Nodes) {
			t.Fatalf("%.0f s after the leap, every node has deleted history that it wrote a minute ago", time.Since(leapt).Seconds())
		}
	}
}

// docs/history.md has init run again, "naming the nodes that you have now", before a restore. A node with a new name must not
// fall back on 30 days, and delete the rest of what was restored.
func TestInitGivesANodeWithANewNameTheOthersRetention(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	coastFile, settings, cluster := filepath.Join(dir, "coast.json"), filepath.Join(dir, "settings.yaml"), filepath.Join(dir, "cluster")
	rig.WriteCoast(t, coastFile, sound)
	must(0, os.WriteFile(settings, []byte("retention_days: 365\n"), 0o600))
	both := []string{"init", "--coast", coastFile, "--dir", cluster, "--node", "n1=127.0.0.1", "--node", "n2=127.0.0.2"}
	coastpic(t, slices.Concat(both, []string{"--node", "n3=127.0.0.3", "--settings", settings})...)
	if exec.Command(rig.Program, slices.Concat(both, []string{"--node", "n4=127.0.0.4"})...).Run() != nil {
		return // it asks for the settings
	}
	if text := readFile(t, cluster, "n4", "node.yaml"); !bytes.Contains(text, []byte("retention_days: 365")) {
		t.Error("n1 and n2 keep history for 365 days, and n4 for 30")
	}
}
