package node

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"time"

	"coastpic/internal/cluster/answer"
	"coastpic/internal/cluster/host"
	"coastpic/internal/cluster/replica"
	"coastpic/internal/sector"
)

// forwardedHeader marks a request that has been passed on once, so that it cannot go round in circles.
const forwardedHeader = "Coastpic-Forwarded-By"

const barrierWithin = 3 * time.Second

// atReplica runs a handler on a node with a current replica of the sector of the request's {region}: this one if it
// can. The client's own token goes along, so the other node checks it again.
func (n *node) atReplica(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		id := r.PathValue("region")
		region, known := n.layout().RegionIndex(id)
		if !known {
			answer.Errorf(w, http.StatusNotFound, "there is no region %.40q: GET /v1/regions lists them", id)
			return
		}
		index := n.layout().Regions[region].Sector
		if n.replicas.Current(index) {
			n.afterBarrier(w, r, region, index, next)
			return
		}
		layout := n.layout().Fingerprint() // a node with another has other waters under the same names
		target := n.currentAmong(slices.DeleteFunc(slices.Clone(n.replicas.Statuses(index)), func(s replica.Status) bool { return sector.LayoutOf(s.Rules) != layout }))
		if target == nil || r.Header.Get(forwardedHeader) != "" {
			answer.Errorf(w, http.StatusServiceUnavailable, "node %s knows no current replica of region %s: try again, or another node", n.config.Name, id)
			return
		}
		proxy := httputil.ReverseProxy{
			Transport: n.peers,
			Rewrite: func(p *httputil.ProxyRequest) {
				p.SetURL(target)
				p.Out.Header.Set(forwardedHeader, n.config.Name)
				p.Out.Header.Del("Origin") // this node has answered for it
			},
			ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
				answer.Errorf(w, http.StatusServiceUnavailable, "a replica of region %s did not answer: try again: %v", id, err)
			},
		}
		proxy.ServeHTTP(w, r)
	}
}

// afterBarrier runs a handler once the local replica has all that was acknowledged before the request.
func (n *node) afterBarrier(w http.ResponseWriter, r *http.Request, region, index int, next http.HandlerFunc) {
	ctx, cancel := context.WithTimeout(r.Context(), barrierWithin)
	defer cancel()
	if err := n.replicas.CatchUp(ctx, index); err != nil {
		answer.Errorf(w, http.StatusServiceUnavailable, "node %s cannot be sure that it has everything: try again, or another node: %v", n.config.Name, err)
		return
	}
	if n.layout().Regions[region].Sector != index { // the barrier says nothing of the new half
		answer.Errorf(w, http.StatusServiceUnavailable, "the region's sector has just divided: try again")
		return
	}
	next(w, r)
}

// currentPeer draws another node with a current replica of a sector, or returns nil.
func (n *node) currentPeer(index int) *url.URL { return n.currentAmong(n.replicas.Statuses(index)) }

// currentAmong takes one that yields as the last resort, since it may have begun to record by the time that it is asked.
func (n *node) currentAmong(statuses []replica.Status) (target *url.URL) {
	addresses := n.addresses()
	for _, i := range rand.Perm(len(statuses)) {
		listed := slices.IndexFunc(addresses, func(a Address) bool { return a.Name == statuses[i].Node })
		if listed < 0 || statuses[i].Node == n.config.Name || statuses[i].Phase != replica.Current {
			continue
		}
		target, _ = url.Parse(addresses[listed].URL) // its node has checked it
		if !statuses[i].Yields {
			break
		}
	}
	return target
}

// peerTransport trusts the cluster's authority, and the system's for nodes that show a public certificate.
func peerTransport(machine host.Host, authority []byte) http.RoundTripper {
	roots, err := x509.SystemCertPool()
	if err != nil {
		roots = x509.NewCertPool()
	}
	roots.AppendCertsFromPEM(authority)
	return &http.Transport{
		TLSClientConfig: &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS13},
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return machine.Dial(ctx, address, 2*time.Second)
		},
		TLSHandshakeTimeout:   2 * time.Second,
		ResponseHeaderTimeout: 30 * time.Second,
		IdleConnTimeout:       idleFor / 2,
		DisableCompression:    true,
	}
}
