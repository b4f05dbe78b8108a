// Package webhook posts each alert to a pager when it is raised, acknowledged and ended, at least once.
//
// It holds no queue of events. It holds each alert as it last stood, and which of its events the pager has taken.
// Whatever it missed while it was down, the cluster still knows.
package webhook

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"sync"
	"time"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/coast"
	"coastpic/internal/sleep"
)

const (
	pollEvery    = time.Second
	answerWithin = 5 * time.Second
	// An alert may be listed this long after it was raised, as after an outage. It also allows for a wrong clock.
	overlapMs = 5 * 60_000
	// Only an alert that is raised, acknowledged and ended between two polls needs a search.
	searchEveryMs = 10_000
)

// Config says where alerts go.
type Config struct {
	URL       string
	StateFile string        // by default one in the working directory, named after the URL and the box
	Box       *coast.Bounds // nil for the whole coast
}

// Cluster is what a webhook needs of a client.
type Cluster interface {
	OutstandingAlerts(ctx context.Context) (client.Alerts, error)
	AlertsRaised(ctx context.Context, fromMs, toMs int64) (client.Alerts, error)
}

// Webhook feeds one pager.
type Webhook struct {
	Config
	logger *slog.Logger
	http   http.Client
	state  *state
}

// Open reads what an earlier run has delivered, and checks that it can record more.
func Open(config Config, logger *slog.Logger) (*Webhook, error) {
	if u, err := url.Parse(config.URL); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, errors.New("write the webhook as https://HOST/PATH")
	}
	if config.StateFile == "" {
		config.StateFile = fmt.Sprintf("coastpic-webhook-%.4x.json", sha256.Sum256(fmt.Append(nil, config.URL, config.Box)))
	}
	s, err := openState(config.StateFile)
	if err != nil {
		return nil, fmt.Errorf("the webhook's record of deliveries, %s: %w", config.StateFile, err)
	}
	w := &Webhook{Config: config, logger: logger, state: s}
	// A redirect would turn the POST into a GET, and its success would pass for a delivery.
	w.http.Timeout, w.http.CheckRedirect = answerWithin, func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return w, nil
}

// Undelivered is how many alerts have an event that the pager has not taken.
func (w *Webhook) Undelivered() int { return len(w.state.pending()) }

// Run returns when its context ends. Neither the cluster nor the pager waits for the other.
func (w *Webhook) Run(ctx context.Context, cluster Cluster) {
	var polling sync.WaitGroup
	polling.Go(func() {
		for more := true; more; more = sleep.For(ctx, pollEvery) {
			if err := w.poll(ctx, cluster); err != nil && ctx.Err() == nil {
				w.logger.Warn("the alerts cannot be listed", "error", err)
			}
		}
	})
	polling.Go(func() {
		for more := true; more; more = sleep.For(ctx, pollEvery) {
			if err := w.search(ctx, cluster); err != nil && ctx.Err() == nil {
				w.logger.Warn("past alerts cannot be listed", "error", err)
			}
		}
	})
	for more := true; more; more = sleep.For(ctx, pollEvery/10) {
		w.deliver(ctx)
		if err := w.state.save(); err != nil {
			w.logger.Error("deliveries cannot be recorded, so a restart will repeat them", "error", err)
			sleep.For(ctx, pollEvery)
		}
	}
	polling.Wait()
}

func (w *Webhook) poll(ctx context.Context, cluster Cluster) error {
	list, err := cluster.OutstandingAlerts(ctx)
	if err == nil {
		w.state.hear(list.Alerts, w.Box, true)
		w.state.noteOutstanding(list.Alerts)
	}
	return err
}

// search finds what has become of the alerts that are not outstanding. It may read history, so a new alert does not wait for it.
func (w *Webhook) search(ctx context.Context, cluster Cluster) error {
	nowMs := time.Now().UnixMilli()
	fromMs, departed := w.state.toSearch()
	if len(departed) == 0 && nowMs-fromMs < overlapMs+searchEveryMs {
		return nil
	}
	list, err := cluster.AlertsRaised(ctx, fromMs, max(fromMs, nowMs)+overlapMs)
	if err != nil {
		return err
	}
	if w.state.hear(list.Alerts, w.Box, false); len(list.MissingSectors) == 0 {
		w.state.noteSearch(nowMs, departed, list.Alerts)
	}
	return nil
}

// deliver posts what is due, for a second at most, so that a new emergency waits for no long list.
func (w *Webhook) deliver(ctx context.Context) {
	began := time.Now()
	for _, e := range w.state.pending() {
		if time.Since(began) > pollEvery || ctx.Err() != nil {
			return
		}
		if time.Now().Before(e.dueAt) {
			continue
		}
		err := w.post(ctx, e)
		if w.state.noteAttempt(e, err == nil); err != nil && ctx.Err() == nil {
			w.logger.Warn("the webhook has not taken an event, which will be sent again", "alert", e.Alert.ID, "event", e.Event, "error", err)
		}
	}
}

// event is the body of a request.
type event struct {
	Event string    `json:"event"`
	Alert api.Alert `json:"alert"`
	dueAt time.Time
}

func (w *Webhook) post(ctx context.Context, e event) error {
	body, err := json.Marshal(e)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.URL, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Idempotency-Key", fmt.Sprintf("%s-%d-%s", e.Alert.ID, e.Alert.RaisedMs, e.Event))
	answer, err := w.http.Do(request)
	if err != nil {
		return errors.Unwrap(err) // without the URL, which is often a secret
	}
	defer answer.Body.Close()
	_, _ = io.CopyN(io.Discard, answer.Body, 64<<10) // so that its connection can be used again
	if answer.StatusCode/100 != 2 {
		return fmt.Errorf("it answered %d", answer.StatusCode)
	}
	return nil
}
