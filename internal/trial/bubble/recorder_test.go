package bubble_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/disk"
	"coastpic/internal/cluster/node"
	"coastpic/internal/cluster/replica"
	"coastpic/internal/cluster/settings"
	"coastpic/internal/sector"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/rig"
	"coastpic/internal/trial/virtual"
)

// phasesOf returns those of a sector's replicas, as one node hears them.
func phasesOf(t *testing.T, c *bubble.Cluster, at, index int) (phases []replica.Phase) {
	t.Helper()
	for _, s := range ask[node.Status](t, c, at, "GET /v1/status", "", http.StatusOK).Sectors[index].Heard {
		phases = append(phases, s.Phase)
	}
	return phases
}

func awaitPhases(t *testing.T, c *bubble.Cluster, at, index int, want ...replica.Phase) {
	t.Helper()
	rig.Await(t, fmt.Sprint("the replicas to be ", want), func() error {
		if got := phasesOf(t, c, at, index); !slices.Equal(got, want) {
			return fmt.Errorf("they are %v", got)
		}
		return nil
	})
}

// keepPosting sends the bay's one vessel each second, until the test ends.
func keepPosting(t *testing.T, c *bubble.Cluster) {
	site := c.Client(c.SiteTokens["ais"])
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(time.Second) {
			report := api.Report{Label: "1", Existence: 0.98}
			report.Lat, report.Lon, report.Cov = 50.7, -1.3, [10]float64{400, 0, 0, 0, 400, 0, 0, 1, 0, 1}
			_, _ = site.Post(t.Context(), &api.Scan{Site: "ais", TimeMs: time.Now().UnixMilli(), Tracks: []api.Report{report}}) // the pictures tell
		}
	}()
}

func hasBookmark(c *bubble.Cluster, nodes ...int) bool {
	return slices.ContainsFunc(nodes, func(n int) bool {
		_, err := disk.ReadFile(filepath.Join(c.DataDir(n), "history", "s1", "bookmark"))
		return err == nil
	})
}

func TestARecorderServesAndCopiesHistoryAndComputesWhileAnotherIsDown(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay})
		keepPosting(t, c)
		time.Sleep(time.Minute)
		awaitPhases(t, c, 2, 0, replica.Current, replica.Current, replica.Recording)
		for _, n := range ask[node.Status](t, c, 2, "GET /v1/status", "", http.StatusOK).Nodes {
			if closedMs := n.History.Sectors[0].ClosedMs; closedMs < time.Now().UnixMilli()-sector.StretchMs-5000 {
				t.Errorf("%s's history ends %d ms ago", n.Name, time.Now().UnixMilli()-closedMs)
			}
			if repairs := n.History.Sectors[0].Repairs; repairs > 0 {
				t.Errorf("%s counts %d repairs, though nothing was damaged or missing", n.Name, repairs)
			}
		}
		if hasBookmark(c, 0, 1) {
			t.Error("a bookmark is saved while all is well")
		}
		c.Machines[0].Kill()
		time.Sleep(2 * time.Second) // for an election
		for range 100 {
			picture := ask[api.Picture](t, c, 2, "GET /v1/regions/r01/pictures/latest", "", http.StatusOK)
			if ageMs := time.Now().UnixMilli() - picture.TimeMs; len(picture.Tracks) != 1 || ageMs > 2000 {
				t.Fatalf("the recorder's node shows %d tracks of %d ms ago", len(picture.Tracks), ageMs)
			}
			if status, why := c.Request(2, http.MethodGet, "/readyz", "", nil); status != http.StatusOK {
				t.Fatalf("the recorder's node has left service: %s", why)
			}
			time.Sleep(100 * time.Millisecond)
		}
		awaitPhases(t, c, 2, 0, replica.Current, replica.Current)
		if !hasBookmark(c, 1, 2) {
			t.Error("no bookmark awaits the replica that is down")
		}
		c.Machines[0].Start()
		time.Sleep(30 * time.Second)
		awaitPhases(t, c, 2, 0, replica.Current, replica.Current, replica.Recording)
	})
}

