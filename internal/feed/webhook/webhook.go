// Package webhook posts each alert to a pager when it is raised, acknowledged and ended, at least once.
//
// It holds no queue of events. It holds each alert as it last stood, and which of its events the pager has taken.
// Whatever it missed while it was down, the cluster still knows.
package webhook

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/coast"
)

const answerWithin = 5 * time.Second

// Config says where alerts go.
type Config struct {
	URL      string
	Kinds    []string      // none means all
	StateDir string        // by default one in the working directory, named after the URL and the box
	Box      *coast.Bounds // nil for the whole coast
}

// Cluster is what a webhook needs of a client.
type Cluster interface {
	OutstandingAlerts(ctx context.Context, kind api.AlertKind) (client.Alerts, error)
	OutstandingAlertsOf(ctx context.Context, kind api.AlertKind, sectors []string) client.Alerts
	AlertsRaised(ctx context.Context, kind api.AlertKind, fromMs, toMs int64) (client.Alerts, error)
}

// Webhook feeds one pager.
type Webhook struct {
	Config
	http  http.Client
	pace  pace
	lanes []*lane
}

// Open reads what an earlier run has delivered, and checks that it can record more.
func Open(config Config, logger *slog.Logger) (*Webhook, error) {
	u, err := url.Parse(config.URL)
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, errors.New("write the webhook as https://HOST/PATH")
	}
	for _, kind := range config.Kinds {
		if !slices.Contains(api.AlertKinds, api.AlertKind(kind)) {
			return nil, fmt.Errorf("no alert is of the kind %.40q: give some of %v", kind, api.AlertKinds)
		}
	}
	if config.StateDir == "" {
		config.StateDir = fmt.Sprintf("coastpic-webhook-%.4x", sha256.Sum256(fmt.Append(nil, config.URL, config.Box)))
	}
	if err := os.MkdirAll(config.StateDir, 0o700); err != nil {
		return nil, fmt.Errorf("the webhook's record of deliveries: %w", err)
	}
	w := &Webhook{Config: config}
	w.http.Timeout = answerWithin
	// A redirect would turn the POST into a GET, and its success would pass for a delivery.
	w.http.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	for _, kind := range api.AlertKinds {
		if len(config.Kinds) > 0 && !slices.Contains(config.Kinds, string(kind)) {
			continue
		}
		path := filepath.Join(config.StateDir, string(kind)+".json")
		s, err := openState(path, kind, config.Box)
		if err != nil {
			return nil, fmt.Errorf("the webhook's record of deliveries, %s: %w", path, err)
		}
		c := &courier{state: s, pace: &w.pace, post: w.post, answered: make(chan struct{}, 1)}
		w.lanes = append(w.lanes, &lane{kind: kind, state: s, courier: c, logger: logger.With("kind", kind)})
	}
	return w, nil
}

// Undelivered is how many alerts have an event that the pager has not taken.
func (w *Webhook) Undelivered() (count int) {
	for _, l := range w.lanes {
		count += len(l.state.pending())
	}
	return count
}

// Unlisted is how many sectors no node has listed the alerts of, for the kind that lacks most.
func (w *Webhook) Unlisted() (count int) {
	for _, l := range w.lanes {
		count = max(count, l.unlistedCount())
	}
	return count
}

// Run returns when its context ends.
func (w *Webhook) Run(ctx context.Context, cluster Cluster) {
	var running sync.WaitGroup
	for _, l := range w.lanes {
		running.Go(func() { l.run(ctx, cluster) })
	}
	running.Wait()
}
