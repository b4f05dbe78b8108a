package bubble_test

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"sigs.k8s.io/yaml"

	"coastpic/api"
	"coastpic/internal/cluster/credential"
	"coastpic/internal/coast"
	"coastpic/internal/sleep"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/virtual"
)

// port is a zone in a bay. Each vessel keeps to its own latitude, by which a position gives it away.
type port struct {
	*bubble.Cluster
	t      *testing.T
	ids    map[string]string // by name
	pastMs int64             // from before anything was classed
	token  string
}

var portVessels = []struct {
	name string
	mmsi uint32
	lat  float64
}{
	{"FERRY", 235000001, 50.7115}, {"PATROL", 235000002, 50.7225}, {"RIB", 0, 50.7335}, {"CUTTER", 235000004, 50.7445}, {"YONDER", 235000005, 50.8555},
}

const portZone = `{"polygon": [[-1.4, 50.7], [-1.2, 50.7], [-1.2, 50.8], [-1.4, 50.8]]}`

// startPort lets all sail and raise alerts, and CUTTER leave. Only then does it class all in the port but FERRY as our own. The fourth node has no replica.
func startPort(t *testing.T) *port {
	waters := bay
	waters.Sites = append(slices.Clone(bay.Sites), coast.Site{ID: "secret-radar", Kind: coast.Radar, Lat: 50.76, Lon: -1.35, RangeM: 30_000})
	p := &port{Cluster: bubble.Start(t, bubble.Plan{Coast: waters, Nodes: 4}), t: t, ids: map[string]string{}}
	ask[any](t, p.Cluster, 0, "PUT /v1/zones/port", portZone, http.StatusOK)
	ask[any](t, p.Cluster, 0, "PUT /v1/zones/secret-range", strings.ReplaceAll(portZone, "50.8", "50.9"), http.StatusOK)
	var left atomic.Bool
	for _, site := range waters.Sites {
		go p.keepReporting(site, &left)
	}
	time.Sleep(30 * time.Second)
	picture := pictureAt(t, p.Cluster, 0, "latest")
	for _, track := range picture.Tracks {
		p.ids[track.Sources[0].Label] = track.ID
	}
	p.pastMs = picture.TimeMs
	left.Store(true)
	time.Sleep(100 * time.Second)
	p.token = p.issue(`{"zones": ["port"], "hide": ["own"]}`)
	for _, at := range []int{0, 3} { // so that whatever a node keeps is from before
		if _, said := p.read(at, "GET /v1/tracks", p.token); !strings.Contains(said, "PATROL") {
			t.Fatalf("PATROL is hidden before it is classed: %s", said)
		}
	}
	operator := p.Client(p.OperatorToken)
	sure(operator.PutList(t.Context(), api.List{ID: "secret-fleet", MMSI: []uint32{235000002, 235000004}, Identity: api.Own, Alert: true}))
	sure(operator.SetClass(t.Context(), p.ids["RIB"], api.Own))
	return p
}

func (p *port) keepReporting(site coast.Site, left *atomic.Bool) {
	for sender := p.Client(p.SiteTokens[site.ID]); sleep.For(p.t.Context(), time.Second); {
		scan := &api.Scan{Site: site.ID, TimeMs: time.Now().UnixMilli()}
		for _, v := range portVessels {
			report := api.Report{Label: v.name, Existence: 0.99, State: api.State{Lat: v.lat, Lon: -1.3, Cov: [10]float64{0: 100, 4: 100, 7: 1, 9: 1}}}
			if site.Kind == coast.AIS {
				report.MMSI, report.Particulars, report.Status = v.mmsi, &api.Particulars{Name: v.name}, api.Some[uint8](14)
			}
			if (site.Kind != coast.AIS || v.mmsi != 0) && (v.name != "CUTTER" || !left.Load()) {
				scan.Tracks = append(scan.Tracks, report)
			}
		}
		if site.ID == "secret-radar" { // its line runs through PATROL
			scan.Bearings = []api.Bearing{{Label: "secret-channel", BearingDeg: 140, SigmaDeg: 5}}
		}
		go func() { _, _ = sender.Post(p.t.Context(), scan) }() // the pictures show what counted
	}
}

