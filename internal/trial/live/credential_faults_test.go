package live_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"testing"
	"time"

	"coastpic/internal/cluster/credential"
	"coastpic/internal/trial/rig"
)

var credentialFaults = flag.Int("credential-faults", 8, "how many faults strike while credentials are issued and revoked")

func TestNoConfirmedChangeOfACredentialIsLostUnderFaults(t *testing.T) {
	takesLong(t)
	t.Parallel()
	s := startSecured(t, 3, 1, "")
	var mu sync.Mutex
	good, revoked := map[string]string{}, map[string]string{} // tokens by id
	done := make(chan struct{})
	var changing sync.WaitGroup
	for i := range s.Nodes {
		changing.Go(func() {
			for {
				select {
				case <-done:
					return
				case <-time.After(50 * time.Millisecond):
				}
				var issued credential.Issued
				if status, answer := s.ask(i, http.MethodPost, "/v1/credentials", s.AdminToken, `{"role": "console"}`); status != http.StatusCreated || json.Unmarshal(answer, &issued) != nil {
					continue
				}
				into := good
				if rand.IntN(2) == 0 {
					if status, _ := s.ask(rand.IntN(len(s.Nodes)), http.MethodDelete, "/v1/credentials/"+issued.ID, s.AdminToken, ""); status != http.StatusOK {
						continue // its state is unknown
					}
					into = revoked
				}
				mu.Lock()
				into[issued.ID] = issued.Token
				mu.Unlock()
			}
		})
	}
	stop := sync.OnceFunc(func() { close(done); changing.Wait() })
	defer stop()
	// From a restarted node's first answer on, it must know all that was confirmed before it started.
	check := func(i int, fault string, good, revoked map[string]string) {
		listed := map[string]bool{}
		for _, c := range decode[struct{ Credentials []credential.Credential }](t, s.await(i, http.MethodGet, "/v1/credentials", s.AdminToken, "", http.StatusOK)).Credentials {
			listed[c.ID] = !c.Revoked
		}
		for id := range good {
			if !listed[id] {
				t.Fatalf("after %s, %s lacks the issued %s", fault, s.Nodes[i].Name, id)
			}
		}
		for id := range revoked {
			if valid, known := listed[id]; valid || !known {
				t.Fatalf("after %s, %s lacks the revocation of %s", fault, s.Nodes[i].Name, id)
			}
		}
	}
	confirmed := func() (_, _ map[string]string) {
		mu.Lock()
		defer mu.Unlock()
		return maps.Clone(good), maps.Clone(revoked)
	}
	images, struck := t.TempDir(), map[string]int{}
	for range *credentialFaults {
		time.Sleep(time.Duration(500+rand.IntN(1500)) * time.Millisecond)
		i := rand.IntN(len(s.Nodes))
		fault, victims := []string{"kill", "pause", "empty disk", "old disk", "kill all"}[rand.IntN(5)], []int{i}
		image := fmt.Sprint(images, "/", i)
		switch struck[fault]++; fault {
		case "pause":
			s.signal(syscall.SIGSTOP, i)
			time.Sleep(time.Duration(rand.IntN(4000)) * time.Millisecond)
			s.signal(syscall.SIGCONT, i)
			continue
		case "kill all":
			victims = []int{0, 1, 2, 3}
			s.signal(syscall.SIGKILL, victims...)
		}
		for _, i := range victims {
			s.kill(i)
		}
		if _, err := os.Stat(image); fault == "empty disk" || fault == "old disk" && err == nil {
			s.must(os.RemoveAll(s.dataDir(i)))
			if fault == "old disk" {
				s.must(os.Rename(image, s.dataDir(i)))
			}
		} else if err != nil {
			s.must(exec.Command("cp", "-a", s.dataDir(i), image).Run())
		}
		time.Sleep(time.Duration(rand.IntN(1500)) * time.Millisecond)
		good, revoked := confirmed()
		for _, i := range victims {
			s.start(i)
		}
		for _, i := range victims {
			check(i, fault, good, revoked)
		}
		for i := range s.Nodes {
			s.awaitReady(i)
		}
	}
	stop()
	time.Sleep(3 * time.Second)
	for i := range s.Nodes {
		check(i, "all the faults", good, revoked)
	}
	rig.Await(t, "the logbook", func() error {
		status, answer := s.ask(0, http.MethodGet, "/v1/logbook?kind=change&limit=10000", s.AdminToken, "")
		if status != http.StatusOK {
			return fmt.Errorf("%d %s", status, answer)
		}
		return nil
	})
	t.Logf("%d issued and %d revoked, under %v", len(good), len(revoked), struck)
}
