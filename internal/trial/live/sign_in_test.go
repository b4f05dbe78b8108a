package live_test

import (
	"context"
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"
	"golang.org/x/oauth2"

	"coastpic/internal/cluster/answer"
	"coastpic/internal/cluster/credential"
	"coastpic/internal/cluster/setup"
	"coastpic/internal/cluster/signin"
)

// viewersProvider starts a provider. It returns a node's settings for it, and what a viewer's browser brings back from it.
func viewersProvider(t *testing.T) (settings string, proofOf func(person string) string) {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	if err != nil {
		t.Fatal(err)
	}
	discovery := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "k", Algorithm: oidc.RS256}}}
	mux := http.NewServeMux()
	mux.Handle("/", discovery)
	mux.HandleFunc("/token", func(w http.ResponseWriter, r *http.Request) {
		answer.JSON(w, http.StatusOK, map[string]string{"access_token": "unused", "id_token": r.FormValue("code")})
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	discovery.SetIssuer(server.URL)
	return fmt.Sprintf("sign_in: {issuer: %q, client_id: coastpic, viewers: [staff]}", server.URL), func(person string) string {
		verifier := oauth2.GenerateVerifier()
		claims, _ := json.Marshal(map[string]any{
			"iss": server.URL, "aud": "coastpic", "sub": person, "exp": time.Now().Add(time.Hour).Unix(),
			"iat": time.Now().Unix(), "auth_time": time.Now().Unix(),
			"nonce": oauth2.S256ChallengeFromVerifier(verifier), "groups": []string{"staff"},
		})
		proof, _ := json.Marshal(signin.Proof{Code: oidctest.SignIDToken(key, "k", oidc.RS256, string(claims)), Verifier: verifier})
		return string(proof)
	}
}

func TestAStrangerCannotStopPeopleSigningIn(t *testing.T) {
	t.Parallel()
	settings, proofOf := viewersProvider(t)
	s := startSecured(t, 1, 0, settings)
	s.await(0, http.MethodPost, "/v1/sign-in", "", proofOf("ana"), http.StatusCreated)

	stranger := s.clientFrom("127.0.0.2")
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	var flooding sync.WaitGroup
	var sent atomic.Int64
	defer flooding.Wait()
	defer stop()
	for range 4 {
		flooding.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
				s.askWith(stranger, 0, http.MethodGet, "/v1/sign-in", "", "")
				s.askWith(stranger, 0, http.MethodPost, "/v1/sign-in", "", "")
				sent.Add(2)
			}
		})
	}
	for sent.Load() < 4000 && ctx.Err() == nil {
		time.Sleep(100 * time.Millisecond)
	}
	const people = 30
	began, sentBefore, signedIn := time.Now(), sent.Load(), 0
	for i := range people {
		time.Sleep(100 * time.Millisecond)
		if status, _ := s.ask(0, http.MethodGet, "/v1/sign-in", "", ""); status == http.StatusOK {
			if status, _ := s.ask(0, http.MethodPost, "/v1/sign-in", "", proofOf(fmt.Sprint("person-", i))); status == http.StatusCreated {
				signedIn++
			}
		}
	}
	if signedIn < people {
		t.Errorf("while one other address sent %.0f empty requests a second, %d of %d people could sign in",
			float64(sent.Load()-sentBefore)/time.Since(began).Seconds(), signedIn, people)
	}
}

// docs/administration.md: "A flood of requests is counted and entered once a minute, so it cannot push other entries out."
func TestAViewerCannotEraseTheLogbook(t *testing.T) {
	floods(t)
	t.Parallel()
	settings, proofOf := viewersProvider(t)
	s := startSecured(t, 1, 0, settings)
	s.await(0, http.MethodPut, "/v1/limits", s.AdminToken, `{"reports": 5432}`, http.StatusOK)
	kept := func() bool {
		return strings.Contains(string(s.await(0, http.MethodGet, "/v1/logbook?who=admin", s.AdminToken, "", http.StatusOK)), "5432")
	}
	if !kept() {
		t.Fatal("the change was not entered")
	}
	began := time.Now()
	const signIns = 285
	for range signIns {
		status, answer := s.ask(0, http.MethodPost, "/v1/sign-in", "", proofOf("mallory"))
		if status != http.StatusCreated {
			continue // a limit on one person's sign-ins would do
		}
		token := decode[credential.Issued](t, answer).Token
		var asking sync.WaitGroup
		for range 50 {
			asking.Go(func() {
				for range 20 {
					s.ask(0, http.MethodGet, "/v1/me", token, "")
				}
			})
		}
		asking.Wait()
	}
	time.Sleep(3 * time.Second)
	if !kept() {
		t.Errorf("one viewer, by signing in %d times in %.0f s, pushed an administrator's change out of the logbook", signIns, time.Since(began).Seconds())
	}
}

