package node

import (
	"context"
	"fmt"
	"net/http"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/cluster/archive"
	"coastpic/internal/cluster/desk"
	"coastpic/internal/cluster/limits"
	"coastpic/internal/directory"
	"coastpic/internal/passage"
	"coastpic/internal/sector"
	"coastpic/internal/trail"
)

func (n *node) openDesk() {
	seen := deskNode{n, new(limits.Turns)}
	n.desk = desk.New(seen, n.layout)
	n.desk.AskNode, n.desk.SyncDirectory, n.desk.SearchPassages = n.askDesk, n.directory.Sync, seen.passages
	n.desk.StoredAlerts, n.desk.Unproven = seen.storedAlerts, seen.unproven
	n.log.Transport().Answer(deskCall, n.desk.AnswerNode)
	n.registry.MustRegister(n.desk.Metrics())
}

func (n *node) deskRoutes(g *guard, routes map[string]http.HandlerFunc) {
	for pattern, handler := range n.desk.Reads() {
		routes[pattern] = g.console(handler)
	}
	for pattern, handler := range n.desk.Writes() {
		routes[pattern] = g.operator(handler, pattern != desk.Acknowledging)
	}
}

// deskNode is the node as its desk sees it.
type deskNode struct {
	*node
	searches *limits.Turns
}

func (n deskNode) Watched(ctx context.Context, index int, sure bool) (*sector.Cut, error) {
	return n.replicas.Watched(ctx, index, sure)
}

func (n deskNode) Restoring(index int) error {
	if !n.restored {
		return nil
	}
	return n.replicas.HasCopied(index, n.directory.Known())
}

func (n deskNode) WatchAfter(ctx context.Context, index int, timeMs int64) (*alerts.Memory, error) {
	return n.history.Sector(index).WatchAfter(ctx, timeMs)
}

func (n deskNode) storedAlerts(ctx context.Context, index int, fromMs, toMs int64, wanted func(*api.Alert) bool) (alerts.Book, error) {
	return n.history.Sector(index).AlertsBetween(ctx, fromMs, toMs, wanted)
}

// unproven is the same for every sector.
func (n deskNode) unproven(ctx context.Context, fromMs, toMs int64) []api.TrailGap {
	return n.history.Sector(0).Gaps(ctx, archive.OfAlerts, fromMs, toMs)
}

func (n deskNode) Past(ctx context.Context, index int, timeMs int64) (*sector.Cut, error) {
	return n.history.Sector(index).Cut(ctx, timeMs, 0)
}

// pictureDueAfterMs is the age from which a second without a picture is a gap in a trail.
const pictureDueAfterMs = 1000

func (n deskNode) Sightings(ctx context.Context, index int, q trail.Question) (trail.Found, error) {
	done, err := n.searches.Take(ctx)
	if err != nil {
		return trail.Found{}, err
	}
	defer done()
	dueMs := n.log.LatestMs() - pictureDueAfterMs
	found, err := n.history.Sector(index).Sightings(ctx, q)
	found.DueMs = dueMs
	return found, err
}

func (n deskNode) passages(ctx context.Context, index int, q passage.Question) (passage.Found, error) {
	done, err := n.searches.Take(ctx)
	if err != nil {
		return passage.Found{}, err
	}
	defer done()
	return n.history.Sector(index).Passages(ctx, q)
}

func (n deskNode) AskPeer(ctx context.Context, r *http.Request, index int, path string) (*http.Response, error) {
	target := n.currentPeer(index)
	if target == nil {
		return nil, fmt.Errorf("node %s knows no current replica", n.config.Name)
	}
	return n.getAs(ctx, r, target.String()+path)
}

// getAs asks a node for something with a request's own token.
func (n *node) getAs(ctx context.Context, r *http.Request, address string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", r.Header.Get("Authorization"))
	return n.peers.RoundTrip(request)
}

func (n deskNode) Act(w http.ResponseWriter, r *http.Request, index int, act api.Act) (api.Act, bool) {
	return n.logAct(w, r, index, act)
}

func (n deskNode) Claim(w http.ResponseWriter, r *http.Request, act api.Act) bool {
	return n.claim(w, r, act)
}

func (n deskNode) Directory() directory.State { return n.directory.Logged() }

func (n deskNode) Commit(w http.ResponseWriter, r *http.Request, record directory.Record) (*directory.Entry, bool) {
	return n.commit(w, r, record)
}

func (n deskNode) Copy(ctx context.Context, index int, id string) (sector.Receipt, error) {
	return n.copyTo(ctx, index, id)
}