func TestARecorderComputesWhileHistoryWouldOtherwiseLackACopy(t *testing.T) {
	t.Parallel()
	for _, blocked := range []int{0, 2} {
		t.Run(fmt.Sprint("n", blocked+1), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				time.Sleep(time.Until(time.Now().Truncate(time.Hour).Add(59 * time.Minute)))
				c := bubble.Start(t, bubble.Plan{Coast: bay})
				awaitPhases(t, c, 1, 0, replica.Current, replica.Current, replica.Recording)
				nextHour := time.Now().Truncate(time.Hour).Add(time.Hour)
				itsFolder := filepath.Join(c.DataDir(blocked), "history", "s1", nextHour.UTC().Format("2006-01-02T15"))
				if err := disk.WriteFile(itsFolder, nil, 0o600); err != nil {
					t.Fatal(err)
				}
				time.Sleep(time.Until(nextHour.Add(3 * time.Minute)))
				if phase := phasesOf(t, c, 1, 0)[2]; phase == replica.Recording {
					t.Error("it still records")
				}
				for i, n := range ask[node.Status](t, c, 1, "GET /v1/status", "", http.StatusOK).Nodes {
					if ageMs := time.Now().UnixMilli() - n.History.Sectors[0].ClosedMs; i != blocked && ageMs > 2*sector.StretchMs {
						t.Errorf("%s's history ends %d ms ago", n.Name, ageMs)
					}
				}
			})
		})
	}
}

func TestNoRequestFailsAsAReplicaBeginsToRecord(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay, Nodes: 4})
		if strings.Contains(c.Trace(), "to=recording") {
			t.Fatal("it has begun already")
		}
		delayLinks(c, 100*time.Millisecond) // so that the node without a replica hears of it late
		var asking sync.WaitGroup
		for until := time.Now().Add(5 * time.Second); time.Now().Before(until); time.Sleep(20 * time.Millisecond) {
			asking.Go(func() {
				if status, answer := c.Request(3, http.MethodGet, "/v1/regions/r01/changes", c.AdminToken, nil); status != http.StatusOK {
					t.Errorf("%d %s", status, answer)
				}
			})
		}
		asking.Wait()
		awaitPhases(t, c, 0, 0, replica.Current, replica.Current, replica.Recording)
	})
}

func TestEachNodeRecordsForAnotherSector(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		halved := sound
		halved.SitesPerSector = 1
		c := bubble.Start(t, bubble.Plan{Coast: halved})
		awaitPhases(t, c, 0, 0, replica.Current, replica.Current, replica.Recording)
		awaitPhases(t, c, 0, 1, replica.Current, replica.Recording, replica.Current)
	})
}

// A glitch returns what a machine with bad memory reads in place of a record, and whether that is wrong.
type glitch func(sector.Record) (sector.Record, bool)

func ghostVessel(record sector.Record) (sector.Record, bool) {
	if record.Scan == nil {
		return record, false
	}
	scan := *record.Scan
	scan.Tracks = slices.Clone(scan.Tracks)
	scan.Tracks[0].Label, scan.Tracks[0].Lat = "ghost", 50.9
	return sector.Record{Scan: &scan}, true
}

// ghostZone changes only the alerts, and those only after some seconds. A snapshot can have it before any digest does.
func ghostZone(record sector.Record) (sector.Record, bool) {
	if record.Scan != nil {
		return record, false
	}
	zone := api.Zone{ID: "ghost", Polygon: [][2]float64{{-1.4, 50.6}, {-1.4, 50.8}, {-1.2, 50.8}, {-1.2, 50.6}}}
	act := api.Act{ID: "ghost", Kind: api.PutZone, EffectMs: time.Now().UnixMilli() + 4000, Operation: api.Operation{Zone: &zone}}
	return sector.Record{Act: &act}, true
}

// ghostZoneAfter is ghostZone, with another time until it takes effect.
func ghostZoneAfter(showsMs int64) glitch {
	return func(record sector.Record) (sector.Record, bool) {
		wrong, fits := ghostZone(record)
		if fits {
			wrong.Act.EffectMs = time.Now().UnixMilli() + showsMs
		}
		return wrong, fits
	}
}

// The glitches come at every stage of a stretch, since the recorder must not begin with a snapshot that has one.
func TestWhileTwoReplicasDifferNeitherServesAndTheRecorderOutvotesTheOddOne(t *testing.T) {
	t.Parallel()
	for name, misread := range map[string]glitch{"vessel": ghostVessel, "zone": ghostZone} {
		for k, atMs := range []int64{3200, 8900, 13_200, 13_200} {
			misread, inSnapshot := misread, name == "zone" && k >= 2
			if inSnapshot { // the recorder is paused before that snapshot is compared, and must still count as heard when the alerts differ
				misread = ghostZoneAfter(1000)
			}
			t.Run(fmt.Sprint(name, "-", atMs, "-n", k%2+1), func(t *testing.T) {
				t.Parallel()
				bubble.Test(t, func(t *testing.T) { miscompute(t, k%2, misread, atMs, inSnapshot) })
			})
		}
	}
}