// journal/sign-in.md: "a wrong clock does no lasting harm".
func TestSigningInWorksAgainOnceTheClockIsRight(t *testing.T) {
	step := filepath.Join(t.TempDir(), "step")
	t.Setenv("COASTPIC_CLOCK_STEP_FILE", step)
	settings, proofOf := viewersProvider(t)
	s := startSecured(t, 3, 0, settings)
	awaitClock := func(ahead time.Duration) {
		writeFile(t, step, []byte(ahead.String()))
		for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
			nowMs := decode[struct {
				NowMs int64 `json:"now_ms"`
			}](t, s.await(0, http.MethodGet, "/v1/nodes", s.AdminToken, "", http.StatusOK)).NowMs
			if time.Until(time.UnixMilli(nowMs).Add(-ahead)).Abs() < time.Minute {
				return
			}
		}
		t.Fatal("the cluster's clock did not follow")
	}
	awaitClock(30 * 24 * time.Hour)
	coastpic(t, "confirm-time", "--config", setup.ConfigFile(s.dir, "n1")) // or the leap would be held back
	s.await(0, http.MethodPost, "/v1/sign-in", "", proofOf("ana"), http.StatusCreated)
	awaitClock(0)
	for i := range s.Nodes {
		s.kill(i)
	}
	for i := range s.Nodes {
		s.start(i)
	}
	s.await(0, http.MethodGet, "/v1/me", s.AdminToken, "", http.StatusOK)
	token := decode[credential.Issued](t, s.await(0, http.MethodPost, "/v1/sign-in", "", proofOf("ben"), http.StatusCreated)).Token
	time.Sleep(2 * time.Second)
	if status, answer := s.ask(0, http.MethodGet, "/v1/me", token, ""); status != http.StatusOK {
		t.Errorf("the clocks are right again and the nodes restarted, but a sign-in that was confirmed gets %d %s", status, answer)
	}
}

// Each that succeeds is a record in the log that holds the logbook.
func TestOneSignInIsSignedOutOnlyOnce(t *testing.T) {
	t.Parallel()
	settings, proofOf := viewersProvider(t)
	s := startSecured(t, 1, 0, settings)
	token := decode[credential.Issued](t, s.await(0, http.MethodPost, "/v1/sign-in", "", proofOf("mallory"), http.StatusCreated)).Token
	var asking sync.WaitGroup
	var logged atomic.Int64
	for range 200 {
		asking.Go(func() {
			if status, _ := s.ask(0, http.MethodDelete, "/v1/sign-in", token, ""); status == http.StatusOK {
				logged.Add(1)
			}
		})
	}
	if asking.Wait(); logged.Load() != 1 {
		t.Errorf("one sign-in was revoked %d times", logged.Load())
	}
}

func TestAWholeWatchSignsInAtOnceFromOneAddress(t *testing.T) {
	floods(t)
	settings, proofOf := viewersProvider(t)
	s := startSecured(t, 3, 0, settings)
	proofs := make([]string, 400)
	for i := range proofs {
		proofs[i] = proofOf(fmt.Sprint("person-", i))
	}
	var people sync.WaitGroup
	for _, proof := range proofs {
		people.Go(func() {
			browser := s.clientFrom("127.0.0.2")
			status, answer := s.askWith(browser, 0, http.MethodGet, "/v1/sign-in", "", "")
			if status == http.StatusOK {
				status, answer = s.askWith(browser, 0, http.MethodPost, "/v1/sign-in", "", proof)
			}
			if status == http.StatusCreated {
				status, answer = s.askWith(browser, 2, http.MethodGet, "/v1/me", decode[credential.Issued](t, answer).Token, "")
			}
			if status != http.StatusOK {
				t.Errorf("somebody got %d %.200s", status, answer)
			}
		})
	}
	people.Wait()
}