func (p *port) issue(scope string) string {
	return ask[credential.Issued](p.t, p.Cluster, 0, "POST /v1/credentials", `{"role": "console", "scope": `+scope+`}`, http.StatusCreated).Token
}

// read returns an answer, or the first seconds of a stream.
func (p *port) read(at int, line, token string) (status int, said string) {
	ctx, cancel := context.WithTimeout(p.t.Context(), 4*time.Second)
	defer cancel()
	method, path, _ := strings.Cut(line, " ")
	request := sure(http.NewRequestWithContext(ctx, method, p.Nodes[at].URL+path, nil))
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		p.t.Fatalf("%s: %v", line, err)
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body) // a stream ends with the context
	return response.StatusCode, string(body)
}

func (p *port) secrets() *regexp.Regexp {
	secrets := []string{"secret"}
	for _, v := range portVessels[1:] {
		secrets = append(secrets, v.name, p.ids[v.name], fmt.Sprint(cmp.Or(v.mmsi, 235000002)), regexp.QuoteMeta(fmt.Sprint(`"lat":`, v.lat)[:12]))
	}
	return regexp.MustCompile(strings.Join(secrets, "|"))
}

// requests gives those of a route for every vessel, for the present and the past, with every way to ask that its parameters allow.
func (p *port) requests(method, route string) []string {
	queries := []string{"", "at_ms={time}", "from_ms=0", "time_ms={time}", "revision=0", "revisions=all", "doubts=all", "limit=1", "q={name}", "id={id}", "mmsi={mmsi}"}
	if route == "/v1/passages" {
		queries = []string{"bbox=-2,50,0,51", "zone=port", "zone=secret-range", "zone=port&format=csv", "near={mmsi}&within_m=50000"}
	}
	lines := map[string]bool{}
	for _, query := range queries {
		for _, v := range portVessels {
			for _, second := range []string{"latest", fmt.Sprint(p.pastMs), fmt.Sprint(time.Now().Unix()*1000 - 5000)} {
				fill := strings.NewReplacer("{region}", "r01", "{sector}", "s1", "{node}", "n1", "{profile}", "heap",
					"{time}", second, "{id}", p.ids[v.name], "{track}", p.ids[v.name], "{name}", v.name, "{mmsi}", fmt.Sprint(v.mmsi))
				lines[method+" "+fill.Replace(route+"?"+query)] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(lines))
}

// walk returns whether a route gave the scoped token FERRY, and an administrator something secret.
func (p *port) walk(method, route string) (useful, telling bool) {
	secrets := p.secrets()
	for k, line := range p.requests(method, route) {
		at := 3 * (k % 2)
		status, said := p.read(at, line, p.token)
		if leak := secrets.FindString(said); leak != "" && (status == http.StatusOK || !strings.Contains(line, leak)) { // a refusal may repeat the question
			p.t.Errorf("%s at n%d gives away %s: %d %.2000q", line, at+1, leak, status, said)
		}
		if status >= http.StatusInternalServerError || status < http.StatusBadRequest && method != http.MethodGet {
			p.t.Errorf("%s at n%d: %d %s", line, at+1, status, said)
		}
		if useful = useful || status == http.StatusOK && strings.Contains(said, p.ids["FERRY"]); (status == http.StatusOK || status == http.StatusNotFound) && !telling {
			_, whole := p.read(at, line, p.AdminToken)
			telling = secrets.MatchString(whole)
		}
	}
	return useful, telling
}

func TestNoRouteGivesAScopedTokenAHiddenVesselOrOneOutsideItsWaters(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		p := startPort(t)
		for _, at := range []int{3, 0} {
			if _, said := p.read(at, fmt.Sprint("GET /v1/regions/r01/pictures/", time.Now().Unix()*1000-3000), p.token); p.secrets().MatchString(said) {
				t.Errorf("just after the class is confirmed, n%d gives %s", at+1, said)
			}
		}
		var description struct {
			Paths map[string]map[string]json.RawMessage
		}
		if err := yaml.Unmarshal([]byte(api.OpenAPI), &description); err != nil {
			t.Fatal(err)
		}
		delete(description.Paths, "/metrics") // without TLS it takes no token. The matrix of roles tries it with one
		var proven []string
		for _, route := range slices.Sorted(maps.Keys(description.Paths)) {
			for _, method := range slices.Sorted(maps.Keys(description.Paths[route])) {
				if useful, telling := p.walk(strings.ToUpper(method), route); useful && telling {
					proven = append(proven, strings.TrimPrefix(route, "/v1/"))
				}
			}
		}
		want := "alerts passages regions/{region}/pictures/{time} regions/{region}/pictures/{time}/tracks/{track} tracks tracks/{id} trail view view/{time} watch"
		if got := strings.Join(proven, " "); got != want {
			t.Errorf("these show FERRY and had something to hide: %s\nwant %s", got, want)
		}
		if _, lost := p.read(0, "GET /v1/lost", p.issue(`{"zones": ["port"]}`)); !strings.Contains(lost, "CUTTER") {
			t.Errorf("no lost vessel was there to hide: %s", lost)
		}
	})
}

