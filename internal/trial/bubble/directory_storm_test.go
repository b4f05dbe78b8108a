package bubble_test

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/credential"
	"coastpic/internal/cluster/log"
	"coastpic/internal/cluster/settings"
	"coastpic/internal/sleep"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/rig"
	"coastpic/internal/trial/virtual"
)

// confirmed is what a cluster has said that it has saved.
type confirmed struct {
	sync.Mutex
	tokens map[string]int // the status that each must get
	zones  []string
}

func (saved *confirmed) keepWriting(ctx context.Context, c *bubble.Cluster, chance *rand.Rand) {
	request := func(method, path, body string) (int, []byte) {
		return c.Request(chance.IntN(len(c.Nodes)), method, path, c.AdminToken, []byte(body))
	}
	for k := 0; sleep.For(ctx, 500*time.Millisecond); k++ {
		var issued credential.Issued
		want := 0
		if status, said := request(http.MethodPost, "/v1/credentials", `{"role": "console"}`); status == http.StatusCreated && json.Unmarshal(said, &issued) == nil {
			if k%2 == 0 {
				want = http.StatusOK
			} else if status, _ := request(http.MethodDelete, "/v1/credentials/"+issued.ID, ""); status == http.StatusOK {
				want = http.StatusUnauthorized
			}
		}
		status, _ := request(http.MethodPut, fmt.Sprint("/v1/zones/", k), wholeSound)
		if saved.Lock(); want != 0 {
			saved.tokens[issued.Token] = want
		}
		if status == http.StatusOK {
			saved.zones = append(saved.zones, fmt.Sprint(k))
		}
		saved.Unlock()
	}
}

// checkTokens holds a node to every token from its first answer on.
func (saved *confirmed) checkTokens(t *testing.T, c *bubble.Cluster, at int) {
	saved.Lock()
	tokens := maps.Clone(saved.tokens)
	saved.Unlock()
	for token, want := range tokens {
		rig.Await(t, "a token to be judged", func() error {
			status, said := c.Request(at, http.MethodGet, "/v1/regions", token, nil)
			if status == 0 || status == http.StatusServiceUnavailable {
				return fmt.Errorf("n%d says %d %s", at+1, status, said)
			} else if status != want {
				t.Fatalf("n%d answers a token with %d, want %d", at+1, status, want)
			}
			return nil
		})
	}
}

// Some node always keeps its disk, so even an admit may lose nothing of the directory.
func TestDrawnFaultsLoseNothingOfTheDirectory(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(1, *runs/4); seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) { strikeDirectory(t, seed) })
		})
	}
}

func strikeDirectory(t *testing.T, seed uint64) {
	halved := sound
	halved.SitesPerSector = 1
	c := bubble.Start(t, bubble.Plan{Coast: halved, Nodes: []int{6, 4, 5}[seed%3], Seed: seed})
	saved, chance := &confirmed{tokens: map[string]int{}}, rand.New(rand.NewPCG(seed, 1))
	writing, stop := context.WithCancel(t.Context())
	defer stop()
	go saved.keepWriting(writing, c, rand.New(rand.NewPCG(seed, 2)))
	images := map[int]*virtual.Disk{}
	for _, fault := range chance.Perm(5) {
		time.Sleep(time.Duration(3000+chance.IntN(3000)) * time.Millisecond)
		victims := chance.Perm(len(c.Nodes))[:[]int{1, 1, 2, len(c.Nodes), len(c.Nodes) - 1}[fault]]
		c.Note(fmt.Sprint("=== fault ", fault, " on ", victims))
		each(c, (*virtual.Machine).CutPower, victims...)
		for _, n := range victims {
			if m := c.Machines[n]; fault == 0 && images[n] != nil {
				m.ReplaceDisk(images[n].Image())
			} else if images[n] = m.DiskImage(); fault == 1 || fault == 4 {
				m.ReplaceDisk(virtual.NewDisk())
			}
		}
		time.Sleep(time.Duration(chance.IntN(4000)) * time.Millisecond)
		each(c, (*virtual.Machine).Start, victims...)
		if fault == 4 {
			admitOnAll(t, c)
		}
		for _, n := range victims {
			saved.checkTokens(t, c, n)
		}
		c.AwaitReady()
	}
	stop()
	time.Sleep(30 * time.Second)
	for at := range c.Nodes {
		saved.checkTokens(t, c, at)
		listed := ask[lists](t, c, at, "GET /v1/zones", "", http.StatusOK)
		lost := slices.DeleteFunc(slices.Clone(saved.zones), func(id string) bool {
			return slices.ContainsFunc(listed.Zones, func(z api.Zone) bool { return z.ID == id })
		})
		if len(lost)+len(listed.Missing) > 0 || min(len(saved.zones), len(saved.tokens)) < 3 {
			t.Errorf("of %d zones, n%d lacks %v, and the sectors %v lack some; there were %d tokens", len(saved.zones), at+1, lost, listed.Missing, len(saved.tokens))
		}
	}
}

func admitOnAll(t *testing.T, c *bubble.Cluster) {
	time.Sleep(5 * time.Second)
	for n := range c.Nodes {
		if err := log.Admit(settings.Node{DataDir: c.DataDir(n)}.LogDir()); err != nil {
			t.Fatal(err)
		}
	}
}
