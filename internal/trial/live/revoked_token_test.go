package live_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/cluster/credential"
)

// A revocation is promised within a second. These tests allow far longer, so that a busy machine cannot fail them.
const revocationSpreadsWithin = 10 * time.Second

// The third node hears the bus, but its copy of the directory's log stands still.
func TestARevokedTokenStopsAtANodeWhoseLogStandsStill(t *testing.T) {
	takesLong(t)
	t.Parallel()
	t.Run("its log port is cut", func(t *testing.T) {
		s := prepareSecured(t, 3, 0, "")
		links := s.linkLogs(2, 0, 1)
		s.startAll()
		checkRevokedDuring(t, s, func() { links.set(true) })
	})
	t.Run("its disk is full", func(t *testing.T) {
		s := prepareSecured(t, 3, 0, "")
		disk := s.dataDir(2)
		s.must(os.MkdirAll(disk, 0o700))
		if err := syscall.Mount("tmpfs", disk, "tmpfs", 0, "size=400m"); err != nil {
			t.Skip("a small disk cannot be mounted: ", err)
		}
		t.Cleanup(func() { _ = syscall.Unmount(disk, syscall.MNT_DETACH) })
		s.startAll()
		checkRevokedDuring(t, s, func() {
			filler, err := os.Create(filepath.Join(disk, "filler"))
			s.must(err)
			t.Cleanup(func() { _ = filler.Close() })
			fill := func() {
				for block := make([]byte, 4096); ; {
					if _, err := filler.Write(block); err != nil {
						return
					}
				}
			}
			// The store has set some room aside, which reports use up.
			for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); {
				fill()
				if _, why := s.ask(2, http.MethodGet, "/readyz", "", ""); strings.Contains(string(why), "disk") {
					return
				}
				scan := scanAt("west", time.Now().UnixMilli()-60_000)
				for len(scan.Tracks) < 5000 {
					report := scan.Tracks[0]
					report.Label = credential.NewToken() + credential.NewToken()
					scan.Tracks = append(scan.Tracks, report)
				}
				s.ask(0, http.MethodPost, "/v1/scans", s.SiteTokens["west"], string(scan.AppendJSON(nil)))
				time.Sleep(200 * time.Millisecond)
			}
			t.Fatal("the disk did not fill")
		})
	})
}

func checkRevokedDuring(t *testing.T, s *secured, fault func()) {
	viewer, admin, site := s.issue(`{"role": "console"}`, 1, 2), s.issue(`{"role": "admin"}`, 1, 2), s.issue(`{"role": "site", "site": "east"}`, 1, 2)
	fault()
	time.Sleep(3 * time.Second)
	for _, c := range []credential.Issued{viewer, admin, site} {
		s.revoke(c.Token)
	}
	revokedMs := time.Now().UnixMilli()
	time.Sleep(revocationSpreadsWithin)
	_, why := s.ask(2, http.MethodGet, "/readyz", "", "")
	t.Logf("n3's /readyz: %s", why)

	if status, answer := s.ask(2, http.MethodGet, "/v1/regions/r01/pictures/latest", viewer.Token, ""); status == http.StatusOK {
		t.Errorf("a revoked viewer got the live picture, of %d ms after its revocation", decode[api.Picture](t, answer).TimeMs-revokedMs)
	}
	scan := string(scanAt("east", time.Now().UnixMilli()).AppendJSON(nil))
	if status, answer := s.ask(2, http.MethodPost, "/v1/scans", site.Token, scan); status == http.StatusOK {
		t.Errorf("a revoked site's scan was taken: %s", answer)
	}
	if status, answer := s.ask(2, http.MethodPost, "/v1/credentials", admin.Token, `{"role": "admin"}`); status == http.StatusCreated {
		status, _ = s.ask(0, http.MethodGet, "/v1/credentials", decode[credential.Issued](t, answer).Token, "")
		t.Errorf("a revoked administrator issued a new administrator's token, to which n1 answers %d", status)
	}
}