func TestAScopeHoldsInCountsThroughAnOutageAndEndsWithItsZone(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		p := startPort(t)
		blackOut(p.Cluster, 3*time.Second)
		time.Sleep(15 * time.Second)
		if _, said := p.read(3, "GET /v1/alerts?limit=1", p.token); !strings.Contains(said, `"total":2,"kinds":{"distress":1,"zone":1}`) || p.secrets().MatchString(said) {
			t.Errorf("the alerts are %s", said)
		}
		picture := sure(p.Client(p.issue(`{"hide": ["own"], "sources": true}`)).Picture(t.Context(), "r01", p.pastMs, 0))
		digest := picture.Digest
		if picture.Seal(); len(picture.Tracks) != 2 || len(picture.Tracks[0].Sources) != 2 || digest != picture.Digest {
			t.Errorf("with the whole coast and its sources, the picture has the digest %s, and is %s", digest, picture.AppendJSON(nil))
		}
		for _, bad := range []string{`"console", "scope": {"zones": ["prot"]}`, `"console", "scope": {"zones": []}`, `"console", "scope": {"hide": ["ours"]}`, `"console", "scope": {"hidden": ["own"]}`, `"operator", "scope": {}`} {
			ask[any](t, p.Cluster, 0, "POST /v1/credentials", `{"role": `+bad+`}`, http.StatusBadRequest)
		}
		ask[any](t, p.Cluster, 0, "DELETE /v1/zones/port", "", http.StatusOK)
		if status, said := p.read(3, "GET /v1/watch", p.token); status != http.StatusForbidden {
			t.Errorf("without its zone, the token gets %d %s", status, said)
		}
	})
}

func TestASectorThatHasMissedAListShowsAScopedTokenNothingUntilItHasIt(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		const latest, member = "GET /v1/regions/r02/pictures/latest", "235000105"
		p := &port{Cluster: startHalves(t), t: t}
		keepScanning(t, p.Cluster, "east", 0.5)
		token := p.issue(`{"hide": ["own"]}`)
		time.Sleep(10 * time.Second)
		each(p.Cluster, (*virtual.Machine).Kill, 3, 4, 5)
		time.Sleep(10 * time.Second)
		ask[any](t, p.Cluster, 0, "PUT /v1/lists/fleet", `{"identity": "own", "mmsi": [`+member+`]}`, http.StatusOK)
		each(p.Cluster, (*virtual.Machine).Kill, 0, 1, 2)
		for _, back := range []struct {
			nodes []int
			want  int
		}{{[]int{3, 4, 5}, http.StatusServiceUnavailable}, {[]int{0, 1, 2}, http.StatusOK}} {
			each(p.Cluster, (*virtual.Machine).Start, back.nodes...)
			time.Sleep(40 * time.Second)
			_, whole := p.read(3, latest, p.ConsoleToken)
			if status, said := p.read(3, latest, token); !strings.Contains(whole, member) || strings.Contains(said, member) || status != back.want {
				t.Errorf("with nodes %v back, the token gets %d %s\nof %s", back.nodes, status, said, whole)
			}
		}
	})
}
