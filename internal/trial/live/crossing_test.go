package live_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/migrate/crossing/crossingtest"
	"coastpic/internal/trial/rig"
)

// The steps of "Crossing from the first version", in docs/upgrading.md. Earlier versions of cross wrote no shape.
func TestAClusterStartsFromACrossedBackup(t *testing.T) {
	t.Parallel()
	for _, shaped := range []bool{true, false} {
		t.Run(fmt.Sprint("shaped ", shaped), func(t *testing.T) {
			t.Parallel()
			c, old, crossed := rig.Start(t, sitesInARow(2, 1), 1), t.TempDir(), t.TempDir()
			c.Kill(0)
			removeData(t, c, 0)
			startMs, list := time.Now().UnixMilli()/30_000*30_000-60_000, filepath.Join(old, "list")
			crossingtest.PutOld(t, filepath.Join(old, "history", "r01"), startMs, []int64{10, 20}, "1", "2")
			must(0, os.WriteFile(list, []byte("ID ROLE SITE STATE\n"), 0o600))
			coastpic(t, "cross", "--coast", c.CoastFile, "--credentials", list, "--from", old, "--to", crossed)
			if !shaped {
				must(0, os.RemoveAll(filepath.Join(crossed, "history", "shape.json")))
			}
			coastpic(t, "restore", "--from", crossed, "--dir", c.Nodes[0].DataDir)
			c.Restart(0)
			c.AwaitReady(0)

			if counts := post(t, c.Client(c.SiteTokens["b"]), mooredAlongTheRow("b", time.Now().UnixMilli(), 0.6)); counts.Accepted+counts.Duplicate != 1 {
				t.Errorf("a new report gets %+v", counts)
			}
			reports := must(c.Client(c.ConsoleToken, 0).Reports(t.Context(), regionsOfTheRow(t, c, 0)[0].ID, startMs, startMs+1000))
			if len(reports) != 2 || reports[0].Verdict != api.Late {
				t.Errorf("of the two late reports that crossed, the export has %+v", reports)
			}
		})
	}
}
