package released_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/trial/rig"
)

var (
	program = flag.String("program", "", "a release's program, of which to write fixtures")
	format  = flag.Int("format", 0, "the number of that release's format")
)

func TestWrite(t *testing.T) {
	if *program == "" {
		t.Skip("give -program and -format")
	}
	endings := []string{"stopped", "killed", "divided"}
	if *format >= firstWithMarks {
		endings = append(endings, "witnessed")
	}
	for _, ending := range endings {
		t.Run(ending, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			check(t, os.WriteFile(filepath.Join(dir, "coast.json"), []byte(coastFile), 0o600))
			if ending == "witnessed" {
				makeLastAWitness(t, dir)
			}
			c := rig.StartIn(t, dir, nodes, *program)
			text, err := json.Marshal(live(t, c, ending))
			check(t, err)
			check(t, os.WriteFile(filepath.Join(dir, "told.json"), text, 0o600))
			run(t, *program, "backup", "--dir", c.Nodes[0].DataDir, "--to", filepath.Join(dir, "backup"))
			run(t, "tar", "-czf", fmt.Sprintf("testdata/format-%d-%s.tar.gz", *format, ending),
				"--exclude=node.log", "--exclude=coastpic", "--exclude=cluster.log", "--exclude=./cluster/cluster.json", "-C", dir, ".")
		})
	}
}

// live uses a cluster for 100 s, and ends it under traffic.
func live(t *testing.T, c *rig.Cluster, ending string) *told {
	nowMs := func() int64 { return time.Now().UnixMilli() }
	story := &told{Format: *format, Killed: ending == "killed", Witness: ending == "witnessed", BeganMs: nowMs() / 1000 * 1000}
	sleepUntil := func(second int64) { time.Sleep(time.Until(time.UnixMilli(story.BeganMs + second*1000))) }
	stop := startTraffic(t, c, story.BeganMs, nowMs)

	sleepUntil(25)
	story.Late = []*api.Scan{scanAt("ais-w", story.BeganMs, story.BeganMs-1)}
	if ack, err := c.Client(c.SiteTokens["ais-w"]).Post(t.Context(), story.Late[0]); err != nil || ack.Counts.Late == 0 {
		t.Fatalf("a late scan got %+v: %v", ack, err)
	}
	story.issueTokens(t, c)
	if story.Format > 1 {
		story.standWatch(t, c)
	}
	if story.Format >= firstWithMarks {
		story.mark(t, c)
	}
	if ending == "divided" && story.Format == 1 {
		run(t, *program, "split", "--cluster", c.Dir, "r01")
	} else if ending == "divided" {
		run(t, *program, "divide", "--cluster", c.Dir, "s1")
	}

	sleepUntil(100)
	story.readPictures(t, c, nowMs())
	if story.Killed {
		c.Kill(0, 1, 2)
	} else {
		c.Signal(syscall.SIGTERM, 0, 1, 2)
		c.AwaitGone(0, 1, 2)
	}
	story.Accepted, story.EndMs = stop(), nowMs()
	return story
}

func (s *told) issueTokens(t *testing.T, c *rig.Cluster) {
	type credential struct{ ID, Token string }
	s.Issued = ask[credential](t, c, "POST", "/v1/credentials", `{"role": "console"}`).Token
	revoked := ask[credential](t, c, "POST", "/v1/credentials", `{"role": "console"}`)
	ask[any](t, c, "DELETE", "/v1/credentials/"+revoked.ID, "")
	s.Revoked = revoked.Token
	check(t, os.WriteFile(filepath.Join(c.Dir, "..", "credentials.txt"), run(t, *program, "credential", "list", "--cluster", c.Dir), 0o600))
}

// standWatch writes a note on every vessel, draws a zone around a dark one, adds a site, and acknowledges one of two alerts.
func (s *told) standWatch(t *testing.T, c *rig.Cluster) {
	for _, region := range regionsOf(t, c) {
		for _, track := range ask[api.Picture](t, c, "GET", "/v1/regions/"+region.ID+"/pictures/latest", "").Tracks {
			ask[any](t, c, "PUT", "/v1/tracks/"+track.ID+"/note", fmt.Sprintf(`{"text": %q}`, noteAt(track.Lon)))
		}
	}
	ask[any](t, c, "PUT", "/v1/zones/range", `{"polygon": [[0.48, 50.1], [0.5, 50.1], [0.5, 50.3], [0.48, 50.3]]}`)
	ask[any](t, c, "PUT", "/v1/sites/added", `{"kind": "camera", "lat": 50.01, "lon": 0.01, "range_m": 500}`)
	rig.Await(t, "two alerts", func() error {
		if s.Alerts = alertsOf(t, c, s); len(s.Alerts) < 2 {
			return fmt.Errorf("there are %+v", s.Alerts)
		}
		return nil
	})
	ask[any](t, c, "POST", "/v1/alerts/"+s.Alerts[0].ID+"/acknowledge", "")
	if s.Format > 3 {
		s.callForHelp(t, c)
	}
	time.Sleep(2 * time.Second)
	s.Alerts, s.Notes = alertsOf(t, c, s), ask[struct{ Notes []api.Note }](t, c, "GET", "/v1/notes", "").Notes
	if len(s.Notes) != vessels {
		t.Fatalf("the notes are %+v", s.Notes)
	}
}

// callForHelp posts the calls of three callers without tracks, and acknowledges one.
func (s *told) callForHelp(t *testing.T, c *rig.Cluster) {
	scan := fmt.Appendf(nil, `{"site": "ais-e", "time_ms": %d, "tracks": [], "calls": [{"kind": "beacon", "mmsi": 970000001},
		{"kind": "dsc", "mmsi": 235000900, "text": "sinking", "lat": 50.3, "lon": 1.3}, {"kind": "text", "text": "MAYDAY yacht Osprey"}]}`, time.Now().UnixMilli())
	if status, answer := c.Request(0, "POST", "/v1/scans", c.SiteTokens["ais-e"], scan); status != http.StatusOK {
		t.Fatalf("the calls got %d %s", status, answer)
	}
	wanted := len(s.Alerts) + 3
	rig.Await(t, "the calls' alerts", func() error {
		if s.Alerts = alertsOf(t, c, s); len(s.Alerts) < wanted {
			return fmt.Errorf("there are %+v", s.Alerts)
		}
		return nil
	})
	ask[any](t, c, "POST", "/v1/alerts/"+s.Alerts[len(s.Alerts)-1].ID+"/acknowledge", "")
}

func (s *told) readPictures(t *testing.T, c *rig.Cluster, untilMs int64) {
	regions := regionsOf(t, c)
	for timeMs := s.BeganMs + 2000; timeMs < untilMs; timeMs += 1000 {
		for _, region := range regions {
			for _, query := range []string{"?revision=0", ""} {
				status, answer := c.Request(0, "GET", fmt.Sprintf("/v1/regions/%s/pictures/%d%s", region.ID, timeMs, query), c.AdminToken, nil)
				var picture api.Picture
				if status == http.StatusOK && json.Unmarshal(answer, &picture) == nil && (picture.Final || query != "") {
					for i := range picture.Tracks {
						picture.Tracks[i].Sources, picture.Tracks[i].Cov = nil, [10]float64{}
					}
					s.Pictures = append(s.Pictures, picture)
				}
			}
		}
	}
}