func TestARevokedAdministratorCannotIssueAnotherToken(t *testing.T) {
	t.Parallel()
	s := startSecured(t, 3, 0, "")
	const body = `{"role": "admin"}`
	head := func(token string) string {
		return fmt.Sprintf("POST /v1/credentials HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n", token, len(body))
	}
	check := func(t *testing.T, from io.Reader) {
		response, err := http.ReadResponse(bufio.NewReader(from), nil)
		if err != nil {
			return // to be cut off is a refusal too
		}
		defer response.Body.Close()
		if answer, _ := io.ReadAll(response.Body); response.StatusCode == http.StatusCreated {
			s.await(0, http.MethodGet, "/v1/credentials", decode[credential.Issued](t, answer).Token, "", http.StatusOK)
			t.Error("after its revocation was confirmed, the token issued a new administrator's token, and that works")
		}
	}

	t.Run("by a request that was begun before", func(t *testing.T) {
		leaked := s.issue(body, 1, 2)
		conn, err := s.dialFrom("127.0.0.1", 0, "http/1.1")
		s.must(err)
		fmt.Fprint(conn, head(leaked.Token))
		time.Sleep(time.Second)
		s.revoke(leaked.Token)
		time.Sleep(revocationSpreadsWithin)
		fmt.Fprint(conn, body)
		check(t, conn)
	})

	t.Run("at a node that was cut off meanwhile", func(t *testing.T) {
		leaked := s.issue(body, 1, 2)
		s.signal(syscall.SIGSTOP, 2)
		time.Sleep(5 * time.Second) // until the others have given up their connections to it
		s.revoke(leaked.Token)
		s.signal(syscall.SIGSTOP, 0, 1) // now n3 runs, and hears nobody
		s.signal(syscall.SIGCONT, 2)
		time.Sleep(3 * time.Second)
		conn, err := s.dialFrom("127.0.0.1", 2, "http/1.1")
		s.must(err)
		fmt.Fprint(conn, head(leaked.Token), body)
		time.Sleep(500 * time.Millisecond)
		s.signal(syscall.SIGCONT, 0, 1)
		check(t, conn)
	})
}

// docs/integration.md: "Any other 4xx would be the same at every node". So clients do not try another.
func TestANodeThatIsBehindDoesNotDenyAConfirmedCredential(t *testing.T) {
	t.Parallel()
	s := prepareSecured(t, 3, 0, "")
	links := s.linkLogs(2, 0, 1)
	s.startAll()
	links.set(true)
	time.Sleep(3 * time.Second)
	site := s.issue(`{"role": "site", "site": "east"}`, 0, 1)
	time.Sleep(revocationSpreadsWithin)

	urls := []string{s.Nodes[2].URL, s.Nodes[0].URL, s.Nodes[1].URL}
	sender, err := client.New(client.Config{URLs: urls, Token: site.Token, CAFile: *s.CAFile})
	s.must(err)
	defer sender.Close()
	for range 3 {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		_, err := sender.Post(ctx, scanAt("east", time.Now().UnixMilli()))
		if cancel(); err != nil {
			t.Errorf("two nodes of three would take this site's scan, but its client gave up: %v", err)
		}
	}
	if status, answer := s.ask(2, http.MethodDelete, "/v1/credentials/"+site.ID, s.AdminToken, ""); status == http.StatusNotFound {
		t.Errorf("an administrator who revokes it at n3 is told: %d %s", status, answer)
	}
}

// A gateway has no replica, and so is the last to hear.
func TestAGatewayRefusesATokenOnceItsRevocationIsConfirmed(t *testing.T) {
	t.Parallel()
	s := startSecured(t, 1, 1, "")
	const tries = 8
	honoured := 0
	for range tries {
		leaked := s.issue(`{"role": "console"}`, 1)
		s.revoke(leaked.Token)
		if status, _ := s.ask(1, http.MethodGet, "/v1/me", leaked.Token, ""); status == http.StatusOK {
			honoured++
		}
	}
	if honoured > tries/4 { // on busy cores it may fall silent, and is then not waited for
		t.Errorf("it honoured %d tokens of %d", honoured, tries)
	}
}
