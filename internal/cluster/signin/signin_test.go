package signin

import (
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"
	"golang.org/x/oauth2"

	"coastpic/internal/cluster/answer"
	"coastpic/internal/cluster/credential"
)

func newKey(t *testing.T) *rsa.PrivateKey {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	if err != nil {
		t.Fatal(err)
	}
	return key
}

// lenientProvider redeems any code for the ID token that the code is, so that only our own checks stand in the way.
// A number is the status to fail with.
func lenientProvider(t *testing.T, key *rsa.PrivateKey) *httptest.Server {
	discovery := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "k", Algorithm: oidc.RS256}}}
	mux := http.NewServeMux()
	mux.Handle("/", discovery)
	mux.HandleFunc("/token", func(w http.ResponseWriter, r *http.Request) {
		if status, err := strconv.Atoi(r.FormValue("code")); err == nil {
			w.WriteHeader(status)
			return
		}
		answer.JSON(w, http.StatusOK, map[string]string{"access_token": "unused", "id_token": r.FormValue("code")})
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	discovery.SetIssuer(server.URL)
	return server
}

// proofFrom returns what a watch officer brings back from a lenient provider, with some claims changed.
func proofFrom(server *httptest.Server, signer *rsa.PrivateKey, changes claims) Proof {
	verifier, now := oauth2.GenerateVerifier(), time.Now()
	c := claims{
		"iss": server.URL, "aud": "coastpic", "sub": "17", "iat": now.Unix(), "auth_time": now.Unix(), "exp": now.Add(time.Hour).Unix(),
		"nonce": oauth2.S256ChallengeFromVerifier(verifier), "groups": []string{"watch"},
	}
	maps.Copy(c, changes)
	text, _ := json.Marshal(c)
	return Proof{Code: oidctest.SignIDToken(signer, "k", oidc.RS256, string(text)), Verifier: verifier}
}

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func TestAProviderWhoseKeysAreDownHasRefusedNobody(t *testing.T) {
	key := newKey(t)
	server := lenientProvider(t, key)
	provider, err := New(Config{Issuer: server.URL, ClientID: "coastpic", Roles: Roles{Operators: []string{"watch"}}})
	if err != nil {
		t.Fatal(err)
	}
	provider.client.Transport = roundTripper(func(r *http.Request) (*http.Response, error) {
		if r.URL.Path == "/keys" {
			return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: http.NoBody}, nil
		}
		return http.DefaultTransport.RoundTrip(r)
	})
	if _, err := provider.Identify(t.Context(), proofFrom(server, key, nil)); err == nil || errors.Is(err, ErrUnproven) {
		t.Errorf("got %v", err)
	}
}

func TestACodeIsRedeemedOnceInTheClientsOwnStyle(t *testing.T) {
	server := lenientProvider(t, newKey(t))
	for _, test := range []struct {
		secret          string
		post, wantBasic bool
	}{{"", false, false}, {"s", false, true}, {"s", true, false}} {
		provider, err := New(Config{Issuer: server.URL, ClientID: "coastpic", ClientSecretPost: test.post})
		if err != nil {
			t.Fatal(err)
		}
		var basic []bool
		provider.secret = test.secret
		provider.client.Transport = roundTripper(func(r *http.Request) (*http.Response, error) {
			if r.URL.Path == "/token" {
				basic = append(basic, r.Header.Get("Authorization") != "")
			}
			return http.DefaultTransport.RoundTrip(r)
		})
		_, err = provider.Identify(t.Context(), Proof{Code: "401", Verifier: oauth2.GenerateVerifier()})
		if !errors.Is(err, ErrUnproven) || len(basic) != 1 || basic[0] != test.wantBasic {
			t.Errorf("%+v: tries used Basic: %v, and gave %v", test, basic, err)
		}
	}
}

func TestOnlyATokenForThisClientAndBrowserSignsIn(t *testing.T) {
	key := newKey(t)
	server := lenientProvider(t, key)
	provider, err := New(Config{Issuer: server.URL, ClientID: "coastpic", Roles: Roles{Operators: []string{"watch"}}})
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		name    string
		changes claims
		signer  *rsa.PrivateKey
		want    error
	}{
		{"a good token", nil, key, nil},
		{"another's signature", nil, newKey(t), ErrUnproven},
		{"another client's", claims{"aud": "payroll"}, key, ErrUnproven},
		{"another issuer's", claims{"iss": "https://elsewhere.example"}, key, ErrUnproven},
		{"another browser's", claims{"nonce": "theirs"}, key, ErrUnproven},
		{"an old one", claims{"exp": time.Now().Add(-time.Minute).Unix()}, key, ErrUnproven},
		{"nobody's", claims{"sub": ""}, key, ErrUnproven},
		{"the last watch's login", claims{"auth_time": time.Now().Add(-9 * time.Hour).Unix()}, key, ErrUnproven},
		{"an undated login", claims{"auth_time": nil}, key, ErrUnproven},
		{"a cook's", claims{"groups": []string{"galley"}}, key, ErrNoRole},
	} {
		if _, err := provider.Identify(t.Context(), proofFrom(server, test.signer, test.changes)); !errors.Is(err, test.want) {
			t.Errorf("%s: got %v, want %v", test.name, err, test.want)
		}
	}
}

func TestClaimsGiveTheHighestRole(t *testing.T) {
	for _, test := range []struct {
		rolesClaim, claims, name string
		role                     credential.Role
	}{
		{"", `{"groups": ["staff"], "preferred_username": "ana"}`, "ana", credential.Console},
		{"", `{"groups": ["staff", 7, "watch"]}`, "subject", credential.Operator},
		{"", `{"groups": ["watch", "it"]}`, "subject", credential.Admin},
		{"department", `{"department": "watch", "groups": ["it"]}`, "subject", credential.Operator},
		{"realm.roles", `{"realm": {"roles": ["it"]}}`, "subject", credential.Admin},
		{"https://a.example/roles", `{"https://a.example/roles": ["watch"]}`, "subject", credential.Operator},
		{"", `{"groups": "watchful"}`, "subject", ""},
	} {
		var c claims
		if err := json.Unmarshal([]byte(test.claims), &c); err != nil {
			t.Fatal(err)
		}
		roles := Roles{RolesClaim: test.rolesClaim, Viewers: []string{"staff"}, Operators: []string{"watch"}, Administrators: []string{"it"}}
		if got, _ := roles.credentialFor("subject", c); got.Role != test.role || got.Name != test.name {
			t.Errorf("%s: got %s, a %q", test.claims, got.Name, got.Role)
		}
	}
}

func TestAProviderThatIsDownOrBusyHasRefusedNobody(t *testing.T) {
	provider, err := New(Config{Issuer: lenientProvider(t, newKey(t)).URL, ClientID: "coastpic", Roles: Roles{Operators: []string{"watch"}}})
	if err != nil {
		t.Fatal(err)
	}
	for status, refusal := range map[string]bool{"400": true, "429": false, "502": false} {
		if _, err := provider.Identify(t.Context(), Proof{Code: status, Verifier: oauth2.GenerateVerifier()}); err == nil || errors.Is(err, ErrUnproven) != refusal {
			t.Errorf("its %s gives %v", status, err)
		}
	}
}
