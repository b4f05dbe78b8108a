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

// OutstandingAlerts lists those of a kind that have not ended, or have not been acknowledged. The empty kind means all.
// It asks one node. For any missing sectors, see [Client.OutstandingAlertsOf].
func (c *Client) OutstandingAlerts(ctx context.Context, kind api.AlertKind) (Alerts, error) {
	page, err := c.alertsPage(ctx, outstanding(kind))
	return page.Alerts, err
}

func outstanding(kind api.AlertKind) request { return request{path: "/v1/alerts?kind=" + string(kind)} }

// AlertsRaised lists all of a kind that were raised between two times, as far back as history goes.
// It asks other nodes for the sectors that one lacks.
func (c *Client) AlertsRaised(ctx context.Context, kind api.AlertKind, fromMs, toMs int64) (all Alerts, err error) {
	for {
		path := fmt.Sprintf("/v1/alerts?kind=%s&from_ms=%d&to_ms=%d", kind, fromMs, toMs)
		r := request{path: path, patience: historyPatience}
		page, err := c.alertsPage(ctx, r)
		if err == nil {
			c.completePage(ctx, r, &page)
		}
		all.Alerts = append(page.Alerts.Alerts, all.Alerts...)
		all.MissingSectors = append(all.MissingSectors, page.MissingSectors...)
		if err != nil || page.CompleteFromMs <= fromMs || page.CompleteFromMs >= toMs {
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
	err = c.persist(ctx, func(node *node) error {
		r.node, page = node, alertsPage{}
		return c.send(ctx, r, func(body io.Reader) error { return decode(body, jsonType, &page) })
	})
	return page, err
}
