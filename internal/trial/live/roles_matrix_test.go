package live_test

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"sigs.k8s.io/yaml"
)

// publishedRoutes returns each "METHOD /path" of api/openapi.yaml.
func publishedRoutes(t *testing.T) (routes []string) {
	var document struct{ Paths map[string]map[string]any }
	if err := yaml.Unmarshal(readFile(t, "../../../api/openapi.yaml"), &document); err != nil {
		t.Fatal(err)
	}
	for path, methods := range document.Paths {
		for method := range methods {
			if method != "parameters" {
				routes = append(routes, strings.ToUpper(method)+" "+path)
			}
		}
	}
	slices.Sort(routes)
	return routes
}

// statusOf does not wait for the end of a stream.
func (s *secured) statusOf(i int, method, path, token string, header http.Header) int {
	ctx, cancel := context.WithTimeout(s.t.Context(), 25*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, s.Nodes[i].URL+path, nil)
	if err != nil {
		return -1
	}
	if header != nil {
		request.Header = header
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := s.http.Transport.RoundTrip(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	defer time.AfterFunc(50*time.Millisecond, cancel).Stop()
	_, _ = io.Copy(io.Discard, response.Body)
	return response.StatusCode
}

var pathParameter = regexp.MustCompile(`\{[a-z_]+\}`)

func TestEveryRouteAdmitsOnlyItsRoles(t *testing.T) {
	t.Parallel()
	s := startSecured(t, 3, 1, "")
	revoked := s.issue(`{"role": "admin"}`, 0, 3)
	s.revoke(revoked.Token)
	expired := s.issue(fmt.Sprintf(`{"role": "admin", "expires_ms": %d}`, time.Now().UnixMilli()+3000))
	for _, token := range []string{revoked.Token, expired.Token} {
		s.await(3, http.MethodGet, "/v1/me", token, "", http.StatusUnauthorized)
	}
	time.Sleep(3 * time.Second)
	tokens := map[string]string{
		"nobody": "", "guess": "cp_guess", "revoked": revoked.Token, "expired": expired.Token, "id": revoked.ID,
		"site": s.SiteTokens["west"], "console": s.ConsoleToken, "operator": s.OperatorToken, "admin": s.AdminToken,
	}
	admitted := func(method, path string) []string {
		reads := method == http.MethodGet || method == http.MethodHead
		switch {
		case path == "/healthz", path == "/readyz", path == "/v1/sign-in" && method != http.MethodDelete:
			return nil
		case path == "/v1/scans":
			return []string{"site"}
		case regexp.MustCompile(`^/(debug|v1/(credentials|logbook))`).MatchString(path):
			return []string{"admin"}
		case reads, path == "/v1/sign-in":
			return []string{"console", "operator", "admin"}
		case path == "/v1/tracks", regexp.MustCompile(`^/v1/(alerts|zones|tracks|acts|lists)/`).MatchString(path):
			return []string{"operator", "admin"}
		}
		return []string{"admin"}
	}
	routes, checked := publishedRoutes(t), 0
	for _, route := range routes {
		own, pattern, _ := strings.Cut(route, " ")
		path := pathParameter.ReplaceAllString(pattern, "x")
		for _, method := range []string{"GET", "HEAD", "POST", "PUT", "DELETE", "PATCH", "OPTIONS"} {
			if method != own && slices.Contains(routes, method+" "+pattern) {
				continue
			}
			roles := admitted(own, path)
			if method == http.MethodHead && slices.Contains(routes, "GET "+pattern) { // which is the route that answers it
				roles = admitted(method, path)
			}
			for who, token := range tokens {
				for _, i := range []int{0, 3} {
					if roles == nil {
						continue
					}
					status := s.statusOf(i, method, path, token, http.Header{"Coastpic-Forwarded-By": {"n2"}})
					refused := status == http.StatusUnauthorized || status == http.StatusForbidden
					if refused && pattern == "/v1/sectors/{sector}/watch" {
						continue // it is for nodes alone, and may be closed to every token
					}
					if checked++; method == own && refused == slices.Contains(roles, who) || !slices.Contains(roles, who) && status < 400 {
						t.Errorf("%s %s by %s at %s: %d", method, path, who, s.Nodes[i].Name, status)
					}
				}
			}
		}
	}
	scoped := s.issue(`{"role": "console", "scope": {"hide": ["own"]}}`, 0)
	if status := s.statusOf(0, http.MethodGet, "/metrics", scoped.Token, nil); status != http.StatusForbidden {
		t.Errorf("a scoped token gets %d for the metrics", status)
	}
	for _, path := range []string{"//v1/regions", "/x/../v1/regions", "/v1/%72egions", "/%76%31/regions", "/metrics/", "/debug/pprof/", "/debug/vars", "/../node.key", "/assets/../../node.key", "/v1/regions?token=" + s.AdminToken} {
		if status := s.statusOf(0, http.MethodGet, path, "", nil); status == http.StatusOK {
			t.Errorf("GET %s needs no token", path)
		}
	}
	t.Logf("%d routes, %d requests", len(routes), checked)
}

func TestNoQuestionOfAViewerCrashesANode(t *testing.T) {
	floods(t)
	t.Parallel()
	s := startSecured(t, 3, 1, "")
	began := thisSecondMs()
	for range 35 { // until there is history in files
		for _, site := range []string{"west", "east"} {
			s.ask(0, http.MethodPost, "/v1/scans", s.SiteTokens[site], string(scanAt(site, time.Now().UnixMilli()).AppendJSON(nil)))
		}
		time.Sleep(time.Second)
	}
	pick := func(from ...string) string { return from[rand.IntN(len(from))] }
	number := func() string {
		if rand.IntN(3) == 0 {
			return strconv.FormatInt(began+1000*rand.Int64N(60)-5000, 10)
		} else if rand.IntN(4) == 0 {
			return strconv.FormatInt(rand.Int64()>>rand.IntN(40)/1000*1000, 10)
		}
		return pick("0", "1", "-1", "10", "11", "1000", "-1000", "2147483647", "4294967295", "9223372036854775807", "9223372036854775806", "9223372036854775000", "-9223372036854775808", "4611686018427387000", "latest")
	}
	box := func() string {
		return pick("-180,-90,180,90", "-1,50,1,51", "1,50,-1,51", "0,0,0,0", "NaN,NaN,NaN,NaN", "-Inf,-90,Inf,90", "180,90,-180,90", "0,89.99,1,90", "1e-320,50,1e-319,51")
	}
	values := map[string]func() string{
		"from_ms": number, "to_ms": number, "at_ms": number, "time_ms": number, "limit": number, "mmsi": number, "revision": number, "bbox": box,
		"id": func() string { return pick("", "A", "\xff", " ") }, "q": func() string { return pick("", "1", "\xff", "ß") },
		"regions": func() string { return pick("r01", "r02,r01,r01", ",") }, "revisions": func() string { return "all" },
		"after": func() string { return "r01:" + number() }, "kind": func() string { return pick("lost", "zone") },
		"question": func() string {
			return fmt.Sprintf(`{"Topic":%q,"FromMs":%s,"ToMs":%s,"AtMs":%s,"Limit":%s,"Trail":{"MMSI":%s,"IDs":%s,"FromMs":%s,"ToMs":%s}}`,
				pick("", "outstanding", "raised", "alert", "zones", "notes", "acts", "lost", "sightings", "track"),
				number(), number(), number(), number(), pick("0", "1"), pick("[]", `[""]`), number(), number())
		},
	}
	routes := slices.DeleteFunc(publishedRoutes(t), func(route string) bool { return !strings.HasPrefix(route, "GET /v1/") })
	var asking sync.WaitGroup
	var mu sync.Mutex
	statuses := map[int]int{}
	for until := time.Now().Add(40 * time.Second); len(statuses) == 0; {
		for range 24 {
			asking.Go(func() {
				for time.Now().Before(until) {
					path := pathParameter.ReplaceAllStringFunc(pick(routes...)[4:], func(name string) string {
						return map[bool]string{true: number(), false: map[string]string{"{region}": pick("r01", "r02"), "{sector}": "s1", "{id}": "A", "{track}": "A"}[name]}[name == "{time}"]
					})
					query := url.Values{}
					for name, value := range values {
						if rand.IntN(4) == 0 || name == "question" {
							query.Set(name, value())
						}
					}
					status := s.statusOf(rand.IntN(4), http.MethodGet, path+"?"+query.Encode(), s.ConsoleToken, nil)
					mu.Lock()
					statuses[status]++
					mu.Unlock()
				}
			})
		}
		asking.Wait()
	}
	t.Log("statuses: ", statuses)
	for i, child := range s.children {
		select {
		case <-child.Ended:
			_, crash, _ := strings.Cut(string(readFile(t, s.dir, s.Nodes[i].Name, "node.log")), "\npanic")
			t.Errorf("%s has ended: panic%.2500s", s.Nodes[i].Name, crash)
		default:
		}
	}
}
