package live_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"coastpic/client"
	"coastpic/internal/cluster/launch"
	"coastpic/internal/cluster/ports"
	"coastpic/internal/coast"
	"coastpic/internal/trial/rig"
)

// After an outage each site has a backlog, and a site that follows the contract sends every scan of it again until it has
// verdicts. To receive and refuse a scan of the full coast costs 0.4 ms. So a cluster is sure to come back only if a node that
// is refusing scans bounds how many it is sent, whatever the backlog and the protocol.
func TestAnOverloadedNodeBoundsTheRepeatsThatItIsSent(t *testing.T) {
	floods(t)
	const sites, backlog, mostPerSecond = 20, 150, 600
	for _, protocol := range []string{"HTTP1", "HTTP2"} {
		t.Run(protocol, func(t *testing.T) {
			m, sending := startRefusingNode(t, sites), new(sync.WaitGroup)
			ctx, stop := context.WithCancel(t.Context())
			defer sending.Wait()
			defer stop()
			monitor := stormClient(t, m, true)
			stormRefusals(t, m, monitor) // it connects before the storm
			for site, token := range m.SiteTokens {
				sender := stormClient(t, m, protocol == "HTTP2")
				for second := range int64(backlog) {
					body := scanAt(site, thisSecondMs()-1000*second).AppendJSON(nil)
					sending.Go(func() { resendUntilAnswered(ctx, sender, m.Nodes[0].URL, token, body) })
					time.Sleep(time.Millisecond)
				}
			}
			time.Sleep(8 * time.Second)
			before, began := stormRefusals(t, m, monitor), time.Now()
			time.Sleep(8 * time.Second)
			perSecond := (stormRefusals(t, m, monitor) - before) / time.Since(began).Seconds()
			t.Logf("with a backlog of %d scans, the node received and refused %.0f a second", sites*backlog, perSecond)
			if perSecond > mostPerSecond {
				t.Errorf("that is over %d, and grows with the backlog", mostPerSecond)
			}
		})
	}
}

// startRefusingNode runs one node over TLS. Its limit on reports stands for overload: it answers nearly every scan with `retry`.
func startRefusingNode(t *testing.T, sites int) launch.Manifest {
	dir, c := t.TempDir(), coast.Coast{Name: "storm", Bounds: sound.Bounds}
	for i := range sites {
		c.Sites = append(c.Sites, coast.Site{ID: fmt.Sprint("radar-", i), Kind: coast.Radar, Lat: 50.25, Lon: 0.01 * float64(i), RangeM: 30_000})
	}
	coastFile, settings, folder := filepath.Join(dir, "coast.json"), filepath.Join(dir, "settings.yaml"), filepath.Join(dir, "cluster")
	rig.WriteCoast(t, coastFile, c)
	if err := os.WriteFile(settings, []byte("limits: {site: {reports_per_second: 1}}\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	coastpic(t, "init", "--coast", coastFile, "--settings", settings, "--dir", folder, "--node", "n1="+ports.Loopback(ports.Reserve(3)))
	rig.StartProcess(t, []string{rig.Program, "node", "--config", filepath.Join(folder, "n1", "node.yaml")}, filepath.Join(dir, "node.log"))
	coastpic(t, "found", "--cluster", folder)
	m, err := launch.ReadManifest(folder)
	if err != nil {
		t.Fatal(err)
	}
	probe := stormClient(t, m, true)
	rig.Await(t, "the node to be ready", func() error {
		answer, err := probe.Get(m.Nodes[0].URL + "/readyz")
		if err != nil {
			return err
		}
		if answer.Body.Close(); answer.StatusCode != http.StatusOK {
			return fmt.Errorf("status %d", answer.StatusCode)
		}
		return nil
	})
	return m
}

func stormClient(t *testing.T, m launch.Manifest, http2 bool) *http.Client {
	transport, err := client.Config{CAFile: *m.CAFile}.Transport()
	if err != nil {
		t.Fatal(err)
	}
	transport.Protocols = new(http.Protocols)
	transport.Protocols.SetHTTP1(!http2)
	transport.Protocols.SetHTTP2(http2)
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport, Timeout: 2 * time.Second}
}

func resendUntilAnswered(ctx context.Context, sender *http.Client, url, token string, body []byte) {
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, url+"/v1/scans", bytes.NewReader(body))
		request.Header.Set("Authorization", "Bearer "+token)
		if answer, err := sender.Do(request); err == nil {
			_, _ = io.Copy(io.Discard, answer.Body)
			if answer.Body.Close(); answer.StatusCode == http.StatusOK {
				return
			}
		}
	}
}

// stormRefusals is how many scans the node has ended with 503.
func stormRefusals(t *testing.T, m launch.Manifest, monitor *http.Client) (count float64) {
	rig.Await(t, "the metrics", func() error {
		request, _ := http.NewRequest(http.MethodGet, m.Nodes[0].URL+"/metrics", nil)
		request.Header.Set("Authorization", "Bearer "+m.ConsoleToken)
		answer, err := monitor.Do(request)
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		text, err := io.ReadAll(answer.Body)
		if found := regexp.MustCompile(`coastpic_acknowledgement_seconds_count\{status="503"\} (\S+)`).FindSubmatch(text); found != nil {
			count, err = strconv.ParseFloat(string(found[1]), 64)
		}
		return err
	})
	return count
}