// The recorder is cut off just before the error shows, and so begins to compute with the newest snapshot, which can have it.
func TestARecorderThatBeganWithTheErrorInItsSnapshotDoesNotVoteForIt(t *testing.T) {
	t.Parallel()
	for odd := range 2 {
		t.Run(fmt.Sprint("n", odd+1), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				c, fromMs := startWithGlitch(t, odd, ghostZone, 13_200)
				time.Sleep(4700 * time.Millisecond)
				c.Machines[2].Pause()
				time.Sleep(5 * time.Second)
				c.Machines[2].Resume()
				settled := []replica.Phase{replica.Current, replica.Current, replica.Current}
				settled[odd] = replica.StoodDown
				awaitPhases(t, c, 2, 0, settled...)
				checkNoGhost(t, c, fromMs)
			})
		})
	}
}

// startWithGlitch returns some way into a stretch, when the odd node is about to misread a record, and n3 records.
func startWithGlitch(t *testing.T, odd int, misread glitch, intoStretchMs int64) (c *bubble.Cluster, fromMs int64) {
	var armed atomic.Bool
	c = bubble.Start(t, bubble.Plan{Coast: bay, Configure: func(config *settings.Node) {
		if config.Name != fmt.Sprint("n", odd+1) {
			return
		}
		config.Misread = func(record sector.Record) sector.Record {
			if wrong, fits := misread(record); fits && armed.CompareAndSwap(true, false) {
				return wrong
			}
			return record
		}
	}})
	keepPosting(t, c)
	time.Sleep(time.Until(time.Now().Truncate(15 * time.Second).Add(45*time.Second + time.Duration(intoStretchMs)*time.Millisecond)))
	awaitPhases(t, c, 0, 0, replica.Current, replica.Current, replica.Recording)
	armed.Store(true)
	return c, time.Now().Unix() * 1000
}

func miscompute(t *testing.T, odd int, misread glitch, intoStretchMs int64, inSnapshot bool) {
	c, fromMs := startWithGlitch(t, odd, misread, intoStretchMs)
	if inSnapshot {
		time.Sleep(1200 * time.Millisecond)
		c.Machines[2].Pause()
	}
	for began := time.Now(); !strings.Contains(c.Trace(), "replicas differ"); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > 7*time.Second {
			t.Fatal("no replica has noticed")
		}
	}
	c.Machines[2].Pause()              // in a simulation it would decide at once
	time.Sleep(500 * time.Millisecond) // for the other to hear of it
	paths := []string{"/v1/alerts", "/v1/regions/r01/pictures/latest", fmt.Sprint("/v1/regions/r01/pictures/", time.Now().Unix()*1000-1000)}
	for until := time.Now().Add(5 * time.Second); time.Now().Before(until); time.Sleep(100 * time.Millisecond) {
		for at := range 2 {
			for _, path := range paths {
				if status, answer := c.Request(at, http.MethodGet, path, c.ConsoleToken, nil); status != http.StatusServiceUnavailable {
					t.Fatalf("during the dispute, n%d answers %s with %d: %s", at+1, path, status, answer)
				}
			}
		}
	}
	if ack := post(t, c, time.Now().UnixMilli()); ack.Counts.Accepted != 1 {
		t.Errorf("during the dispute, a report got %+v", ack)
	}
	status := ask[node.Status](t, c, 0, "GET /v1/status", "", http.StatusOK)
	for _, n := range status.Nodes[:2] {
		if closedMs, disputedMs := n.History.Sectors[0].ClosedMs, status.Sectors[0].Heard[0].DisputedMs; closedMs > disputedMs {
			t.Errorf("%s has closed history up to %d, though the step of %d is disputed", n.Name, closedMs, disputedMs)
		}
	}
	c.Machines[2].Resume()
	settled := []replica.Phase{replica.Current, replica.Current, replica.Current}
	settled[odd] = replica.StoodDown
	awaitPhases(t, c, 2, 0, settled...)
	checkNoGhost(t, c, fromMs)
	time.Sleep(2 * time.Minute)
	awaitPhases(t, c, 2, 0, replica.Current, replica.Current, replica.Current) // a machine that has erred once is not left with one other
	checkNoGhost(t, c, fromMs)
	if trace := c.Trace(); strings.Count(trace, "to=stood_down") != 1 || strings.Contains(trace, "different pictures from a stretch") {
		t.Error("the error has spread")
	}
}

