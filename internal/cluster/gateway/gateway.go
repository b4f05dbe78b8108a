// Package gateway takes sites' scans, logs them in their regions, and answers with the verdicts.
// It keeps nothing that matters: any node's gateway can take any site's next scan.
package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/region"
)

const (
	// answerWithin outlasts a change of leader, yet leaves a site time to try another node.
	answerWithin = 1500 * time.Millisecond
	// A record that finds no room in its region's window by then would not get its verdict in time.
	enterWithin = answerWithin - slowVerdict
)

// Logs is the regions' logs, as a gateway sees them.
type Logs interface {
	// Layout returns the newest layout that is known. After Verdicts, it has every split that the
	// record's region knew of.
	Layout() *coast.Layout
	// Claim returns the parts of one scan as they must be logged, so that no identity is accepted in two regions.
	// With an error they are unchanged, and must not be logged.
	Claim(ctx context.Context, parts []region.Part) ([]region.Part, error)
	// Append returns once the part is durable. After an error it may or may not be in the log.
	Append(ctx context.Context, part region.Part) (sequence uint64, err error)
	// Verdicts returns one verdict for each report of a logged part.
	Verdicts(ctx context.Context, region int, sequence uint64) ([]api.Verdict, error)
}

// Gateway answers POST /v1/scans.
type Gateway struct {
	logs    Logs
	limits  Limits
	sites   []*site  // as in layout.Coast.Sites
	windows []window // by region
	metrics metrics

	heldBytes atomic.Int64 // of all the scans being read or logged
}

// New returns a gateway.
func New(logs Logs, limits Limits, registry prometheus.Registerer) *Gateway {
	layout := logs.Layout()
	g := &Gateway{logs: logs, limits: limits.orDefaults(), windows: make([]window, layout.Slots())}
	for _, s := range layout.Coast.Sites {
		g.sites = append(g.sites, &site{id: s.ID, lane: newLane(g.limits)})
	}
	g.metrics = newMetrics(g, registry)
	return g
}

type site struct {
	id string
	*lane
	tally
}

// unusable is a request that is refused as a whole.
type unusable struct {
	status int
	error
}

// Post takes a scan from a client that has proved to be the site.
func (g *Gateway) Post(w http.ResponseWriter, r *http.Request, siteID string) {
	began := time.Now()
	ack := &api.Acknowledgement{}
	status := http.StatusOK
	if refusal := g.take(w, r, siteID, ack); refusal != nil {
		status, ack.Error = refusal.status, refusal.Error()
	} else if ack.Counts.Retry > 0 {
		status = http.StatusServiceUnavailable
	}
	g.metrics.observe(status, time.Since(began))
	acknowledge(w, r, status, ack)
}

func (g *Gateway) take(w http.ResponseWriter, r *http.Request, siteID string, ack *api.Acknowledgement) *unusable {
	index, known := g.logs.Layout().SiteIndex(siteID)
	if !known {
		return &unusable{http.StatusForbidden, fmt.Errorf("site %q is not in the coast file: ask the administrator to add it", siteID)}
	}
	s := g.sites[index]
	waited, err := s.enter(r.Context())
	if err != nil {
		return &unusable{http.StatusServiceUnavailable, err}
	}
	defer s.leave()

	body := &meteredBody{held: &g.heldBytes}
	defer body.release()
	scan, refusal := g.read(w, r, body, siteID)
	if refusal != nil {
		s.countUnusable(refusal.Error())
		return refusal
	}
	parts, err := region.Route(g.logs.Layout(), scan, ack)
	if err != nil {
		s.countUnusable(err.Error())
		return &unusable{http.StatusBadRequest, err}
	}
	delayMs := time.Now().UnixMilli() - scan.TimeMs
	if err := s.pay(r.Context(), len(scan.Tracks), body.bytes, waited); err != nil {
		retryAll(parts, err, ack)
	} else {
		g.deliver(r.Context(), parts, ack)
	}
	s.count(delayMs, ack)
	return nil
}

func (g *Gateway) read(w http.ResponseWriter, r *http.Request, body *meteredBody, siteID string) (*api.Scan, *unusable) {
	text, refusal := body.read(w, r, g.limits.ScanBytes)
	if refusal != nil {
		return nil, refusal
	}
	scan := new(api.Scan)
	decode := scan.UnmarshalJSON // whatever else the type says: curl calls everything a form
	if isProtobuf(r.Header.Get("Content-Type")) {
		decode = scan.UnmarshalBinary
	}
	switch err := decode(text); {
	case err != nil:
		return nil, &unusable{http.StatusBadRequest, fmt.Errorf("the body is not a scan: %w", err)}
	case scan.Site == "":
		return nil, &unusable{http.StatusBadRequest, errors.New(`the scan has no "site"`)}
	case scan.Site != siteID:
		return nil, &unusable{http.StatusForbidden, fmt.Errorf("the scan is of site %.80q, but the token is site %q's", scan.Site, siteID)}
	}
	return scan, nil
}

func isProtobuf(contentType string) bool { return strings.Contains(contentType, "protobuf") }

// acknowledge answers in the form that the site asks for, or else in the one that it sent.
func acknowledge(w http.ResponseWriter, r *http.Request, status int, ack *api.Acknowledgement) {
	accept := r.Header.Get("Accept")
	contentType := "application/json"
	var body []byte
	if isProtobuf(accept) || isProtobuf(r.Header.Get("Content-Type")) && !strings.Contains(accept, "json") {
		contentType = "application/x-protobuf"
		body, _ = ack.AppendBinary(nil) // it never fails
	} else {
		body = append(ack.AppendJSON(nil), '\n')
	}
	w.Header().Set("Content-Type", contentType)
	if status == http.StatusServiceUnavailable {
		w.Header().Set("Retry-After", "1")
	}
	w.WriteHeader(status)
	_, _ = w.Write(body) // a site that does not get it sends the scan again
}
