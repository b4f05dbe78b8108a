package live_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"coastpic/internal/cluster/settings"
	"coastpic/internal/sleep"
	"coastpic/internal/trial/rig"
)

// The fourth node holds a sector, and no replica of the directory. Its log port works, so it can still log scans.
func TestARevokedTokenStopsAtANodeWhoseBusAloneIsCut(t *testing.T) {
	takesLong(t)
	t.Parallel()
	s := prepareSecured(t, 4, 0, "")
	links := s.linkBuses(3, 0, 1, 2)
	s.startAll()
	s.move("s1&from=n1&to=n4")
	site := s.issue(`{"role": "site", "site": "east"}`, 3)
	post := func() (int, []byte) {
		return s.ask(3, http.MethodPost, "/v1/scans", site.Token, string(scanAt("east", time.Now().UnixMilli()).AppendJSON(nil)))
	}
	sending, stop := context.WithCancel(t.Context())
	var sender sync.WaitGroup
	defer sender.Wait()
	defer stop()
	sender.Go(func() { // while its records are confirmed, the node does not count itself as cut off
		for sleep.For(sending, 50*time.Millisecond) {
			post()
		}
	})

	links.set(true)
	s.await(3, http.MethodGet, "/readyz", "", "", http.StatusServiceUnavailable)
	s.revoke(site.Token)
	time.Sleep(revocationSpreadsWithin)
	if status, answer := post(); status != http.StatusUnauthorized {
		t.Errorf("a revoked site's scan got %d %.200s", status, answer)
	}
	links.set(false)
	s.await(3, http.MethodGet, "/v1/regions", s.ConsoleToken, "", http.StatusOK)
	s.await(3, http.MethodGet, "/v1/regions", site.Token, "", http.StatusUnauthorized)
}

// The second node hears only the third. The two are most of a sector's replicas, so it takes those of the directory to be down, and goes on.
func TestARevocationReachesANodeByWayOfOthers(t *testing.T) {
	takesLong(t)
	t.Parallel()
	t.Run("its bus is cut", func(t *testing.T) { revokeBehindACut(t, false) })
	t.Run("and its logs", func(t *testing.T) { revokeBehindACut(t, true) })
}

func revokeBehindACut(t *testing.T, logsToo bool) {
	t.Parallel()
	s := prepareSecured(t, 5, 0, "")
	buses, logs := s.linkBuses(1, 0, 3, 4), s.linkLogs(1, 0, 3, 4)
	s.startAll()
	viewer, operator := s.issue(`{"role": "console"}`, 1), s.issue(`{"role": "operator"}`, 1)

	buses.set(true)
	logs.set(logsToo)
	s.await(1, http.MethodGet, "/v1/me", "a token that nobody has", "", http.StatusServiceUnavailable)
	s.revoke(viewer.Token)
	s.revoke(operator.Token)
	time.Sleep(revocationSpreadsWithin)
	if status, answer := s.ask(1, http.MethodGet, "/v1/me", viewer.Token, ""); status != http.StatusUnauthorized {
		t.Errorf("a revoked viewer got %d %.200s", status, answer)
	}
	if status, answer := s.ask(1, http.MethodDelete, "/v1/zones/z", operator.Token, ""); status != http.StatusUnauthorized {
		t.Errorf("a revoked operator got %d %.200s", status, answer)
	}
	s.await(1, http.MethodGet, "/v1/me", s.ConsoleToken, "", http.StatusOK)
}

// The last two nodes are most of the sector's replicas, and too few of the directory's. Cut off together, they go on taking scans.
func TestARevocationIsNotConfirmedWhileASectorCanGoOnWithoutHearingOfIt(t *testing.T) {
	takesLong(t)
	t.Parallel()
	s := prepareSecured(t, 5, 0, "")
	links := []*logLinks{s.linkBuses(3, 0, 1, 2), s.link(func(m *settings.Member) *string { return &m.Bus }, 4, 0, 1, 2), s.linkLogs(3, 0, 1, 2), s.linkLogs(4, 0, 1, 2)}
	cut := func(cut bool) {
		for _, l := range links {
			l.set(cut)
		}
	}
	s.startAll()
	s.move("s1&from=n1&to=n4", "s1&from=n2&to=n5")
	before, during := s.issue(`{"role": "site", "site": "east"}`, 3, 4), s.issue(`{"role": "site", "site": "east"}`, 3, 4)
	post := func(token string) (int, []byte) {
		return s.ask(3, http.MethodPost, "/v1/scans", token, string(scanAt("east", time.Now().UnixMilli()).AppendJSON(nil)))
	}

	s.revoke(before.Token)
	cut(true)
	revocation := "/v1/credentials/" + during.ID
	rig.Await(t, "the revocation to be logged", func() error {
		status, answer := s.ask(0, http.MethodDelete, revocation, s.AdminToken, "")
		if status == http.StatusOK {
			t.Fatal("it was confirmed, though the sector cannot have heard of it")
		} else if !strings.Contains(string(answer), "most nodes of s1") {
			return fmt.Errorf("status %d: %s", status, answer)
		}
		return nil
	})
	s.await(0, http.MethodGet, "/v1/me", during.Token, "", http.StatusUnauthorized)
	s.await(3, http.MethodGet, "/v1/me", before.Token, "", http.StatusUnauthorized)
	rig.Await(t, "the sector to go on", func() error {
		if status, answer := post(s.SiteTokens["east"]); status != http.StatusOK {
			return fmt.Errorf("status %d: %.200s", status, answer)
		}
		return nil
	})

	cut(false)
	s.revoke(during.Token)
	time.Sleep(revocationSpreadsWithin)
	if status, answer := post(during.Token); status != http.StatusUnauthorized {
		t.Errorf("once the revocation was confirmed, a scan got %d %.200s", status, answer)
	}
}

// move moves replicas in turn, each given as the rest of a query that begins "sector=".
func (s *secured) move(moves ...string) {
	s.t.Helper()
	for _, move := range moves {
		if answer := s.await(0, http.MethodPost, "/v1/move?sector="+move, s.AdminToken, "", http.StatusOK); !strings.Contains(string(answer), `"done":true`) {
			s.t.Fatalf("moving %s: %s", move, answer)
		}
	}
}