// checkNoGhost asks each node for the alerts, and for revision 0 of some seconds from a time on.
func checkNoGhost(t *testing.T, c *bubble.Cluster, fromMs int64) {
	t.Helper()
	for at := range c.Nodes {
		if alerts := ask[json.RawMessage](t, c, at, "GET /v1/alerts", "", http.StatusOK); strings.Contains(string(alerts), "ghost") {
			t.Errorf("n%d lists %s", at+1, alerts)
		}
		for timeMs := fromMs; timeMs < fromMs+5000; timeMs += 1000 {
			picture := ask[api.Picture](t, c, at, fmt.Sprint("GET /v1/regions/r01/pictures/", timeMs, "?revision=0"), "", http.StatusOK)
			if len(picture.Tracks) != 1 || picture.Tracks[0].Lat > 50.8 {
				t.Errorf("n%d shows %+v at %d", at+1, picture.Tracks, timeMs)
			}
		}
	}
}

func TestAReplicaThatStaysFarBehindBeginsAgainAtABookmark(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		if c := fallFarBehind(t, 9500); !strings.Contains(c.Trace(), `"took a bookmark" node=n1`) { // it begins again late in a stretch
			t.Error("it has taken no bookmark")
		}
	})
}

// The checkpoint can then be newer than any bookmark.
func TestAReplicaThatStaysFarBehindBeginsAgainEarlyInAStretchToo(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) { fallFarBehind(t, 2000) })
}

// fallFarBehind slows n1 from some way into a stretch until it begins again, which must soon make it current.
func fallFarBehind(t *testing.T, intoStretchMs int64) *bubble.Cluster {
	var slow atomic.Bool
	c := bubble.Start(t, bubble.Plan{Coast: bay, Configure: func(config *settings.Node) {
		if config.Name != "n1" {
			return
		}
		config.Misread = func(record sector.Record) sector.Record {
			if slow.Load() {
				time.Sleep(time.Second)
			}
			return record
		}
	}})
	keepPosting(t, c)
	time.Sleep(30 * time.Second)
	sleepIntoStretch(intoStretchMs)
	slow.Store(true)
	for began := time.Now(); time.Since(began) < time.Minute && !strings.Contains(c.Trace(), "begins again at a bookmark"); {
		time.Sleep(100 * time.Millisecond)
	}
	slow.Store(false)
	t.Log("it begins again", time.Now().UnixMilli()%sector.StretchMs, "ms into a stretch")
	time.Sleep(4 * time.Second)
	if count := strings.Count(c.Trace(), "begins again at a bookmark"); count != 1 {
		t.Errorf("it has begun again %d times", count)
	}
	if phase := phasesOf(t, c, 0, 0)[0]; phase != replica.Current {
		t.Errorf("it is %s", phase)
	}
	return c
}

func TestADisputeHidesNoVesselForLongIfTheRecorderIsHeardAndCannotDecide(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		var armed atomic.Bool
		c := bubble.Start(t, bubble.Plan{Coast: bay, Configure: func(config *settings.Node) {
			if config.Name == "n1" {
				config.Misread = func(record sector.Record) sector.Record { return misplaceWhile(&armed, record) }
			}
		}})
		keepPosting(t, c)
		time.Sleep(40 * time.Second)
		c.Machines[2].SetDiskFault(virtual.DiskFault{Full: true})
		time.Sleep(10 * time.Second)
		armed.Store(true)
		awaitPhases(t, c, 1, 0, replica.Disputed, replica.Disputed, phasesOf(t, c, 1, 0)[2])
		time.Sleep(65 * time.Second)
		for range 30 {
			ask[api.Picture](t, c, 1, "GET /v1/regions/r01/pictures/latest", "", http.StatusOK)
			time.Sleep(time.Second)
		}
		armed.Store(false)
		c.Machines[2].SetDiskFault(virtual.DiskFault{})
		awaitPhases(t, c, 1, 0, replica.StoodDown, replica.Current, replica.Current)
	})
}
