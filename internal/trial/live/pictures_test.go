package live_test

import (
	"bufio"
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/trial/rig"
)

// console reads server-sent events by hand, and remembers what it has seen.
type console struct {
	t           *testing.T
	cluster     *rig.Cluster
	lastEventID string
	newest      map[string]int64  // version, by region
	texts       map[string][]byte // by path
}

// watch reads some pictures from a node, from where it left off.
func (c *console) watch(node, pictures int) {
	rig.Await(c.t, "pictures", func() error {
		request, _ := http.NewRequest(http.MethodGet, c.cluster.Nodes[node].URL+"/v1/watch?revisions=all", nil)
		request.Header.Set("Authorization", "Bearer "+c.cluster.ConsoleToken)
		request.Header.Set("Last-Event-ID", c.lastEventID)
		response, err := (&http.Client{Timeout: rig.Patience}).Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		lines := bufio.NewScanner(response.Body)
		lines.Buffer(nil, 1<<20)
		var id, data string
		for lines.Scan() {
			switch field, value, _ := strings.Cut(lines.Text(), ": "); {
			case field == "id":
				id = value
			case field == "data":
				data = value
			case lines.Text() == "" && data != "":
				c.receive(id, data)
				if data, pictures = "", pictures-1; pictures == 0 {
					return nil
				}
			}
		}
		return fmt.Errorf("the stream ended, with status %d", response.StatusCode)
	})
}

func (c *console) receive(id, data string) {
	p := decode[api.Picture](c.t, []byte(data))
	if p.Version <= c.newest[p.Region] {
		c.t.Fatalf("%s went from version %d to %d", p.Region, c.newest[p.Region], p.Version)
	}
	c.lastEventID, c.newest[p.Region] = id, p.Version
	c.texts[fmt.Sprintf("/v1/regions/%s/pictures/%d?revision=%d", p.Region, p.TimeMs, p.Revision)] = []byte(data)
}

func TestReplicasAgreeAndAMovingConsoleNeverGoesBack(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, sound, 3, "--gateway-nodes", "1")
	traffic := startTraffic(t, c)
	reader := &console{t: t, cluster: c, newest: map[string]int64{}, texts: map[string][]byte{}}
	for move := range 12 {
		if move == 5 {
			c.Kill(1)
			c.Restart(1) // the console comes to it while it catches up
		}
		reader.watch(move%4, 5)
	}
	traffic.stop()
	c.AwaitReady(1)
	withTracks := 0
	for path, text := range reader.texts {
		for node := range c.Nodes {
			if got := bytes.TrimSpace(c.Get(node, path)); !bytes.Equal(got, text) {
				t.Fatalf("%s of %s is\n%s\nbut the console was sent\n%s", path, c.Nodes[node].Name, got, text)
			}
		}
		if len(decode[api.Picture](t, text).Tracks) > 0 {
			withTracks++
		}
	}
	if withTracks < 10 {
		t.Errorf("only %d of the pictures had tracks", withTracks)
	}
	for node := range 3 {
		if metrics := string(c.Get(node, "/metrics")); !strings.Contains(metrics, `coastpic_digest_mismatches_total{sector="s1"} 0`) {
			t.Errorf("%s does not count zero mismatches", c.Nodes[node].Name)
		}
	}
}

func TestNineSecondsLateRevisesAndElevenIsRefused(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, sound, 3)
	west, east := c.Client(c.SiteTokens["west"]), c.Client(c.SiteTokens["east"])
	secondMs := thisSecondMs() + 2000
	time.Sleep(time.Until(time.UnixMilli(secondMs - 1000)))
	post(t, west, scanAt("west", secondMs-1000))
	path := fmt.Sprintf("/v1/regions/r01/pictures/%d", secondMs)
	time.Sleep(time.Until(time.UnixMilli(secondMs + 5000)))
	before := decode[api.Picture](t, c.Get(0, path))

	time.Sleep(time.Until(time.UnixMilli(secondMs + 9000)))
	if counts := post(t, east, scanAt("east", secondMs)); counts.Accepted+counts.Duplicate != vessels {
		t.Fatalf("9 s late, a scan got %+v", counts)
	}
	// It would count in this second's final, which is not yet cut.
	tooLate := scanAt("west", secondMs-1900)
	time.Sleep(time.Until(time.UnixMilli(tooLate.TimeMs + 11_000)))
	for i := range tooLate.Tracks {
		tooLate.Tracks[i].Label += "-late"
	}
	if counts := post(t, west, tooLate); counts != (api.Counts{Late: vessels}) {
		t.Fatalf("11 s late, a scan got %+v", counts)
	}

	after := final(t, c, 1, "r01", secondMs)
	isRevised := func(s api.Source) bool { return s.Site == "east" }
	isRefused := func(s api.Source) bool { return strings.HasSuffix(s.Label, "-late") }
	if after.Revision <= before.Revision || after.Version <= before.Version || uses(before, isRevised) || !uses(after, isRevised) {
		t.Errorf("the scan that was 9 s late made no revision:\nbefore: %+v\nafter: %+v", before, after)
	}
	reports := export(t, c, 2)
	if uses(after, isRefused) || after.Digest != finalsOffline(t, reports, secondMs)[fmt.Sprint("r01", secondMs)] {
		t.Errorf("the final is not that of the accepted reports alone: %+v", after)
	}
	listed := slices.DeleteFunc(reports, func(r client.Report) bool { return r.Verdict != api.Late || r.LoggedMs-r.TimeMs <= 10_000 })
	if len(listed) < vessels {
		t.Errorf("%d reports are listed as late, of %d", len(listed), vessels)
	}
}

func uses(p api.Picture, wanted func(api.Source) bool) bool {
	return slices.ContainsFunc(p.Tracks, func(track api.Track) bool { return slices.ContainsFunc(track.Sources, wanted) })
}
