package released_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"coastpic/internal/cluster/ports"
	"coastpic/internal/trial/rig"
)

func TestEveryReleasesFoldersOpenWhole(t *testing.T) {
	eachFixture(t, func(t *testing.T, dir string, story *told) {
		if story.Format == 1 { // its nodes cross by a backup
			t.Skip("the backup's test covers it")
		}
		restorePrograms(t, dir, story.Format)
		var crashesAfter []time.Duration
		if story.Killed { // as they log their files, about when they convert them, and before they have closed a stretch
			crashesAfter = []time.Duration{1500 * time.Millisecond, 2500 * time.Millisecond, 4 * time.Second}
		}
		c, nowMs := reopen(t, dir, story, crashesAfter...)
		shownUntilMs := story.EndMs
		if story.Format == 2 && story.Killed {
			shownUntilMs -= 6000 // it had stored no more (S-21)
		}
		story.checkPresent(t, c, nowMs, true)
		story.checkReports(t, c, story.EndMs)
		story.checkPictures(t, c, shownUntilMs)
		story.checkLostPictures(t, c, shownUntilMs)
		story.checkChange(t, c)
		story.checkWatch(t, c)
		story.checkTokens(t, c)
	})
}

func TestEveryReleasesBackupsOpenWhole(t *testing.T) {
	eachFixture(t, func(t *testing.T, dir string, story *told) {
		backup, keptUntilMs := filepath.Join(dir, "backup"), story.EndMs-30_000 // a backup has only closed stretches
		if story.Format == 1 {
			crossed := filepath.Join(dir, "crossed")
			run(t, rig.Program, "cross", "--coast", filepath.Join(dir, "coast.json"), "--credentials", filepath.Join(dir, "credentials.txt"), "--from", backup, "--to", crossed)
			backup, keptUntilMs = crossed, story.EndMs-60_000
		}
		for node := 1; node <= nodes; node++ {
			data := filepath.Join(dir, "cluster", fmt.Sprint("n", node), "data")
			check(t, os.RemoveAll(data))
			run(t, rig.Program, "restore", "--from", backup, "--dir", data, fmt.Sprint("--witness=", story.Witness && node == nodes))
		}
		c, nowMs := reopen(t, dir, story)
		story.checkPresent(t, c, nowMs, false)
		story.checkReports(t, c, keptUntilMs)
		if story.Format > 1 {
			story.checkPictures(t, c, keptUntilMs)
			story.checkWatch(t, c)
		}
		story.checkTokens(t, c)
	})
}

func eachFixture(t *testing.T, test func(t *testing.T, dir string, story *told)) {
	t.Parallel()
	archives, _ := filepath.Glob("testdata/*.tar.gz")
	if len(archives) < 28 {
		t.Fatalf("there are only the fixtures %q", archives)
	}
	for _, archive := range archives {
		t.Run(strings.TrimSuffix(filepath.Base(archive), ".tar.gz"), func(t *testing.T) {
			t.Parallel()
			dir, story := t.TempDir(), new(told)
			run(t, "tar", "-xzf", archive, "-C", dir)
			text, err := os.ReadFile(filepath.Join(dir, "told.json"))
			check(t, err)
			check(t, json.Unmarshal(text, story))
			test(t, dir, story)
		})
	}
}

// reopen starts this program on a fixture's folders, with new ports. Its clock is set back to 10 s after the release
// ended, so that the test is the same on any day. It may first start and kill every node some times.
func reopen(t *testing.T, dir string, story *told, crashesAfter ...time.Duration) (c *rig.Cluster, nowMs func() int64) {
	addresses := map[string]string{}
	for node := 1; node <= nodes; node++ {
		path := filepath.Join(dir, "cluster", fmt.Sprint("n", node), "node.yaml")
		text, err := os.ReadFile(path)
		check(t, err)
		check(t, os.WriteFile(path, []byte(regexp.MustCompile(`127\.0\.0\.1:\d+`).ReplaceAllStringFunc(string(text), func(old string) string {
			if addresses[old] == "" {
				addresses[old] = ports.ReserveAddress()
			}
			return addresses[old]
		})), 0o600))
	}
	ahead, clockFile := time.Until(time.UnixMilli(story.EndMs+10_000)), filepath.Join(dir, "ahead")
	check(t, os.WriteFile(clockFile, []byte(ahead.String()), 0o600))
	for _, after := range crashesAfter {
		ctx, kill := context.WithTimeout(t.Context(), after)
		var running sync.WaitGroup
		for node := 1; node <= nodes; node++ {
			command := exec.CommandContext(ctx, rig.Program, "node", "--config", filepath.Join(dir, "cluster", fmt.Sprint("n", node), "node.yaml"))
			command.Env = append(os.Environ(), "COASTPIC_CLOCK_STEP_FILE="+clockFile)
			running.Go(func() {
				if said, _ := command.CombinedOutput(); ctx.Err() == nil {
					t.Errorf("a node ended by itself: %s", said)
				}
			})
		}
		running.Wait()
		kill()
	}
	return rig.StartIn(t, dir, nodes, "env", "COASTPIC_CLOCK_STEP_FILE="+clockFile, rig.Program), func() int64 { return time.Now().Add(ahead).UnixMilli() }
}
