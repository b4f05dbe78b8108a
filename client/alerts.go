package client

import (
	"context"
	"fmt"
	"io"

	"coastpic/api"
)

// Alerts is a list of alerts. It lacks those of any missing sectors.
type Alerts struct {
	Alerts         []api.Alert `json:"alerts"`
	MissingSectors []string    `json:"missing_sectors"`
}

// OutstandingAlerts lists those that have not ended, or have not been acknowledged.
func (c *Client) OutstandingAlerts(ctx context.Context) (Alerts, error) {
	page, err := c.alertsPage(ctx, request{path: "/v1/alerts"})
	return page.Alerts, err
}

// AlertsRaised lists all that were raised between two times.
func (c *Client) AlertsRaised(ctx context.Context, fromMs, toMs int64) (all Alerts, err error) {
	for {
		page, err := c.alertsPage(ctx, request{path: fmt.Sprintf("/v1/alerts?from_ms=%d&to_ms=%d", fromMs, toMs), patience: longestSilence})
		all.Alerts, all.MissingSectors = append(page.Alerts.Alerts, all.Alerts...), append(all.MissingSectors, page.MissingSectors...)
		if err != nil || page.CompleteFromMs <= fromMs {
			return all, err
		}
		toMs = page.CompleteFromMs
	}
}

type alertsPage struct {
	Alerts
	CompleteFromMs int64 `json:"complete_from_ms"`
}

func (c *Client) alertsPage(ctx context.Context, r request) (page alertsPage, err error) {
	err = c.persist(ctx, func(node string) error {
		r.node, page = node, alertsPage{}
		return c.send(ctx, r, func(body io.Reader) error { return decode(body, jsonType, &page) })
	})
	return page, err
}
