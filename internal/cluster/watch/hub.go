// Package watch carries pictures from the replicas that cut them to the consoles that read them.
//
// Any node answers for any region, whether it has a replica of it, has none, or has one that is
// stalled. All three are one case here. Every replica tells every node which versions it has cut
// (a few bytes each), so a node's feed of a region moves with its quickest replica and there is
// nothing to fail over. A picture itself is computed, encoded or fetched only when a reader wants it,
// once for the node, from whichever replica answers first.
//
//	replica ─► window ─► announcement ─► feed, on every node ─► follower ─► console
//	             └───────◄ question ◄──────┘
package watch

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/prometheus/client_golang/prometheus"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking/parallel"
)

// Cut is one version of a region's picture, which need not have been computed yet.
type Cut struct {
	TimeMs   int64
	Version  int64
	Revision int
	Final    bool
	// Err says why there is no picture, if there is none. It takes as long as Tracks, and may be nil.
	Err func() error
	// Picture returns the picture and its binary form. Only the first call is expensive.
	Picture func() (*api.Picture, []byte)
	// Tracks returns the picture's tracks a little sooner, as it does not wait for the binary form.
	Tracks func() []api.Track
	// Report returns the report, as its site sent it, that a source of the picture names. It may be nil.
	Report func(api.Source) (api.Report, bool)
}

// Newest stands for the highest revision of a second.
const Newest = -1

// ErrNotKept says that a picture never existed, or exists no longer.
var ErrNotKept = errors.New("no such picture is kept")

// History finds a cut of one of this node's replicas that has left the recent window.
type History func(ctx context.Context, region int, timeMs int64, revision int) (Cut, error)

// Config is what a hub needs from its node.
type Config struct {
	Layout   *coast.Layout
	Node     string
	Peers    *nats.Conn
	Replicas func(region int) []string // must be cheap
	Reach    func() context.Context    // ends when this node is cut off from most others; optional
	History  History                   // optional
	Stored   History                   // optional: quicker, but rounded, without sources, and only of revision 0 and finals
	Metrics  prometheus.Registerer     // optional
}

// Hub is one node's part in carrying pictures.
type Hub struct {
	config  Config
	windows []*window // by region: what this node's replica has cut
	feeds   []*feed   // by region: what any replica has cut
	metrics metrics

	turns *turns
	// JSON has turns of its own, or a peer's picture would wait behind the stalled ones that it stands in for.
	writing chan struct{}
	// Old pictures are not shared between readers, so only so many are in memory at once.
	unshared      chan struct{}
	announcements chan announcement
	inbox         inbox

	subscriptions []*nats.Subscription
	running       context.Context
	stop          context.CancelFunc
	stopped       sync.WaitGroup
}

// New starts a hub.
func New(config Config) (*Hub, error) {
	if config.Reach == nil {
		config.Reach = context.Background
	}
	h := &Hub{
		config:        config,
		metrics:       newMetrics(config.Metrics),
		turns:         newTurns(),
		writing:       make(chan struct{}, max(1, parallel.Cores/2)),
		unshared:      make(chan struct{}, 32),
		announcements: make(chan announcement, 1024),
		inbox:         inbox{prefix: nats.NewInbox() + "."},
	}
	h.running, h.stop = context.WithCancel(context.Background())
	for range config.Layout.Regions {
		h.windows, h.feeds = append(h.windows, newWindow()), append(h.feeds, newFeed())
	}
	for subject, handler := range map[string]nats.MsgHandler{
		announcementSubject:          h.hearAnnouncement,
		questionSubject(config.Node): h.hearQuestion,
		h.inbox.prefix + "*":         h.inbox.hear,
	} {
		subscription, err := config.Peers.Subscribe(subject, handler)
		if err != nil {
			h.Close()
			return nil, fmt.Errorf("listening to the other nodes on %s: %w", subject, err)
		}
		h.subscriptions = append(h.subscriptions, subscription)
	}
	h.stopped.Go(h.keepHouse)
	h.stopped.Go(h.sendAnnouncements)
	return h, nil
}

// Close ends the consoles' streams, and stops answering other nodes.
func (h *Hub) Close() {
	h.stop()
	for _, subscription := range h.subscriptions {
		_ = subscription.Unsubscribe() // fails only if the connection is closed already
	}
	h.stopped.Wait()
}

// Publish takes the next cut of this node's replica of a region. It does not wait for anything.
func (h *Hub) Publish(region int, cut Cut) {
	if cut.Revision == 0 && cut.TimeMs > oldestOpenMs() { // and not one that a returning replica replays
		h.turns.firstCut.Store(new(time.Now()))
	}
	h.windows[region].add(cut)
	h.announce(region)
}

// SetCurrent says whether this node's replica has caught up with its log. Until it has, nobody is
// told of its cuts: they are right, but may be older than what a console has seen.
func (h *Hub) SetCurrent(region int, current bool) {
	h.windows[region].setCurrent(current)
	h.announce(region)
}

// Routes returns the handlers by their patterns. They expect a console's credential to have been checked.
func (h *Hub) Routes() map[string]http.HandlerFunc {
	return map[string]http.HandlerFunc{
		"GET /v1/regions/{region}/pictures/{time}":                respond(h.servePicture),
		"GET /v1/regions/{region}/pictures/{time}/tracks/{track}": respond(h.serveExplanation),
		"GET /v1/watch":       respond(h.serveEvents),
		"GET /v1/view":        respond(h.serveView),
		"GET /v1/view/{time}": respond(h.servePastView),
		"GET /v1/tracks":      respond(h.serveSearch),
	}
}

func (h *Hub) keepHouse() {
	ticker := time.NewTicker(heartbeat)
	defer ticker.Stop()
	for {
		select {
		case <-h.running.Done():
			return
		case now := <-ticker.C:
			keepMs := affordableMs(h.windows)
			for region, window := range h.windows {
				h.announce(region)
				window.sweep(now, keepMs)
				h.feeds[region].sweep(now)
			}
		}
	}
}

// alive reports whether this node can expect to go on hearing of the region's newest pictures.
func (h *Hub) alive(region int) bool {
	return h.feeds[region].alive(time.Now(), len(h.config.Replicas(region)), h.config.Reach().Err() != nil)
}

// awaitFirstPicture spares a reader an error from a node that has only just started.
func (h *Hub) awaitFirstPicture(ctx context.Context, regions []int) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	started := func(region int) bool { return h.feeds[region].latest() != nil }
	for len(regions) > 0 && !slices.ContainsFunc(regions, started) && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
}
